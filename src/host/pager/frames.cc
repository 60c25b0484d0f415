#include "host/pager/frames.h"

#include <algorithm>

#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr size_t kMaxPassedOver = 256;
constexpr uint32_t kMaxGivenUp = 128;

}  // namespace

Frames::Frames(const Paging& paging)
    : paging_(paging),
      pages_(paging.memory->pages()),
      origins_(pages_.size()),
      resident_(paging.backend.policy.make_resident_set(pages_.size(), paging.accessed)) {}

Frames::~Frames() {
  for (PageNo page = 0; page < pages_.size(); ++page) forget_origin(page);
}

void Frames::adopt_present_pages() {
  for (const PageRange run : paging_.memory->present()) {
    for (PageNo page = run.first; page < run.end(); ++page) arrive(page, Need::write, {});
  }
}

void Frames::arrive(PageNo page, Need need, const Origin& origin) {
  ensure(state(page) == PageState::absent, "only an absent page arrives");
  pages_[page].state = PageState::resident;
  ++taken_;
  given_up_ -= std::min(given_up_, 2U);
  origins_[page] = origin;
  paging_.memory->set_saved(page, false);
  resident_->insert(page, need, paging_.loop.now());
  if (has_origin(page)) paging_.backend.cache.note_resident(page, need);
}

std::vector<PageNo> Frames::choose_victims(uint32_t count) {
  const Time now = paging_.loop.now();
  std::vector<PageNo> victims;
  std::vector<PageNo> passed_over;
  while (victims.size() < count && passed_over.size() < kMaxPassedOver) {
    const std::optional<PageNo> page = resident_->evict(now);
    if (!page) break;
    const bool cut_off = paging_.backend.backpressure.is_cut_off(*page);
    if (cut_off) rare_path<"pager: victim is cut off">();
    (cut_off || is_claimed(*page) ? passed_over : victims).push_back(*page);
  }
  // With nothing better, a page that is cut off may yet prove unchanged and need no write.
  const bool last_resort = victims.empty() && passed_over.size() < kMaxPassedOver;
  for (const PageNo page : passed_over) {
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
  if (has_origin(page)) paging_.backend.cache.note_evicting(page);
}

void Frames::keep(PageNo page) {
  forget_origin(page);
  pages_[page].state = PageState::resident;
  resident_->insert(page, Need::write, paging_.loop.now());
}

void Frames::begin_leaving(PageNo page, bool saved) {
  pages_[page].state = PageState::leaving;
  ++leaving_;
  paging_.memory->set_saved(page, saved);
}

void Frames::vacate(PageNo page) {
  if (state(page) == PageState::resident) resident_->erase(page);
  if (state(page) == PageState::leaving) --leaving_;
  forget_origin(page);
  pages_[page].state = PageState::absent;
  --taken_;
  if (vacant() < 0) given_up_ = std::min(given_up_ + 1, kMaxGivenUp);
}

void Frames::forget_origin(PageNo page) {
  if (has_origin(page) && state(page) == PageState::resident)
    paging_.backend.cache.note_evicting(page);
  origins_[page].version = Version::none;
}

}  // namespace tierswap
