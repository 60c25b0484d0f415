#include "host/placement/naive_policy.h"

#include <deque>

namespace tierswap {
namespace {

// Heat is the time of the last use, in milliseconds. It wraps after 49 days.
class RecencyRanking final : public Ranking {
 public:
  void on_swap_out(Heat& heat, Time now) override { heat.bits = stamp(now); }
  void on_swap_in(Heat& heat, Need, Time now) override { heat.bits = stamp(now); }
  void on_free(Heat& heat, Time) override { heat = {}; }

  float warmth(Heat heat, uint32_t, Time now) override {
    const uint32_t age = stamp(now) - heat.bits;
    return heat.bits == 0 ? 0 : 1 / (1 + static_cast<float>(age));
  }

  bool keeps_copy(Heat, Need, Tier) const override { return false; }
  bool caches_read(Heat) const override { return false; }
  bool promotes(Heat, Time) const override { return false; }

 private:
  static uint32_t stamp(Time now) {
    return std::max(static_cast<uint32_t>(now.time_since_epoch() / 1ms), 1U);
  }
};

// A queue in which a page that has been touched goes round again.
class SecondChance final : public ResidentSet {
 public:
  SecondChance(uint32_t pages, AccessBits* accessed)
      : queued_(pages), resident_(pages), accessed_(accessed) {}

  void insert(PageNo page, Need, Time) override {
    resident_[page] = true;
    if (!queued_[page]) push(page);
  }

  void erase(PageNo page) override { resident_[page] = false; }

  std::optional<PageNo> evict(Time) override {
    // A guest can set bits as fast as they are taken, so one lap is all that it gets.
    size_t chances = accessed_ != nullptr ? queue_.size() : 0;
    while (!queue_.empty()) {
      const PageNo page = pop();
      if (!resident_[page]) continue;
      if (chances == 0 || !accessed_->take(page)) {
        resident_[page] = false;
        return page;
      }
      --chances;
      push(page);
    }
    return std::nullopt;
  }

  Presence presence(PageNo page) override {
    return resident_[page] ? Presence::used : Presence::absent;
  }

 private:
  void push(PageNo page) {
    queue_.push_back(page);
    queued_[page] = true;
  }

  PageNo pop() {
    const PageNo page = queue_.front();
    queue_.pop_front();
    queued_[page] = false;
    return page;
  }

  std::deque<PageNo> queue_;  // Each page at most once. Erased ones stay until they come up.
  std::vector<bool> queued_;
  std::vector<bool> resident_;
  AccessBits* accessed_;
};

class NoPrefetcher final : public Prefetcher {
 public:
  void on_miss(PageNo, Time, std::vector<PageNo>&) override {}
  void on_tick(Time, std::vector<PageNo>&) override {}
  Time next_tick() const override { return kNever; }
};

class NaivePolicy final : public Policy {
 public:
  std::unique_ptr<Ranking> make_ranking() override { return std::make_unique<RecencyRanking>(); }

  std::unique_ptr<ResidentSet> make_resident_set(uint32_t pages, AccessBits* accessed) override {
    return std::make_unique<SecondChance>(pages, accessed);
  }

  std::unique_ptr<Prefetcher> make_prefetcher(uint32_t, ResidentSet*) override {
    return std::make_unique<NoPrefetcher>();
  }
};

}  // namespace

std::unique_ptr<Policy> make_naive_policy() { return std::make_unique<NaivePolicy>(); }

}  // namespace tierswap
