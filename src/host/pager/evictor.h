// Keeps some of a guest's frames vacant ahead of need. It write-protects each victim, saves it,
// waits for the acknowledgement, and only then discards it. It belongs to one pager, on that
// pager's loop; copying, compressing and discarding run on workers.
//
// A victim stays claimed until its eviction ends, in whatever way. So a victim that is outgoing
// after a wait has been outgoing and protected all along, and its snapshot is still current.
#pragma once

#include <functional>
#include <map>

#include "host/pager/eviction_throttle.h"
#include "host/pager/stale_copy_collector.h"
#include "host/pager/worker_scope.h"

namespace tierswap {

class Evictor {
 public:
  Evictor(Loop& loop, WorkerScope& workers, GuestMemory& memory, const MemoryBackend& backend,
          const Fingerprinter& fingerprinter, Frames& frames, StaleCopyCollector& collector,
          std::function<void()> on_frames_changed);

  void start();
  void on_frame_taken(Time when) { throttle_.on_frame_taken(when); }
  // How many pages are waiting for a frame. Call it whenever that or the vacant frames may differ.
  void set_frames_awaited(uint32_t pages);
  // It has more to do once fewer frames than this are vacant.
  int64_t low_watermark() const { return throttle_.low_watermark(victims_); }

  // The frames that it tries to keep vacant.
  int64_t headroom() const { return throttle_.headroom(); }

  // Punches out leaving pages, which are in page order, and vacates their frames.
  Task<> discard(std::vector<PageNo> pages);

 private:
  struct Snapshot {
    PageNo page;
    PackedPage contents;
    Fingerprint fingerprint;
  };
  struct Snapshots {
    std::vector<Snapshot> taken;
    std::vector<PageNo> touched;  // The guest has used them since they were last scanned.
    std::vector<PageNo> failed;   // They could not be protected.
  };

  Snapshots take_snapshots(std::span<const PageNo> sorted, std::span<const Effort> efforts,
                           uint32_t max_spared) const;

  Task<> choose_loop();
  Task<> evict(std::vector<PageNo> victims);
  Task<> save(Snapshot snapshot, Time chosen);
  Task<bool> store(Snapshot snapshot, Time chosen);
  Task<> cancel_blocked_loop();
  bool is_at_quota(PageNo page) const;
  void cancel(PageNo page);
  void end_eviction(PageNo page);
  Task<> discard_loop();

  Loop& loop_;
  SwapSpace& space_;
  SwapCache& cache_;
  const Backpressure& backpressure_;
  Histogram& swap_out_latency_;
  WorkerScope& workers_;
  GuestMemory& memory_;
  const Fingerprinter& fingerprinter_;
  Frames& frames_;
  StaleCopyCollector& collector_;
  std::function<void()> on_frames_changed_;
  EvictionThrottle throttle_;
  EvictionBacklog::Share unsaved_;

  uint32_t victims_ = 0;
  uint32_t writes_ = 0;  // Swap-outs in flight.
  uint32_t spare_credit_ = tuning::kMaxSpareCredit;
  Duration snapshots_took_{};
  Time last_progress_;
  Time resume_at_;
  std::vector<PageNo> to_discard_;
  Signal shortage_;
  Signal saved_;
  Signal saving_began_;
  std::map<PageNo, Scope> saving_;
  Scope tasks_;
};

}  // namespace tierswap
