#include "host/pager/hot_pages.h"

#include "host/pager/tuning.h"
#include "io/yield_budget.h"

namespace tierswap {
namespace {

uint32_t least_heat_among(Loop& loop, Frames& frames, uint32_t hottest) {
  const uint32_t held = frames.held();
  if (held <= hottest) return 0;
  std::vector<uint32_t> sample;
  for (uint32_t i = 0; i < tuning::kHeatSamplePages; ++i) {
    const PageNo page = loop.random() % frames.pages();
    if (frames.state(page) == PageState::resident)
      sample.push_back(frames.resident_set().heat(page));
  }
  std::ranges::sort(sample, std::greater());
  return sample.empty() ? 0 : sample[sample.size() * hottest / held];
}

}  // namespace

Task<Bytes> find_hot_pages(Loop& loop, Frames& frames, uint32_t count) {
  const uint32_t least = least_heat_among(loop, frames, count);
  Bytes bitmap(divide_up(frames.pages(), 8), 0);
  YieldBudget budget(loop);
  for (PageNo page = 0; page < frames.pages(); ++page) {
    if (frames.state(page) == PageState::resident && frames.resident_set().heat(page) >= least)
      bitmap[page / 8] = static_cast<char>(bitmap[page / 8] | 1 << page % 8);
    if (page % tuning::kAdoptedPagesPerTurn == 0) co_await budget.step();
  }
  co_return bitmap;
}

}  // namespace tierswap
