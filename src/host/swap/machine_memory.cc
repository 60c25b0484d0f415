#include "host/swap/machine_memory.h"

#include <charconv>
#include <fstream>
#include <sstream>

#include "base/limits.h"
#include "host/swap/tuning.h"

namespace tierswap {
namespace {

constexpr auto kPageBytes = static_cast<int64_t>(kPageSize);

// A file with lines such as "MemFree:   1024 kB".
class Meminfo {
 public:
  explicit Meminfo(const std::filesystem::path& path) {
    std::ostringstream text;
    text << std::ifstream(path).rdbuf();
    text_ = std::move(text).str();
  }

  int64_t pages(const std::string& key) {
    int64_t kib = 0;
    const size_t line = text_.find(key + ':');
    const size_t digits = std::min(text_.find_first_of("0123456789", line), text_.size());
    const auto read = std::from_chars(&text_[digits], text_.data() + text_.size(), kib);
    has_all_ &= read.ec == std::errc();
    return kib * static_cast<int64_t>(kKiB) / kPageBytes;
  }
  bool has_all() const { return has_all_; }  // Of the keys that were asked for.

 private:
  std::string text_;
  bool has_all_ = true;
};

}  // namespace

int64_t MachineMemory::room() const {
  return available - tuning::kCgroupReserveBytes / kPageBytes -
         total / tuning::kCgroupBytesPerReservedByte;
}

// Pages that the kernel has swapped out have made room, but they are owed it again. To lend that
// room would make the kernel swap out more, and guests' pages among them.
int64_t MachineMemory::room_for_loans() const {
  return available - swapped - awaited - promised - tuning::kLoanReserveBytes / kPageBytes -
         total / tuning::kMachineBytesPerLoanReserveByte;
}

Result<MachineMemory> read_machine_memory(const std::filesystem::path& root) {
  Meminfo file(root / "proc/meminfo");
  const int64_t swapped =
      file.pages("SwapTotal") - file.pages("SwapFree") - file.pages("SwapCached");
  const MachineMemory memory{.total = file.pages("MemTotal"),
                             .available = file.pages("MemAvailable"),
                             .swapped = std::max<int64_t>(swapped, 0)};
  if (!file.has_all()) return fail(Code::io, "cannot read /proc/meminfo");
  return memory;
}

Result<MachineMemory> read_node_memory(std::span<const int> nodes,
                                       const std::filesystem::path& root) {
  MachineMemory memory;
  for (const int node : nodes) {
    const auto path = root / ("sys/devices/system/node/node" + std::to_string(node)) / "meminfo";
    Meminfo file(path);
    memory.total += file.pages("MemTotal");
    for (const char* key : {"MemFree", "Active(file)", "Inactive(file)"})
      memory.available += file.pages(key);
    if (!file.has_all()) return fail(Code::io, "cannot read " + path.string());
  }
  return memory;
}

}  // namespace tierswap
