#include "model/model_guest.h"

#include <deque>
#include <queue>

#include "base/result.h"
#include "host/pager/tuning.h"
#include "host/placement/prefetch_price.h"

namespace tierswap {
namespace {

constexpr Duration kFaultTime = 40us;
constexpr Duration kPrefetchDelay = 100us;
constexpr Duration kPrefetchTimePerPage = 4us;

// Logs a guest's swaps, and knows which of them need a read or a write.
class Memory {
 public:
  explicit Memory(uint32_t pages) : pages_(pages) {}

  bool holds(PageNo page) const { return pages_[page].resident; }
  uint32_t held() const { return held_; }
  SwapLog take_log() { return std::move(log_); }

  void bring_in(PageNo page, bool demanded, Duration time) {
    if (pages_[page].has_data) {
      log_.push_back({time, page, demanded ? Swap::Kind::demand : Swap::Kind::prefetch});
    } else if (demanded) {
      log_.push_back({time, page, Swap::Kind::first_touch});
    }
    pages_[page].resident = true;
    pages_[page].awaits_use = !demanded && pages_[page].has_data;
    ++held_;
  }

  void map_again(PageNo page, Duration time) { log_.push_back({time, page, Swap::Kind::minor}); }

  void use(PageNo page, Duration time) {
    if (std::exchange(pages_[page].awaits_use, false)) {
      log_.push_back({time, page, Swap::Kind::prefetch_used});
    }
  }

  void store(PageNo page) { pages_[page] = {.resident = true, .has_data = true, .changed = true}; }

  void evict(PageNo page, Duration time) {
    Page& state = pages_[page];
    const auto kind = state.changed ? Swap::Kind::out_changed : Swap::Kind::out_unchanged;
    if (state.has_data) log_.push_back({time, page, kind});
    state = {.has_data = state.has_data};
    --held_;
  }

  void free(PageNo page, Duration time) {
    if (pages_[page].has_data) log_.push_back({time, page, Swap::Kind::free});
    if (holds(page)) --held_;
    pages_[page] = {};
  }

 private:
  struct Page {
    bool resident = false;
    bool has_data = false;
    bool changed = false;
    bool awaits_use = false;  // It was prefetched.
  };

  std::vector<Page> pages_;
  uint32_t held_ = 0;
  SwapLog log_;
};

class ModelGuest {
 public:
  ModelGuest(const AccessSchedule& schedule, Policy& policy, Tracking tracking)
      : limit_(schedule.resident_limit),
        tracks_(limit_ < schedule.pages),
        tracking_(tracking),
        memory_(schedule.pages),
        mapped_(schedule.pages),
        touched_(schedule.pages),
        loading_(schedule.pages),
        resident_(policy.make_resident_set(schedule.pages)),
        prefetcher_(policy.make_prefetcher(schedule.pages,
                                           [this](PageNo page) { return !memory_.holds(page); })) {}

  void perform(const Access& access) {
    schedule_time_ = access.time;
    now_ = Time{access.time} + stalled_;
    for (; !loads_.empty() && loads_.front().done <= now_; loads_.pop_front()) {
      loading_[loads_.front().page] = false;
      if (!memory_.holds(loads_.front().page)) install(loads_.front().page, Need::prefetch);
    }
    if (access.op == Op::free) {
      if (memory_.holds(access.page)) resident_->erase(access.page);
      return memory_.free(access.page, schedule_time_);
    }
    if (!memory_.holds(access.page)) {
      fault(access);
    } else {
      if (!mapped_[access.page]) memory_.map_again(access.page, schedule_time_);
      mapped_[access.page] = touched_[access.page] = true;
    }
    memory_.use(access.page, schedule_time_);
    if (access.op == Op::write) memory_.store(access.page);
  }

  SwapLog take_log() { return memory_.take_log(); }

 private:
  struct Load {
    Time done;
    PageNo page;
  };

  void fault(const Access& access) {
    stalled_ += kFaultTime;
    std::vector<PageNo> wanted;
    install(access.page, access.op == Op::write ? Need::write : Need::read);
    prefetcher_->on_miss(access.page, PrefetchPrice::kLowest, wanted);
    for (const PageNo page : wanted) {
      if (memory_.holds(page) || loading_[page] || loads_.size() >= limit_ / 4) continue;
      if (wanted.size() <= tuning::kMaxPrefetchPagesWithFault) {
        install(page, Need::prefetch);
        continue;
      }
      loading_[page] = true;
      last_load_ = std::max(now_ + kPrefetchDelay, last_load_ + kPrefetchTimePerPage);
      loads_.push_back({last_load_, page});
    }
  }

