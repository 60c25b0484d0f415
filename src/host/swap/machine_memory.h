// How much of the whole machine's DRAM is unused, and how much of that paged guests may take. Any
// thread may call it. Sizes are in pages.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <span>

#include "base/result.h"

namespace tierswap {

struct MachineMemory {
  // What the daemon's users may take before entitlements must give way. It is negative if they must
  // give that much back.
  int64_t room() const;
  // The same for loans, which leave a larger reserve. See journal/2660.
  int64_t room_for_loans() const;

  int64_t total = 0;
  int64_t available = 0;  // Free, or cache that the kernel can drop.
  int64_t swapped = 0;    // In the kernel's own swap, and not in memory too.
  int64_t awaited = 0;    // What guests that began unpaged have yet to touch.
  int64_t promised = 0;   // The same for those that were unpaged by an order, which reserved it.
  // Of both, what must lie on certain NUMA nodes, and has no room there.
  int64_t missing_on_nodes = 0;
  bool is_complete = true;  // Otherwise more may be awaited.
};

using MachineReader = std::function<Result<MachineMemory>()>;

// It takes some tens of microseconds, and never waits. `root` holds proc.
Result<MachineMemory> read_machine_memory(const std::filesystem::path& root = "/");
// The same for each of those NUMA nodes. `root` also holds sys.
Result<std::map<int, MachineMemory>> read_node_memory(std::span<const int> nodes,
                                                      const std::filesystem::path& root = "/");

}  // namespace tierswap
