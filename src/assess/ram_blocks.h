// Tells a guest's RAM from its devices' memory, among the large blocks that a QEMU has mapped. It
// does no I/O.
#pragma once

#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

// QEMU maps ROMs and the usual video memory as it does RAM, and those are no larger.
constexpr uint64_t kLargestOtherBlock = 16 * kMiB;

struct MappedBlock {
  uint64_t first = 0;
  uint64_t end = 0;
  bool is_anonymous = false;
  bool is_unreserved = false;  // By `reserve=off`, which virtio-mem's back end should have.
  bool is_locked = false;
  uint64_t resident = 0;  // These three are numbers of pages.
  uint64_t referenced = 0;
  uint64_t swapped = 0;

  uint64_t bytes() const { return end - first; }
};

// Leaves out the memory of ivshmem, NVDIMMs and virtio-mem, which is never paged. `device_blocks`
// has the sizes of those on the command line. Fails if the RAM cannot be watched, or told apart.
Result<std::vector<MappedBlock>> ram_among(std::vector<MappedBlock> blocks,
                                           const std::vector<uint64_t>& device_blocks);

}  // namespace tierswap
