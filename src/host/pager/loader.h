// Brings a guest's absent pages in: those that it has faulted on, and those that ReadAhead expects
// it to need. Both classes belong to one pager, on that pager's loop. A page takes its frame only
// as it is installed, and faults get frames before prefetches do.
//
// A page stays absent while it loads, so nothing can replace its stored copy; it can only be freed.
// A free clears the page's saved bit, which is therefore read again at the instant of installing.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "host/pager/evictor.h"

namespace tierswap {

class Loader {
 public:
  Loader(Loop& loop, GuestMemory& memory, SwapSpace& space, const Backpressure& backpressure,
         Duration& guest_wait, Fingerprinter::Key key, Frames& frames, Evictor& evictor);

  void demand(PageNo page, Need need);
  void prefetch(PageNo page);  // A hint. Even a page beyond the memory is accepted.
  void on_frames_vacated();

 private:
  struct Page {
    Version version = Version::none;  // None for zeros, and for a page that is lost.
    Bytes bytes;
  };
  struct Load {
    Need need;
    Time wanted_since;
    Page read;
  };

  bool start_if_queued(PageNo page);
  void start(PageNo page, Need need);
  Task<> read(PageNo page, Need need);
  void on_read(PageNo page, const SwappedIn& read);
  void install_demanded();
  void resume_prefetching();
  Task<> prefetch_loop();
  bool start_prefetches();
  bool install_prefetched();
  PageRange extend(PageRange run, uint32_t max_pages);
  void install(PageRange run);
  const Page* contents_of(PageNo page) const;

  Loop& loop_;
  GuestMemory& memory_;
  SwapSpace& space_;
  const Backpressure& backpressure_;
  Duration& guest_wait_;
  Frames& frames_;
  Evictor& evictor_;
  Fingerprinter fingerprinter_;

  std::deque<PageNo> to_prefetch_;
  std::vector<bool> is_queued_;
  std::map<PageNo, Load> loads_;
  // Pages that have been read, and are waiting to be installed.
  std::deque<PageNo> demanded_;
  std::set<PageNo> prefetched_;
  bool prefetching_ = false;
  Scope tasks_;
};

// Asks the policy's prefetcher which pages the guest needs next, at each miss and on the
// prefetcher's timer, and has them loaded.
class ReadAhead {
 public:
  ReadAhead(Loop& loop, std::unique_ptr<Prefetcher> prefetcher, Loader& loader);

  void on_miss(PageNo page);

 private:
  Task<> tick_loop();
  void load_wanted();

  Loop& loop_;
  Loader& loader_;
  std::unique_ptr<Prefetcher> prefetcher_;
  std::vector<PageNo> wanted_;
  Time tick_at_ = kNever;
  Signal sooner_;  // The next tick has moved forward.
  Scope tasks_;
};

}  // namespace tierswap
