// Chooses the NUMA nodes for one guest's new pages, on a machine that has several.
// LinuxGuestMemory owns it, and any thread may call it.
//
// A guest binds its RAM by giving the file a policy, which Linux puts before that of the daemon's
// thread. That is left alone while NodeRoom allows it. Otherwise it is taken off the file, for the
// 2 MiB concerned, and becomes a wish. A wish is kept as the policy of the page of notes that has
// those pages' versions, where the next daemon finds it too.
#pragma once

#include <atomic>
#include <mutex>

#include "host/pager/guarded_mapping.h"
#include "host/pager/guest_cpuset.h"
#include "host/pager/node_room.h"

namespace tierswap {

class PagePlacer {
 public:
  // Among the guest's notes.
  struct Note {
    uint64_t has_wishes;
    uint64_t spilled_pages;
  };

  // `ram` is never touched. The others outlive it, and `process` is the guest's folder in /proc.
  PagePlacer(Mapping ram, const GuardedMapping& versions, Note& note, const Fd& process)
      : ram_(std::move(ram)),
        versions_(versions),
        has_wishes_(note.has_wishes),
        spilled_pages_(note.spilled_pages),
        cpuset_(process) {}

  // It fails only with `no_space`.
  Result<NodeRoom::Placement> choose(PageRange pages, const NodeRoom& room);
  void note_spill(uint64_t pages) { spilled_pages_ += pages; }
  // Does both, for pages that are about to be made. Returns the policy for that thread.
  Result<NodePolicy> place(PageRange pages, const NodeRoom& room);
  uint64_t spilled_pages() const { return spilled_pages_; }

  // For a guest that will make its own pages: each wish or binding becomes a preference.
  Result<> hand_back();

 private:
  // A slot is the pages whose versions share a page.
  std::span<char> ram_of(uint64_t first_slot, uint64_t end_slot) const;
  std::span<char> versions_of(uint64_t slot) const;
  Result<> take_over(PageNo page);

  Mapping ram_;
  const GuardedMapping& versions_;
  std::atomic_ref<uint64_t> has_wishes_;
  std::atomic_ref<uint64_t> spilled_pages_;
  GuestCpuset cpuset_;
  std::mutex taking_over_;
};

}  // namespace tierswap
