#include "host/pager/stale_copy_collector.h"

#include "base/rare_path.h"
#include "host/pager/tuning.h"

namespace tierswap {

StaleCopyCollector::StaleCopyCollector(Loop& loop, const GuestMemory& memory, SwapSpace& space,
                                       const Backpressure& backpressure, Frames& frames)
    : loop_(loop),
      memory_(memory),
      space_(space),
      backpressure_(backpressure),
      frames_(frames),
      work_(loop) {
  tasks_.spawn(run());
}

void StaleCopyCollector::check(PageRange pages) {
  for (uint32_t chunk = pages.first / tuning::kStaleCopyChunkPages;
       chunk * tuning::kStaleCopyChunkPages < pages.end(); ++chunk) {
    chunks_.insert(chunk);
  }
  work_.notify();
}

void StaleCopyCollector::drop_swap_cache_copies() {
  if (!chunks_.empty()) return;  // Copies are about to be freed anyway.
  const uint32_t pages = memory_.pages();
  for (uint32_t seen = 0, dropped = 0; seen < pages && dropped < tuning::kSwapCacheDropPages;
       ++seen) {
    const PageNo page = drop_cursor_;
    drop_cursor_ = (page + 1) % pages;
    if (frames_.state(page) != PageState::resident || !frames_.has_origin(page)) continue;
    if (!space_.is_stored(page) || backpressure_.is_unreachable(page)) continue;
    frames_.forget_origin(page);
    check({page, 1});
    ++dropped;
  }
}

// Skipping a claimed page is safe: a task that releases its claim calls check() if it must.
bool StaleCopyCollector::has_stale_copy(PageNo page) const {
  return !memory_.is_saved(page) && !frames_.has_origin(page) && !frames_.is_claimed(page) &&
         !space_.is_zero(page);
}

Task<> StaleCopyCollector::run() {
  for (;;) {
    if (chunks_.empty()) {
      co_await work_.wait(postponed_.empty() ? kNever : loop_.now() + tuning::kStaleCopyRetryDelay);
      chunks_.merge(postponed_);
      postponed_.clear();
    }
    co_await loop_.sleep(tuning::kStaleCopyBatchDelay);
    for (uint32_t scanned = 0; scanned < tuning::kStaleCopyChunksPerRound; ++scanned) {
      if (chunks_.empty() || tasks_.size() > tuning::kMaxStaleCopyFreesInFlight) break;
      scan(chunks_.extract(chunks_.begin()).value());
    }
  }
}

void StaleCopyCollector::scan(uint32_t chunk) {
  const PageNo end = std::min((chunk + 1) * tuning::kStaleCopyChunkPages, memory_.pages());
  std::vector<PageNo> stale;
  for (PageNo page = chunk * tuning::kStaleCopyChunkPages; page < end; ++page) {
    if (!has_stale_copy(page)) continue;
    if (backpressure_.is_unreachable(page)) {
      postponed_.insert(chunk);
    } else {
      stale.push_back(page);
    }
  }
  for (const PageRange run : runs_of(stale)) tasks_.spawn(free(run));
}

Task<> StaleCopyCollector::free(PageRange pages) {
  for (PageNo page = pages.first; page < pages.end(); ++page) frames_.set_claimed(page, true);
  const Result<> freed = co_await space_.free(pages, loop_.now() + tuning::kPagerWriteTimeout);
  for (PageNo page = pages.first; page < pages.end(); ++page) frames_.set_claimed(page, false);
  if (!freed) {
    rare_path<"pager: free of a stale copy fails">();
    check(pages);
  }
}

}  // namespace tierswap
