// Rivals of LearningSet, for the evaluator.
#pragma once

#include <deque>
#include <random>

#include "placement/policy.h"

namespace tierswap {

// Tracks presence, and leaves the choice of victim to a subclass.
class RivalSet : public ResidentSet {
 public:
  RivalSet(uint32_t pages, AccessBits* accessed)
      : presence_(pages), touched_(pages), accessed_(accessed) {}

  void erase(PageNo page) override { presence_[page] = Presence::absent; }
  bool sees_use() const override { return accessed_ != nullptr; }
  float price() const override { return 1.F / static_cast<float>(presence_.size()); }
  Presence presence(PageNo page) override {
    if (presence_[page] == Presence::unused && take(page)) touched_[page] = true;
    return presence_[page];
  }

 protected:
  void arrive(PageNo page, Need need) {
    if (accessed_ != nullptr) accessed_->take(page);
    touched_[page] = false;
    presence_[page] = need == Need::prefetch ? Presence::unused : Presence::used;
  }
  // The first touch of a prefetched page is its arrival, not a reuse.
  bool reused(PageNo page) {
    return presence_[page] == Presence::used ? take(page) : take(page) && false;
  }
  bool take(PageNo page) {
    if (accessed_ == nullptr || !accessed_->take(page)) return false;
    presence_[page] = Presence::used;
    return true;
  }

  std::vector<Presence> presence_;
  std::vector<bool> touched_;
  AccessBits* accessed_;
};

// A small queue for newcomers, a main one with up to three chances, and a memory of recent victims.
// With no small queue it is a clock that counts.
class QueuesSet final : public RivalSet {
 public:
  QueuesSet(uint32_t pages, uint32_t limit, uint32_t small, AccessBits* accessed)
      : RivalSet(pages, accessed),
        limit_(limit),
        small_size_(small),
        chances_(pages),
        queued_(pages),
        left_at_(pages) {}

  void insert(PageNo page, Need need, Time) override {
    arrive(page, need);
    if (queued_[page]) return;
    queued_[page] = true;
    const bool recent = left_at_[page] != 0 && evictions_ - left_at_[page] < limit_;
    (recent || small_size_ == 0 ? main_ : small_).push_back(page);
  }

  std::optional<PageNo> evict(Time) override {
    while (!small_.empty() || !main_.empty()) {
      auto& queue = small_.size() > small_size_ || main_.empty() ? small_ : main_;
      const PageNo page = queue.front();
      queue.pop_front();
      if (presence_[page] != Presence::absent) {
        chances_[page] = reused(page) ? std::min(chances_[page] + 1, 3) : chances_[page] - 1;
        if (chances_[page] >= 0) {
          main_.push_back(page);
          continue;
        }
      }
      chances_[page] = 0;
      queued_[page] = false;
      if (presence_[page] == Presence::absent) continue;
      if (&queue == &small_) left_at_[page] = ++evictions_;
      erase(page);
      return page;
    }
    return std::nullopt;
  }

 private:
  uint32_t limit_;
  uint32_t small_size_;
  uint64_t evictions_ = 0;
  std::vector<int> chances_;
  std::vector<bool> queued_;
  std::vector<uint64_t> left_at_;
  std::deque<PageNo> small_;
  std::deque<PageNo> main_;
};

// A decayed count of uses for every page, and the lowest of a random sample goes.
class FrequencySet final : public RivalSet {
 public:
  FrequencySet(uint32_t pages, AccessBits* accessed)
      : RivalSet(pages, accessed), counts_(pages), fresh_(pages) {}

  void insert(PageNo page, Need need, Time) override {
    arrive(page, need);
    counts_[page] += 1;
    fresh_[page] = 2;
    for (int step = 0; step < 64; ++step) {
      hand_ = (hand_ + 1) % counts_.size();
      counts_[hand_] *= 0.98F;
      if (fresh_[hand_] > 0) --fresh_[hand_];
      if (presence_[hand_] != Presence::absent && reused(hand_)) counts_[hand_] += 1;
    }
  }

  std::optional<PageNo> evict(Time) override {
    std::optional<PageNo> victim;
    for (size_t drawn = 0; drawn < 64 || (!victim && drawn < 8 * counts_.size()); ++drawn) {
      const PageNo page = random_() % counts_.size();
      if (presence_[page] == Presence::absent || (fresh_[page] > 0 && drawn < 64)) continue;
      if (!victim || counts_[page] < counts_[*victim]) victim = page;
    }
    if (victim) erase(*victim);
    return victim;
  }

 private:
  std::vector<float> counts_;
  std::vector<uint8_t> fresh_;
  PageNo hand_ = 0;
  std::minstd_rand random_;
};

}  // namespace tierswap
