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

Frames::Frames(GuestMemory& memory, SwapCache& cache, const Backpressure& backpressure,
               std::unique_ptr<ResidentSet> resident, uint32_t limit)
    : memory_(memory),
      cache_(cache),
      backpressure_(backpressure),
      pages_(memory.pages()),
      states_(pages_),
      vacant_(limit),
      limit_(limit),
      origins_(cache, pages_),
      claimed_(pages_),
      resident_(std::move(resident)),
      is_in_cold_(pages_) {}

bool Frames::try_take_vacant(int64_t reserve) {
  for (int64_t vacant = vacant_; vacant > reserve;) {
    if (vacant_.compare_exchange_weak(vacant, vacant - 1)) return true;
  }
  return false;
}

bool Frames::try_leave_absent(PageNo page, PageState next) {
  PageState absent = PageState::absent;
  return states_[page].compare_exchange_strong(absent, next);
}

// The page is taken last, because a fault that finds it arriving relies on it to arrive.
bool Frames::try_begin_arriving(PageNo page, int64_t reserve) {
  if (state(page) != PageState::absent || !try_take_vacant(reserve)) return false;
  const bool taken = try_leave_absent(page, PageState::arriving);
  if (taken) {
    ++arriving_;
  } else {
    ++vacant_;
  }
  return taken;
}

int64_t Frames::most_held() const {
  const int64_t excess = -vacant_;
  return limit_ + (excess > 0 ? excess + std::max<int64_t>(shrink_credits_, 0) / 2 : 0);
}

void Frames::set_limit(uint32_t limit) {
  vacant_ += int64_t{limit} - std::exchange(limit_, limit);
  if (vacant_ > 0) overdraft_ = allowed_excess_ = 0;
  shrink_credits_ = -int64_t{leaving_};  // Those pages may have gone before the change.
}

int64_t Frames::take_vacant_up_to(int64_t frames) {
  for (int64_t vacant = vacant_; frames > 0 && vacant > 0;) {
    const int64_t taken = std::min(frames, vacant);
    if (vacant_.compare_exchange_weak(vacant, vacant - taken)) return taken;
  }
  return 0;
}

void Frames::give_up(int64_t frames) { limit_ -= take_vacant_up_to(frames); }

void Frames::resize_window(uint32_t frames) {
  if (frames < window_) vacant_ += std::exchange(window_, frames) - frames;
  window_ += take_vacant_up_to(frames - window_);
}

void Frames::adopt(PageRange pages) {
  vacant_ -= pages.count;
  memory_.clear_saved(pages);
  huge_ranges_.on_resident(pages);
  for (auto& state : std::span(&states_[pages.first], pages.count))
    state.store(PageState::resident, std::memory_order_relaxed);
}

void Frames::rank_adopted(PageNo page) {
  // One with an origin has left and come back since, and may be among the prepaged ones.
  if (state(page) == PageState::resident && !has_origin(page)) resident_->insert(page, Need::write);
}

bool Frames::try_begin_fetching(PageNo page) { return try_leave_absent(page, PageState::fetching); }

void Frames::fetch_instead(PageNo arriving) {
  states_[arriving] = PageState::fetching;
  --arriving_;
  ++vacant_;
}

void Frames::cancel_fetching(PageNo page) { states_[page] = PageState::absent; }

// The exception ends once the pages that are present may be within the limit. Those that are
// arriving or leaving hold frames, but may not be present.
bool Frames::try_take_frame(int64_t reserve) {
  if (try_take_vacant(reserve)) return true;
  if (reserve == 0 && overdraft_ == 0 && spare_ > 0) {
    allow_overdraft(spare_);
    spare_ -= overdraft_;
  }
  if (reserve == 0 && overdraft_ > 0) {
    --overdraft_;
    --vacant_;
    return true;
  }
  if (reserve > 0 || shrink_credits_ < 2 || vacant_ + leaving_ + arriving_ >= 0) return false;
  shrink_credits_ -= 2;
  --vacant_;
  return true;
}

void Frames::set_spare(int64_t frames) {
  overdraft_ = std::min(overdraft_, frames);
  spare_ = frames - overdraft_;
}

// Many callers share the frames, and none may get enough. So each round doubles the excess.
void Frames::allow_overdraft(int64_t most) {
  overdraft_ = std::min(std::max<int64_t>(tuning::kMinOverdraftFrames, -vacant_), most);
  shrink_credits_ = std::min<int64_t>(shrink_credits_, 0);  // They would add to the excess.
  allowed_excess_ = overdraft_ - vacant_;
}

void Frames::arrive(PageNo page, Need need, const Origin& origin, Duration took) {
  ensure(state(page) == PageState::arriving || state(page) == PageState::fetching,
         "only a page that was being loaded arrives");
  if (state(page) == PageState::arriving) --arriving_;
  ++arrivals_;
  if (origin.version == Version::none && window_ == 0) ++first_touches_;
  origins_.set(page, origin);
  refaults_.on_arrival(page, need,
                       need == Need::prefetch
                           ? tuning::kPrefetchCost
                           : tuning::kFaultOverhead + std::min(took, tuning::kMaxFaultCost));
  memory_.set_saved(page, false);
  make_resident(page, need);
}

void Frames::keep_streamed(PageNo page) {
  states_[page] = PageState::fetching;
  arrive(page, Need::prefetch, {}, {});
  --window_;
}

