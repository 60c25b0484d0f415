// Keeps one guest's memory within its resident limit: serves its faults from the swap space, and
// evicts ahead of need. The VM's MemoryEndpoint owns it, and only the shard's loop may call it.
//
// A swap space has one pager at a time. A pager may be destroyed at any instant, as in a crash, and
// the next pager of the same memory carries on.
#pragma once

#include <memory>

#include "format/status.pb.h"
#include "host/swap/backend.h"
#include "io/guest_memory.h"
#include "io/loop.h"

namespace tierswap {

// What an operator grants a guest, in pages.
struct ResidentLimits {
  static bool is_weight(double weight) { return weight >= 0.01F && weight <= 100; }
  // Sets the bounds that are in force for a guest of this size and quota, on such a host.
  void describe(MemoryShare& share, int64_t pages, uint64_t quota_bytes, Sharing sharing) const;

  uint32_t entitlement = 0;
  // These three matter only where memory is shared. Zero stands for the default.
  uint32_t minimum = 0;
  uint32_t maximum = 0;
  float weight = 0;
};

class Pager {
 public:
  // Whether a guest of this size can be held to this limit within the VM's size and quota. One that
  // is running may keep the size at which it was admitted, although a recovery has found a quota
  // that would allow no new guest of that size.
  static Result<> admit(const pb::VmSpec& vm, uint32_t pages, uint32_t resident_limit,
                        uint32_t pages_admitted = 0);

  // For an admitted guest, whether new or attaching again. Stored pages that are not this guest's
  // are freed. The guest is also kept within the enclosures that `finder` finds.
  Pager(Loop& loop, MemoryBackend backend, GuestMemory& memory, ResidentLimits limits,
        EnclosureFinder finder = {});
  ~Pager();

  // The destructor waits for other threads, which a hung drive can hold up for good. This stops the
  // serving of faults, and is true once there is none to wait for. Then destroy the pager at once.
  bool try_stop();

  // Also call it after a change of the quota. A guest above its new limit shrinks while it runs.
  void set_limits(ResidentLimits limits);

  uint32_t held_pages() const;
  pb::GuestMemoryStatus status() const;
  // See hot_pages.h. The answer is empty if the pager is destroyed first.
  Future<Bytes> hot_pages(uint32_t count);
  void expect_hot(Bytes bitmap);

  // For a guest whose minimum is all of its memory. It returns once no page is swapped out.
  Task<> bring_all_back();

  // Whether the page takes up host memory now.
  bool is_resident(PageNo page) const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

// Frees the pages of a guest that has exited. Destroy the task before making the next pager.
Task<> release_guest_pages(Loop& loop, SwapSpace& space);

}  // namespace tierswap
