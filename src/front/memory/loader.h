// Brings absent pages in: those that the guest waits for, and those that it is expected to want.
// A load takes its frame only as it is installed, and a waiting guest's goes first.
//
// A page stays absent while it loads, so nothing can replace its stored copy; it can only be freed.
// That clears its saved mark, which is therefore read again at the instant of installing.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>

#include "front/memory/frames.h"

namespace tierswap {

class Loader {
 public:
  Loader(const Paging& paging, Frames& frames, std::function<void(uint32_t)> on_frames_taken);

  void demand(PageNo page, Need need);
  void prefetch(PageNo page);  // Any page; it may be ignored.
  void on_frames_vacated();

 private:
  struct Load {
    Need need;
    Time wanted_since;
    std::optional<Result<SwappedIn>> read;
  };

  void start(PageNo page, Need need);
  Task<> read(PageNo page, Need need);
  void on_read(PageNo page, Result<SwappedIn> read);
  void install_demanded();
  Task<> install_prefetched();
  void install(PageRange run);
  const SwappedIn* contents_of(PageNo page) const;

  const Paging& paging_;
  Frames& frames_;
  std::function<void(uint32_t)> on_frames_taken_;
  Fingerprinter fingerprinter_;

  std::map<PageNo, Load> loads_;
  // Read, and waiting to be installed.
  std::deque<PageNo> demanded_;
  std::set<PageNo> prefetched_;
  bool installing_prefetched_ = false;
  Scope tasks_;
};

}  // namespace tierswap
