// Brings in the pages that have to wait for something: for the pool, for a read that must be tried
// again, or for a frame. It belongs to one pager, on that pager's loop. A page takes its frame only
// as it is installed, and faults go before prefetches.
//
// Nothing can replace the stored copy of a fetching page; it can only be freed. A free clears the
// page's saved bit, which is therefore read again at the instant of installing.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "host/pager/frames.h"
#include "io/signal.h"

namespace tierswap {

class Fetcher {
 public:
  // `on_installed` is called for each page, once it is resident.
  Fetcher(Loop& loop, GuestMemory& memory, const MemoryBackend& backend, Frames& frames,
          std::function<void(PageNo)> on_installed);

  // For a fetching page. It may be called again when a fault comes for a page being prefetched.
  void fetch(PageNo page, Need need, Time wanted_since);
  void on_frames_vacated() { install_ready(); }
  // The pages that have been read and have no frame yet.
  uint32_t frames_wanted() const { return demanded_.size() + prefetched_.size(); }
  // A page that the guest is waiting for, if there is one, because its record does not read right
  // or may be on another disk.
  std::optional<PageNo> unreadable_page() const;

 private:
  struct Load {
    Need need;
    Time counted_until;        // The guest's wait for it has been counted up to here.
    Time frame_awaited_since;  // Likewise, once it has been read.
    bool started = false;
    bool is_unreadable = false;
    std::optional<SwappedIn> read;  // A lost page has no version.
  };

  void start(PageNo page, Load& load);
  void start_prefetches();
  Task<> read(PageNo page, Need need);
  bool may_be_on_other_disk(PageNo page, Version found) const;
  Task<> await_other_disk(PageNo page, Version found);
  void queue_for_frame(PageNo page);
  void install_ready();
  void install(PageNo page);
  void drop(PageNo page);
  void count_wait(Load& load);
  Task<> count_long_waits_loop();

  Loop& loop_;
  GuestMemory& memory_;
  SwapSpace& space_;
  const SwapCache& cache_;
  const Backpressure& backpressure_;
  const FrontEndMetrics metrics_;
  Frames& frames_;
  std::function<void(PageNo)> on_installed_;

  std::map<PageNo, Load> loads_;
  std::deque<PageNo> to_prefetch_;  // A hint: a fault may have started the load since.
  uint32_t started_ = 0;
  // Pages that have been read, and are waiting to be installed.
  std::deque<PageNo> demanded_;
  std::deque<PageNo> prefetched_;
  Signal load_began_;
  Scope tasks_;
};

}  // namespace tierswap
