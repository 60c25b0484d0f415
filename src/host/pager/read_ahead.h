// Asks the policy's prefetcher what the guest needs next, at each miss and whenever it wants a
// look, and has those pages loaded.
#pragma once

#include "host/pager/loader.h"
#include "io/signal.h"

namespace tierswap {

class ReadAhead {
 public:
  ReadAhead(const Paging& paging, Frames& frames, Loader& loader);

  void on_miss(PageNo page);

 private:
  Task<> tick();
  void load_wanted();

  Loop& loop_;
  Loader& loader_;
  std::unique_ptr<Prefetcher> prefetcher_;
  std::vector<PageNo> wanted_;
  Time tick_at_ = kNever;
  Signal sooner_;
  Scope tasks_;
};

}  // namespace tierswap
