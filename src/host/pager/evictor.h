// Keeps some of a guest's frames vacant ahead of need. It write-protects each victim, saves it,
// waits for the acknowledgement, and only then discards it. It belongs to one pager, on that
// pager's loop; copying, compressing and discarding run on the loop's offload thread.
//
// A victim stays claimed until its eviction ends, in whatever way. So a victim that is outgoing
// after a wait has been outgoing and protected all along, and its snapshot is still current.
#pragma once

#include <functional>
#include <map>

#include "host/pager/eviction_throttle.h"
#include "host/pager/stale_copy_collector.h"

namespace tierswap {

class Evictor {
 public:
  Evictor(Loop& loop, const MemoryBackend& backend, std::shared_ptr<GuestMemory> memory,
          Fingerprinter::Key key, Frames& frames, StaleCopyCollector& collector,
          std::function<void()> on_frames_vacated);

  void start();
  void on_frame_wanted();  // For each fault and each prefetch.
  void check_headroom();   // Call it after frames have been taken.

  // Wakes a leaving page once it has left, so that the guest faults on the hole.
  void wake_when_left(PageNo page);

 private:
  struct Snapshot {
    PageNo page;
    PackedPage contents;
    Fingerprint fingerprint;
  };
  struct Snapshots {
    std::vector<Snapshot> taken;
    std::vector<PageNo> missed;  // They could not be protected, because the memory was busy.
  };

  static Snapshots take_snapshots(GuestMemory& memory, Fingerprinter& fingerprinter,
                                  std::span<const PageNo> sorted, Effort effort);

  Task<> choose_loop();
  Task<> evict(std::vector<PageNo> victims);
  Task<> save(Snapshot snapshot, Time chosen);
  Task<bool> store(Snapshot snapshot, Time chosen);
  Task<> cancel_blocked_loop();
  bool is_at_quota(PageNo page) const;
  void cancel(PageNo page);
  Task<> discard_loop();

  Loop& loop_;
  SwapSpace& space_;
  SwapCache& cache_;
  const Backpressure& backpressure_;
  Histogram& swap_out_latency_;
  std::shared_ptr<GuestMemory> memory_;  // Offloaded work may outlive the pager.
  Frames& frames_;
  StaleCopyCollector& collector_;
  std::function<void()> on_frames_vacated_;
  EvictionThrottle throttle_;
  EvictionBacklog::Share unsaved_;
  std::shared_ptr<Fingerprinter> fingerprinter_;  // Used only by offloaded work.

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
