// What a launcher tells the library that it preloads into a hypervisor, through the environment.
#pragma once

#include <csignal>
#include <cstdint>
#include <sstream>
#include <vector>

namespace tierswap::preload {

inline constexpr const char* kLibrary = "libtierswap-preload.so";

inline constexpr const char* kSocket = "TIERSWAP_MEMORY_SOCKET";
inline constexpr const char* kResidentBytes = "TIERSWAP_RESIDENT_BYTES";
inline constexpr const char* kDimmVm = "TIERSWAP_DIMM_VM";  // See launch::DimmVm.
// The blocks that QEMU will map, as format_blocks() writes them.
inline constexpr const char* kBlocks = "TIERSWAP_BLOCKS";
// The memory that may be plugged in later, and the guest after which its VMs are named.
inline constexpr const char* kPluggableBytes = "TIERSWAP_PLUGGABLE_BYTES";
inline constexpr const char* kGuestName = "TIERSWAP_GUEST_NAME";
// For any other program, the RAM is the first block that is at least this large.
inline constexpr const char* kMinRamBytes = "TIERSWAP_MIN_RAM_BYTES";
// An inherited descriptor of /dev/userfaultfd, which an unprivileged process could not open.
inline constexpr const char* kUserfaultfdDevice = "TIERSWAP_USERFAULTFD_DEVICE";
// Inherited descriptors, whose owner the check of a migration stops and kills. See
// launch/arrival.h.
inline constexpr const char* kArrivalMonitor = "TIERSWAP_ARRIVAL_MONITOR";
inline constexpr const char* kArrivalLifeline = "TIERSWAP_ARRIVAL_LIFELINE";
// If it is set, a request for post-copy gives a pre-copy. It is 1 if the guest comes from a QEMU
// that does the same. See preload/post_copy.h.
inline constexpr const char* kSourceNeverSwitches = "TIERSWAP_SOURCE_NEVER_SWITCHES";
// "vmx" or "svm", for a guest that an earlier release paged. See preload/former_processor.h.
inline constexpr const char* kWithheldFeature = "TIERSWAP_WITHHELD_FEATURE";
// A file that QEMU is told to read its configuration from, and that the library stands in for. So
// the library knows QEMU from the programs that start it.
inline constexpr const char* kConfigFile = "TIERSWAP_CONFIG_FILE";
// An inherited pipe and its inode, to which each Report is written.
inline constexpr const char* kReportPipe = "TIERSWAP_REPORT_PIPE";
inline constexpr const char* kReportInode = "TIERSWAP_REPORT_INODE";
// If a program in between has closed that pipe, this process gets kRamFoundSignal instead.
inline constexpr const char* kRunner = "TIERSWAP_RUNNER";
inline constexpr int kRamFoundSignal = SIGUSR1;

enum class Report : char {
  ram_found,
  in_qemu,  // It will end rather than run its guest unpaged.
};

struct Block {
  uint64_t bytes = 0;
  bool is_ram = false;  // Otherwise it is a device's memory, and is left alone.

  bool operator==(const Block&) const = default;
};

inline uint64_t ram_bytes_of(const std::vector<Block>& blocks) {
  uint64_t bytes = 0;
  for (const Block& block : blocks) bytes += block.is_ram ? block.bytes : 0;
  return bytes;
}

inline std::string format_blocks(const std::vector<Block>& blocks) {
  std::ostringstream text;
  for (const Block& block : blocks) text << block.bytes << ' ' << block.is_ram << ' ';
  return text.str();
}

inline std::vector<Block> parse_blocks(const std::string& text) {
  std::vector<Block> blocks;
  std::istringstream words(text);
  for (Block block; words >> block.bytes >> block.is_ram;) blocks.push_back(block);
  return blocks;
}

}  // namespace tierswap::preload
