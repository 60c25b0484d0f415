#include "host/swap/machine_memory.h"

#include <charconv>
#include <cmath>

#include "base/limits.h"
#include "host/swap/kernel_file.h"
#include "host/swap/tuning.h"

namespace tierswap {
namespace {

constexpr auto kPageBytes = static_cast<int64_t>(kPageSize);

// A file with lines such as "MemFree:   1024 kB".
class Meminfo {
 public:
  explicit Meminfo(const std::filesystem::path& path)
      : text_(read_kernel_file(path).value_or("")) {}

  int64_t pages(const std::string& key) {
    int64_t kib = 0;
    const size_t line = text_.find(key + ':');
    const size_t digits = std::min(text_.find_first_of("0123456789", line), text_.size());
    const auto read = std::from_chars(&text_[digits], text_.data() + text_.size(), kib);
    has_all_ &= read.ec == std::errc();
    return kib * static_cast<int64_t>(kKiB) / kPageBytes;
  }
  int64_t reclaimable_pages() {  // With those that are free.
    return pages("MemFree") + pages("Active(file)") + pages("Inactive(file)") +
           pages("KReclaimable");
  }
  bool has_all() const { return has_all_; }  // Of the keys that were asked for.

 private:
  std::string text_;
  bool has_all_ = true;
};

}  // namespace

int64_t MachineMemory::room() const {
  return available - promised - tuning::kCgroupReserveBytes / kPageBytes -
         total / tuning::kCgroupBytesPerReservedByte;
}

// Pages that the kernel has swapped out have made room, but they are owed it again. To lend that
// room would make the kernel swap out more, and guests' pages among them.
int64_t MachineMemory::room_for_loans() const {
  const int64_t pages = available - swapped - awaited - promised -
                        tuning::kLoanReserveBytes / kPageBytes -
                        total / tuning::kMachineBytesPerLoanReserveByte;
  // Nothing says which loans lie on a node, so any are called in until it has room.
  return missing_on_nodes > 0 ? std::min(pages, -missing_on_nodes) : pages;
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

// A node's file has no MemAvailable, which leaves out the watermarks. Linux divides those by size.
Result<std::map<int, MachineMemory>> read_node_memory(std::span<const int> nodes,
                                                      const std::filesystem::path& root) {
  Meminfo machine(root / "proc/meminfo");
  const int64_t held_back = machine.reclaimable_pages() - machine.pages("MemAvailable");
  const double share_held_back = static_cast<double>(std::max<int64_t>(held_back, 0)) /
                                 static_cast<double>(machine.pages("MemTotal") + 1);
  if (!machine.has_all()) return fail(Code::io, "cannot read /proc/meminfo");
  std::map<int, MachineMemory> all;
  for (const int node : nodes) {
    const auto path = root / ("sys/devices/system/node/node" + std::to_string(node)) / "meminfo";
    Meminfo file(path);
    MachineMemory& memory = all[node];
    memory.total = file.pages("MemTotal");
    const int64_t own_part = std::llround(share_held_back * static_cast<double>(memory.total));
    memory.available = std::max<int64_t>(file.reclaimable_pages() - own_part, 0);
    if (!file.has_all()) return fail(Code::io, "cannot read " + path.string());
  }
  return all;
}

}  // namespace tierswap
