#include "host/pager/read_ahead.h"

namespace tierswap {

ReadAhead::ReadAhead(const Paging& paging, Frames& frames, Loader& loader)
    : loop_(paging.loop),
      loader_(loader),
      prefetcher_(
          paging.backend.policy.make_prefetcher(paging.memory->pages(), &frames.resident_set())),
      sooner_(paging.loop) {
  tasks_.spawn(tick());
}

void ReadAhead::on_miss(PageNo page) {
  prefetcher_->on_miss(page, loop_.now(), wanted_);
  load_wanted();
  if (prefetcher_->next_tick() < tick_at_) sooner_.notify();
}

Task<> ReadAhead::tick() {
  for (;;) {
    tick_at_ = prefetcher_->next_tick();
    co_await sooner_.wait(tick_at_);
    if (loop_.now() < prefetcher_->next_tick()) continue;
    prefetcher_->on_tick(loop_.now(), wanted_);
    load_wanted();
  }
}

void ReadAhead::load_wanted() {
  for (const PageNo page : wanted_) loader_.prefetch(page);
  wanted_.clear();
}

}  // namespace tierswap
