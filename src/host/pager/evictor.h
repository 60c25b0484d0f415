// Keeps some of a guest's frames vacant ahead of need. It write-protects each victim, saves it,
// waits for the acknowledgement, and only then discards it. It belongs to one pager, on that
// pager's loop; copying, compressing, encrypting and discarding run on workers, in batches.
//
// An unchanged victim is not written again, but goes only once its stored copy has been read back.
//
// A victim stays claimed until its eviction ends, in whatever way. So a victim that is outgoing
// after a wait has been outgoing and protected all along, and its snapshot is still current.
#pragma once

#include <functional>
#include <list>
#include <map>

#include "host/pager/eviction_throttle.h"
#include "host/pager/stale_copy_collector.h"
#include "host/pager/swap_out_hold.h"
#include "io/worker_scope.h"

namespace tierswap {

class Evictor {
 public:
  Evictor(Loop& loop, WorkerScope& workers, GuestMemory& memory, const MemoryBackend& backend,
          Frames& frames, StaleCopyCollector& collector, std::function<void()> on_frames_changed);

  void start();
  // See SwapOutHold::run().
  Task<> hold_swap_outs(std::function<uint32_t()> frames_owed);
  void on_frame_taken(Time when) { throttle_.on_frame_taken(when); }
  // How many pages are waiting for a frame. Call it whenever that or the vacant frames may differ.
  void set_frames_awaited(uint32_t pages);
  // It has more to do once fewer frames than this are vacant.
  int64_t low_watermark() const { return throttle_.low_watermark(); }

  // The frames that it tries to keep vacant.
  int64_t headroom() const { return throttle_.headroom(); }
  // The most frames that it can vacate for streamed pages, beside those.
  uint32_t max_stream_window() const { return throttle_.max_stream_window(); }

  // For a store to a protected page. It cancels the page's eviction, and then goes ahead. But if a
  // guest that is short of frames has cancelled too many, the store waits for the eviction to end.
  void on_store(PageNo page);

  // Punches out leaving pages, which are in page order, and vacates their frames.
  Task<> discard(std::vector<PageNo> pages);

 private:
  struct Victim {
    enum class Outcome : uint8_t { touched, failed, pinned, zeros, unchanged, changed };

    PageNo page;
    Origin origin;
    Effort effort;
    bool is_newly_prepaged;  // It seems touched whether or not it has been used.
    // The rest is its snapshot. A touched page has been used since it was last scanned, and stays.
    Outcome outcome = Outcome::touched;
    bool has_good_copy = false;  // Of an unchanged page: its stored copy has just read as it is.
    uint32_t packed_bytes = 0;   // Of a changed page.
    PackedPage contents;         // Of an unchanged page.

    void compare_with(const std::optional<PackedPage>& copy) {
      has_good_copy = copy && unpack_alike(*copy, contents);
    }
  };
  // A swap-out of several pages, which can be cancelled as a whole.
  struct Write {
    std::vector<SealedPage> pages;  // Those that are still to be stored.
    Scope task;
  };

  Task<> choose_loop();
  Task<> choose_while_held();
  Task<> evict(std::vector<PageNo> pages, bool is_arriving);
  std::vector<PageNo> untouched(std::span<const PageNo> pages, std::span<const Victim> victims,
                                uint32_t max_spared) const;
  // These two return the changed pages, in their order.
  std::vector<SealedPage> take_snapshots(std::span<Victim> victims, std::span<const PageNo> idle,
                                         uint32_t salt) const;
  std::vector<SealedPage> seal_changed(std::span<const Victim> victims, ByteView packed,
                                       uint32_t salt) const;
  static void take_snapshot(Victim& victim, ByteView bytes, Bytes& packed);
  void check_local_copies(std::span<Victim> victims) const;
  Task<> check_pool_copies(std::span<Victim> victims);
  void settle(std::span<Victim> victims, std::vector<SealedPage> changed, Time chosen);
  void count_pinned(const Victim& victim);
  bool try_settle_without_write(const Victim& victim);
  void start_write(std::vector<SealedPage> pages, Time chosen);
  Task<> store(std::vector<SealedPage>& pages, Time chosen);
  Task<> cancel_blocked_loop();
  bool should_hold_store() const;
  Task<> release_stores_loop();
  void on_saved(PageNo page, Version version);
  void cancel(PageNo page);
  void end_eviction(PageNo page);
  Task<> discard_loop();

  Loop& loop_;
  BatchWriter& writer_;
  SwapCache& cache_;
  const Backpressure& backpressure_;
  SwapThrottle::Account& account_;
  Histogram& swap_out_latency_;
  WorkerScope& workers_;
  GuestMemory& memory_;
  Frames& frames_;
  StaleCopyCollector& collector_;
  std::function<void()> on_frames_changed_;
  EvictionThrottle throttle_;
  SwapOutHold hold_;

  int64_t spare_credit_ = tuning::kMaxSpareCredit;
  int64_t cancel_credit_ = tuning::kMaxCancelCredit;
  bool are_frames_awaited_ = false;
  std::map<PageNo, Time> held_stores_;  // Since when each has waited.
  Time hold_no_store_before_;
  uint32_t batches_on_workers_ = 0;
  Time last_progress_;
  Time resume_at_;
  uint64_t pinned_in_a_row_ = 0;
  Time pinned_since_;
  std::vector<PageNo> to_discard_;
  // Their snapshots. Freeing those took a sixth of a busy loop, so the next discard's worker does.
  std::vector<std::vector<SealedPage>> to_free_;
  Signal snapshots_taken_;
  Signal shortage_;
  Signal saved_;
  Signal write_began_;
  Signal store_held_;
  std::list<Write> writes_;
  Scope tasks_;
};

}  // namespace tierswap
