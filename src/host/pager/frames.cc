#include "host/pager/frames.h"

#include <algorithm>

#include "base/rare_path.h"
#include "host/pager/tuning.h"

namespace tierswap {

std::vector<PageRange> runs_of(std::span<const PageNo> sorted) {
  std::vector<PageRange> runs;
  for (const PageNo page : sorted) {
    if (runs.empty() || runs.back().end() != page) runs.push_back({page, 0});
    ++runs.back().count;
  }
  return runs;
}

Frames::Frames(Loop& loop, GuestMemory& memory, SwapCache& cache, const Backpressure& backpressure,
               std::unique_ptr<ResidentSet> resident, uint32_t limit)
    : loop_(loop),
      memory_(memory),
      cache_(cache),
      backpressure_(backpressure),
      limit_(limit),
      pages_(memory.pages()),
      origins_(pages_.size()),
      resident_(std::move(resident)) {}

Frames::~Frames() {
  for (PageNo page = 0; page < pages_.size(); ++page) forget_origin(page);
}

void Frames::adopt_present_pages() {
  for (const PageRange run : memory_.present()) {
    for (PageNo page = run.first; page < run.end(); ++page) arrive(page, Need::write, {});
  }
}

void Frames::arrive(PageNo page, Need need, const Origin& origin) {
  ensure(state(page) == PageState::absent, "only an absent page arrives");
  pages_[page].state = PageState::resident;
  ++taken_;
  shrink_credits_ -= std::min(shrink_credits_, 2U);
  origins_[page] = origin;
  memory_.set_saved(page, false);
  resident_->insert(page, need, loop_.now());
  if (has_origin(page)) cache_.note_resident(page, need);
}

std::vector<PageNo> Frames::choose_victims(uint32_t count) {
  const Time now = loop_.now();
  std::vector<PageNo> victims;
  std::vector<PageNo> skipped;
  while (victims.size() < count && skipped.size() < tuning::kMaxSkippedVictims) {
    const std::optional<PageNo> page = resident_->evict(now);
    if (!page) break;
    const bool unreachable = backpressure_.is_unreachable(*page);
    if (unreachable) rare_path<"pager: victim is unreachable">();
    (unreachable || is_claimed(*page) ? skipped : victims).push_back(*page);
  }
  // As a last resort, take pages whose copies are unreachable: an unchanged one needs no write.
  const bool last_resort = victims.empty() && skipped.size() < tuning::kMaxSkippedVictims;
  for (const PageNo page : skipped) {
    if (last_resort && victims.size() < count && has_origin(page) && !is_claimed(page)) {
      victims.push_back(page);
    } else {
      resident_->insert(page, Need::read, now);
    }
  }
  std::ranges::sort(victims);
  for (const PageNo page : victims) begin_outgoing(page);
  return victims;
}

void Frames::begin_outgoing(PageNo page) {
  ensure(state(page) == PageState::resident, "only a resident page is a victim");
  pages_[page] = {.state = PageState::outgoing, .claimed = true};
  if (has_origin(page)) cache_.note_evicting(page);
}

void Frames::keep(PageNo page) {
  forget_origin(page);
  pages_[page].state = PageState::resident;
  resident_->insert(page, Need::write, loop_.now());
}

void Frames::begin_leaving(PageNo page, bool saved) {
  pages_[page].state = PageState::leaving;
  ++leaving_;
  memory_.set_saved(page, saved);
}

void Frames::vacate(PageNo page) {
  if (state(page) == PageState::resident) resident_->erase(page);
  if (state(page) == PageState::leaving) --leaving_;
  forget_origin(page);
  pages_[page].state = PageState::absent;
  --taken_;
  if (vacant() < 0) shrink_credits_ = std::min(shrink_credits_ + 1, tuning::kMaxShrinkCredits);
}

void Frames::forget_origin(PageNo page) {
  if (has_origin(page) && state(page) == PageState::resident) cache_.note_evicting(page);
  origins_[page].version = Version::none;
}

}  // namespace tierswap
