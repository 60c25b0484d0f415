// Brings absent pages in: those that the guest waits for, and those that it is expected to want.
// A load takes its frame only as it is installed, and a waiting guest's goes first.
//
// A page stays absent while it loads, so nothing can replace its stored copy; it can only be freed.
// That clears its saved mark, which is therefore read again at the instant of installing.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "host/pager/evictor.h"

namespace tierswap {

class Loader {
 public:
  Loader(const Paging& paging, Frames& frames, Evictor& evictor);

  void demand(PageNo page, Need need);
  void prefetch(PageNo page);  // Any page; it may be ignored.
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
  Task<> keep_prefetching();
  bool start_prefetches();
  bool install_prefetched();
  PageRange extend(PageRange run, uint32_t most);
  void install(PageRange run);
  const Page* contents_of(PageNo page) const;

  const Paging& paging_;
  Frames& frames_;
  Evictor& evictor_;
  Fingerprinter fingerprinter_;

  std::deque<PageNo> to_prefetch_;
  std::vector<bool> is_queued_;
  std::map<PageNo, Load> loads_;
  // Read, and waiting to be installed.
  std::deque<PageNo> demanded_;
  std::set<PageNo> prefetched_;
  bool prefetching_ = false;
  Scope tasks_;
};

}  // namespace tierswap
