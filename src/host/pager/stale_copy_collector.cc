#include "host/pager/stale_copy_collector.h"

#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr uint32_t kChunkPages = 64;
constexpr uint32_t kChunksPerRound = 256;
constexpr size_t kMaxFreesInFlight = 256;
constexpr uint32_t kShedPages = 32;
constexpr Duration kGatherTime = 2ms;
constexpr Duration kRetryTime = 250ms;

}  // namespace

StaleCopyCollector::StaleCopyCollector(const Paging& paging, Frames& frames)
    : paging_(paging), frames_(frames), work_(paging.loop) {
  tasks_.spawn(run());
}

void StaleCopyCollector::look_at(PageRange pages) {
  for (uint32_t chunk = pages.first / kChunkPages; chunk * kChunkPages < pages.end(); ++chunk) {
    chunks_.insert(chunk);
  }
  work_.notify();
}

void StaleCopyCollector::shed_spare_copies() {
  if (!chunks_.empty()) return;  // Room is on its way.
  const uint32_t pages = paging_.memory->pages();
  for (uint32_t seen = 0, shed = 0; seen < pages && shed < kShedPages; ++seen) {
    const PageNo page = shed_cursor_;
    shed_cursor_ = (page + 1) % pages;
    if (frames_.state(page) != PageState::resident || !frames_.has_origin(page)) continue;
    if (!paging_.backend.space.is_stored(page) || paging_.backend.backpressure.is_cut_off(page))
      continue;
    frames_.forget_origin(page);
    look_at({page, 1});
    ++shed;
  }
}

// Whoever gives up a claim on a page that may be garbage calls look_at().
bool StaleCopyCollector::is_garbage(PageNo page) const {
  return !paging_.memory->is_saved(page) && !frames_.has_origin(page) &&
         !frames_.is_claimed(page) && !paging_.backend.space.is_zero(page);
}

Task<> StaleCopyCollector::run() {
  for (;;) {
    if (chunks_.empty()) {
      co_await work_.wait(postponed_.empty() ? kNever : paging_.loop.now() + kRetryTime);
      chunks_.merge(postponed_);
      postponed_.clear();
    }
    co_await paging_.loop.sleep(kGatherTime);
    for (uint32_t swept = 0; swept < kChunksPerRound; ++swept) {
      if (chunks_.empty() || tasks_.size() > kMaxFreesInFlight) break;
      sweep(chunks_.extract(chunks_.begin()).value());
    }
  }
}

void StaleCopyCollector::sweep(uint32_t chunk) {
  const PageNo end = std::min((chunk + 1) * kChunkPages, paging_.memory->pages());
  std::vector<PageNo> garbage;
  for (PageNo page = chunk * kChunkPages; page < end; ++page) {
    if (!is_garbage(page)) continue;
    if (paging_.backend.backpressure.is_cut_off(page)) {
      postponed_.insert(chunk);
    } else {
      garbage.push_back(page);
    }
  }
  for (const PageRange run : runs_of(garbage)) tasks_.spawn(free(run));
}

Task<> StaleCopyCollector::free(PageRange pages) {
  for (PageNo page = pages.first; page < pages.end(); ++page) frames_.set_claimed(page, true);
  const Result<> freed =
      co_await paging_.backend.space.free(pages, paging_.loop.now() + kChangePatience);
  for (PageNo page = pages.first; page < pages.end(); ++page) frames_.set_claimed(page, false);
  if (!freed) {
    rare_path<"pager: sweep put off">();
    look_at(pages);
  }
}

}  // namespace tierswap