  void install(PageNo page, Need need) {
    if (memory_.held() == limit_) evict();
    memory_.bring_in(page, need != Need::prefetch, schedule_time_);
    mapped_[page] = touched_[page] = true;
    resident_->insert(page, need);
    while (tracks_ && memory_.held() > limit_ / 2 && resident_->wants_scan()) scan();
  }

  void evict() {
    for (;; --spare_credit_) {
      const std::optional<PageNo> victim = resident_->evict();
      if (!victim || !memory_.holds(*victim)) broken("a full guest has a resident victim");
      if (touched_[*victim] && spare_credit_ > 0) {
        resident_->restore(*victim);
        continue;
      }
      spare_credit_ = std::min(spare_credit_ + tuning::kSparesPerEviction, tuning::kMaxSpareCredit);
      mapped_[*victim] = touched_[*victim] = false;
      return memory_.evict(*victim, schedule_time_);
    }
  }

  void scan() {
    const PageRange pages = resident_->next_scan();
    const auto first = touched_.begin() + pages.first;
    const BlockUse use = resident_->on_scanned(pages, {first, first + pages.count});
    std::fill_n(first, pages.count, false);
    if (tracking_ == Tracking::accessed_bits && use == BlockUse::in_use)
      return resident_->on_marked_idle(pages);
    std::fill_n(mapped_.begin() + pages.first, pages.count, false);
  }

  uint32_t limit_;
  bool tracks_;
  Tracking tracking_;
  Memory memory_;
  std::vector<bool> mapped_;
  std::vector<bool> touched_;
  std::vector<bool> loading_;
  std::unique_ptr<ResidentSet> resident_;
  std::unique_ptr<Prefetcher> prefetcher_;
  uint32_t spare_credit_ = tuning::kMaxSpareCredit;

  // The guest's clock includes stalls, which give prefetches time. The log's does not.
  Time now_;
  Duration schedule_time_{};
  Duration stalled_{};
  Time last_load_;
  std::deque<Load> loads_;
};

// For each access, the index of the next that needs the same contents.
std::vector<uint32_t> next_uses(const AccessSchedule& schedule) {
  constexpr uint32_t kNone = UINT32_MAX;
  std::vector<uint32_t> next(schedule.accesses.size());
  std::vector<uint32_t> upcoming(schedule.pages, kNone);
  for (uint32_t index = next.size(); index-- > 0;) {
    const Access& access = schedule.accesses[index];
    next[index] = std::exchange(upcoming[access.page], access.op == Op::free ? kNone : index);
  }
  return next;
}

}  // namespace

SwapLog page_guest(const AccessSchedule& schedule, Policy& policy, Tracking tracking) {
  ModelGuest guest(schedule, policy, tracking);
  for (const Access& access : schedule.accesses) guest.perform(access);
  return guest.take_log();
}

SwapLog page_guest_optimally(const AccessSchedule& schedule) {
  const std::vector<uint32_t> next = next_uses(schedule);
  Memory memory(schedule.pages);
  // An entry whose use has come sinks below all that are still to come.
  std::priority_queue<std::pair<uint32_t, PageNo>> by_next_use;
  std::vector<uint32_t> next_use(schedule.pages);
  for (size_t index = 0; index < next.size(); ++index) {
    const auto [time, page, op] = schedule.accesses[index];
    if (op == Op::free) {
      memory.free(page, time);
      continue;
    }
    while (!memory.holds(page) && memory.held() == schedule.resident_limit) {
      const auto [use, victim] = by_next_use.top();
      by_next_use.pop();
      if (memory.holds(victim) && use == next_use[victim]) memory.evict(victim, time);
    }
    if (!memory.holds(page)) memory.bring_in(page, true, time);
    if (op == Op::write) memory.store(page);
    next_use[page] = next[index];
    by_next_use.emplace(next[index], page);
  }
  return memory.take_log();
}

}  // namespace tierswap
