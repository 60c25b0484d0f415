// Keeps frames vacant ahead of need: protects victims, saves them, waits for the acknowledgement,
// and only then discards them.
//
// A victim stays claimed until its eviction ends, however that is. So if it is outgoing after a
// wait, it has been outgoing, and protected, all along, and its snapshot is still true.
#pragma once

#include <functional>
#include <map>

#include "host/pager/eviction_throttle.h"
#include "host/pager/snapshot.h"
#include "host/pager/stale_copy_collector.h"

namespace tierswap {

class Evictor {
 public:
  Evictor(const Paging& paging, Frames& frames, StaleCopyCollector& collector,
          std::function<void()> on_frames_vacated);

  void start();
  void on_frame_wanted();
  void check_headroom();  // After frames were taken.

  // Wakes a leaving page once it has left, so that the guest faults on the hole.
  void wake_when_left(PageNo page);

 private:
  Task<> choose();
  Task<> evict(std::vector<PageNo> victims);
  Task<> save(Snapshot snapshot, Time chosen);
  Task<bool> store(Snapshot snapshot, Time chosen);
  Task<> cancel_blocked();
  bool is_at_quota(PageNo page) const;
  void give_up(PageNo page);
  Task<> discard();

  const Paging& paging_;
  Frames& frames_;
  StaleCopyCollector& collector_;
  std::function<void()> on_frames_vacated_;
  EvictionThrottle throttle_;
  Backlog::Share unsaved_;
  std::shared_ptr<Fingerprinter> fingerprinter_;  // The offloaded work's own.

  uint32_t victims_ = 0;
  uint32_t writes_ = 0;  // Swap-outs in flight.
  Duration snapshots_took_{};
  Time last_progress_;
  Time resume_at_;
  std::vector<PageNo> to_discard_;
  std::set<PageNo> to_wake_;
  Signal shortage_;
  Signal saved_;
  Signal saving_began_;
  std::map<PageNo, Scope> saving_;
  Scope tasks_;
};

}  // namespace tierswap
