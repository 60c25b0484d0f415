#include "host/pager/stale_copy_collector.h"

#include <algorithm>
#include <ranges>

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

void StaleCopyCollector::check_page(PageNo page) {
  if (has_stale_copy(page)) check({page, 1});
}

void StaleCopyCollector::check_all() {
  tasks_.spawn(check_in_slices());
  tasks_.spawn(free_beyond_guest());
}

// After a restart every guest does this at once, and their rounds' timers would all fire between
// any two of the loop's callbacks. So beyond the first round, only chunks that need one are queued.
Task<> StaleCopyCollector::check_in_slices() {
  constexpr uint32_t kChunk = tuning::kStaleCopyChunkPages;
  constexpr uint32_t kRound = tuning::kStaleCopyChunksPerRound * kChunk;
  check({0, std::min(kRound, memory_.pages())});
  for (PageNo first = kRound; first < memory_.pages(); first += kChunk) {
    if (first % tuning::kRankedPagesPerTurn == 0) co_await loop_.yield();
    const auto chunk = std::views::iota(first, std::min(first + kChunk, memory_.pages()));
    if (std::ranges::any_of(chunk, [this](PageNo page) { return has_stale_copy(page); }))
      check({first, 1});
  }
}

Task<> StaleCopyCollector::free_beyond_guest() {
  const auto end = static_cast<PageNo>(space_.spec().size_bytes() / kPageSize);
  if (end == memory_.pages()) co_return;
  co_await free_until_done(loop_, space_, {memory_.pages(), end - memory_.pages()});
}

// Skipping a claimed page is safe: a task that releases its claim calls check() if it must. So is
// skipping an arriving page, whose copy may be being read: it is checked once it has arrived.
bool StaleCopyCollector::has_stale_copy(PageNo page) const {
  return !memory_.is_saved(page) && !frames_.has_origin(page) && !frames_.is_claimed(page) &&
         frames_.state(page) != PageState::arriving && !space_.is_zero(page);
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

Task<> free_until_done(Loop& loop, SwapSpace& space, PageRange pages) {
  Retry retry(loop, tuning::kGuestReleaseRetry);
  while (!co_await space.free(pages, loop.now() + tuning::kPagerWriteTimeout)) {
    co_await retry.wait();
  }
}

}  // namespace tierswap