void Frames::make_resident(PageNo page, Need need) {
  prepaged_.erase(page);
  if (state(page) == PageState::outgoing) {
    resident_->restore(page);
  } else if (need == Need::prefetch && refaults_.was_prepaged(page)) {
    prepaged_.insert(page);
  } else {
    resident_->insert(page, need);
  }
  states_[page].store(PageState::resident, std::memory_order_release);
  huge_ranges_.on_resident(page);
  if (has_origin(page)) cache_.note_resident(page, need);
}

BlockUse Frames::on_scanned(PageRange pages, const std::vector<bool>& touched) {
  for (const PageNo used : prepaged_.on_scanned(pages, touched)) resident_->restore(used);
  return resident_->on_scanned(pages, touched);
}

void Frames::note_cold(PageNo page) {
  if (is_in_cold_[page]) return;
  is_in_cold_[page] = true;
  cold_.push_back(page);
}

std::optional<PageNo> Frames::next_victim() {
  while (!cold_.empty()) {
    const PageNo page = cold_.front();
    cold_.pop_front();
    is_in_cold_[page] = false;
    if (state(page) != PageState::resident) continue;
    resident_->erase(page);
    prepaged_.erase(page);
    return page;
  }
  if (const std::optional<PageNo> unused = prepaged_.evict()) return unused;
  return resident_->evict();
}

std::vector<PageNo> Frames::choose_victims(uint32_t count) {
  const auto is_busy = [this](PageNo page) { return is_claimed(page) || is_collapsing(page); };
  std::vector<PageNo> victims;
  std::vector<PageNo> skipped;
  while (victims.size() < count && skipped.size() < tuning::kMaxSkippedVictims) {
    const std::optional<PageNo> page = next_victim();
    if (!page) break;
    const bool unreachable = backpressure_.is_unreachable(*page);
    if (unreachable) rare_path<"pager: victim is unreachable">();
    (unreachable || is_busy(*page) ? skipped : victims).push_back(*page);
  }
  // As a last resort, take pages whose copies are unreachable: an unchanged one needs no write.
  const bool last_resort = victims.empty() && skipped.size() < tuning::kMaxSkippedVictims;
  for (const PageNo page : skipped) {
    if (last_resort && victims.size() < count && has_origin(page) && !is_busy(page)) {
      victims.push_back(page);
    } else {
      prepaged_.erase(page);
      resident_->restore(page);
    }
  }
  std::ranges::sort(victims);
  for (const PageNo page : victims) begin_outgoing(page);
  return victims;
}

void Frames::begin_outgoing(PageNo page) {
  ensure(state(page) == PageState::resident, "only a resident page is a victim");
  states_[page] = PageState::outgoing;
  huge_ranges_.on_not_resident(page);
  claimed_[page] = true;
  if (has_origin(page)) cache_.note_evicting(page);
}

void Frames::spare(PageNo page) { make_resident(page, Need::read); }

void Frames::keep(PageNo page) {
  forget_origin(page);
  huge_ranges_.on_split(page);
  make_resident(page, Need::write);
}

// If the daemon dies before the page is discarded, the next pager finds it present, clears its bit,
// and saves it anew. So it does not matter how much of this was done.
void Frames::begin_leaving(PageNo page, Version saved) {
  ensure(!is_collapsing(page), "a collapse meets no hole");
  if (state(page) == PageState::resident) {
    resident_->erase(page);
    prepaged_.erase(page);
    huge_ranges_.on_not_resident(page);
  }
  huge_ranges_.on_split(page);
  // It may yet stay. Without its origin it would then count as changed, and end a SwapOutHold.
  if (saved == Version::none || !cache_.may_be_on_wrong_disk()) forget_origin(page);
  states_[page] = PageState::leaving;
  ++leaving_;
  if (saved != Version::none) {
    refaults_.on_eviction(page);
    memory_.note_version(page, saved);
  }
  memory_.set_saved(page, saved != Version::none);
}

void Frames::vacate(PageNo page) {
  if (vacant_ >= 0) overdraft_ = allowed_excess_ = 0;
  ensure(state(page) == PageState::leaving, "only a leaving page gives up its frame");
  forget_origin(page);
  --leaving_;
  states_[page] = PageState::absent;
  if (++vacant_ < 0) shrink_credits_ = std::min(shrink_credits_ + 1, tuning::kMaxShrinkCredits);
  if (to_wake_.erase(page) > 0) memory_.wake({page, 1});
}

void Frames::stay(PageNo page) {
  ensure(state(page) == PageState::leaving, "only a leaving page stays");
  rare_path<"pager: a page stays in a huge page">();
  --leaving_;
  to_wake_.erase(page);
  refaults_.on_free(page);
  memory_.set_saved(page, false);
  make_resident(page, Need::write);
  memory_.unprotect({page, 1});
}

bool Frames::try_begin_collapse(PageRange range) {
  if (!huge_ranges_.is_whole(range)) return false;
  // A victim that has been kept may still be about to be protected by a worker.
  for (PageNo page = range.first; page < range.end(); ++page) {
    if (is_claimed(page)) return false;
  }
  collapsing_ = range;
  return true;
}

void Frames::forget_origin(PageNo page) {
  if (!has_origin(page)) return;
  if (state(page) == PageState::resident) cache_.note_evicting(page);
  origins_.erase(page);
}

}  // namespace tierswap
