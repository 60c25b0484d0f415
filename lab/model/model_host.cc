#include "model/model_host.h"

#include <cmath>
#include <random>
#include <ranges>

namespace tierswap {
namespace {

constexpr double kLiveShareOfNvm = 0.75;  // The rest is the journal, headroom and garbage.
constexpr int kSampleSize = 16;
constexpr uint32_t kNowhere = UINT32_MAX;

struct Page {
  uint32_t guest = 0;
  uint32_t bytes = 0;
  Heat heat;
  bool in_pool = false;
  bool resident_in_guest = false;
  Duration next_demand{};
  std::array<uint32_t, 2> positions{kNowhere, kNowhere};  // In DRAM and on local NVM.
};

class NearTier {
 public:
  NearTier(Tier tier, uint64_t bytes) : tier_(std::to_underlying(tier)), room_(bytes) {}

  bool holds(const Page& page) const { return page.positions[tier_] != kNowhere; }
  bool overflows() const { return room_ < 0; }

  void add(Page& page) {
    if (holds(page)) return;
    page.positions[tier_] = pages_.size();
    pages_.push_back(&page);
    room_ -= page.bytes;
  }

  void remove(Page& page) {
    if (!holds(page)) return;
    const uint32_t position = page.positions[tier_];
    pages_[position] = pages_.back();
    pages_[position]->positions[tier_] = position;
    pages_.pop_back();
    page.positions[tier_] = kNowhere;
    room_ += page.bytes;
  }

  Page& remove_coldest(auto warmth) {
    std::array<Page*, kSampleSize> sample{pages_.back()};  // The newcomer competes too.
    for (Page*& page : std::span(sample).subspan(1)) page = pages_[random_() % pages_.size()];
    Page& coldest = **std::ranges::min_element(sample, {}, warmth);
    remove(coldest);
    return coldest;
  }

 private:
  size_t tier_;
  int64_t room_;
  std::vector<Page*> pages_;
  std::minstd_rand random_;
};

class ModelHost {
 public:
  ModelHost(std::span<const PagedGuest> guests, HostSizes sizes, Policy* policy)
      : dram_(Tier::dram, sizes.dram_bytes),
        local_(Tier::local,
               static_cast<uint64_t>(kLiveShareOfNvm * static_cast<double>(sizes.nvm_bytes))),
        scores_(guests.size()) {
    for (uint32_t index = 0; const PagedGuest& guest : guests) {
      if (policy != nullptr) rankings_.push_back(policy->make_ranking());
      auto& pages = pages_.emplace_back();
      for (PageNo page = 0; page < guest.pages; ++page) {
        pages.push_back({index, guest.packed_bytes[page % guest.packed_bytes.size()]});
      }
      ++index;
    }
  }

  std::vector<Score>& scores() { return scores_; }

  void perform(uint32_t guest, const Swap& swap, Duration next_demand) {
    using enum Swap::Kind;
    now_ = Time{swap.time};
    Page& page = pages_[guest][swap.page];
    page.next_demand = next_demand;
    switch (swap.kind) {
      case minor:
        ++scores_[guest].minor_faults;
        break;
      case first_touch:
        ++scores_[guest].first_touches;
        break;
      case demand:
        swap_in(page, Need::read);
        break;
      case prefetch:
        swap_in(page, Need::prefetch);
        break;
      case prefetch_used:
        ++scores_[guest].prefetches_used;
        break;
      case out_changed:
        drop_copy(page);
        swap_out(page, Change::dirty);
        break;
      case out_unchanged:
        swap_out(page, Change::clean);
        break;
      case free:
        drop_copy(page);
        if (Ranking* ranking = ranking_of(page)) ranking->on_free(page.heat, now_);
    }
  }

 private:
  Ranking* ranking_of(const Page& page) {
    return rankings_.empty() ? nullptr : rankings_[page.guest].get();
  }

  float warmth(const Page& page) {
    if (page.resident_in_guest) return -INFINITY;
    if (Ranking* ranking = ranking_of(page)) return ranking->warmth(page.heat, page.bytes, now_);
    return static_cast<float>(-seconds(page.next_demand));
  }

  void swap_in(Page& page, Need need) {
    const Tier stored = page.in_pool ? Tier::pool : Tier::local;
    const Tier from = dram_.holds(page) ? Tier::dram : stored;
    Score& score = scores_[page.guest];
    ++(need == Need::prefetch ? score.prefetched : score.demanded[std::to_underlying(from)]);
    page.resident_in_guest = true;
    dram_.remove(page);
    if (Ranking* ranking = ranking_of(page)) {
      ranking->on_swap_in(page.heat, need, now_);
      if (!ranking->keeps_copy(page.heat, need, stored)) drop_copy(page);
    }
  }

  void swap_out(Page& page, Change change) {
    page.resident_in_guest = false;
    Ranking* ranking = ranking_of(page);
    if (ranking != nullptr) ranking->on_swap_out(page.heat, change, now_);
    if (page.in_pool && (ranking == nullptr || ranking->promotes(page.heat, now_))) drop_copy(page);
    if (!page.in_pool && !local_.holds(page)) {
      local_.add(page);
      scores_[page.guest].written_bytes += page.bytes;
    }
    dram_.add(page);
    const auto by_warmth = [this](const Page* other) { return warmth(*other); };
    while (dram_.overflows()) dram_.remove_coldest(by_warmth);
    while (local_.overflows()) {
      Page& coldest = local_.remove_coldest(by_warmth);
      coldest.in_pool = !coldest.resident_in_guest;
      if (coldest.in_pool) scores_[coldest.guest].written_bytes += 2ULL * coldest.bytes;
    }
  }

  void drop_copy(Page& page) {
    dram_.remove(page);
    local_.remove(page);
    page.in_pool = false;
  }

  NearTier dram_;
  NearTier local_;
  std::vector<std::vector<Page>> pages_;
  std::vector<std::unique_ptr<Ranking>> rankings_;
  std::vector<Score> scores_;
  Time now_;
};

struct Step {
  uint32_t guest;
  Swap swap;
  Duration next_demand;
  size_t steps_after;  // Orders those of one instant.
};

std::vector<Step> interleave(std::span<const PagedGuest> guests) {
  std::vector<Step> steps;
  for (uint32_t index = 0; index < guests.size(); ++index) {
    std::vector<Duration> next_demand(guests[index].pages, Duration::max());
    for (const Swap& swap : guests[index].log | std::views::reverse) {
      Duration& next = next_demand[swap.page];
      steps.push_back({index, swap, next, steps.size()});
      next = swap.kind == Swap::Kind::demand ? swap.time : Duration::max();
    }
  }
  std::ranges::sort(steps, {},
                    [](const Step& step) { return std::pair(step.swap.time, ~step.steps_after); });
  return steps;
}

}  // namespace

Score& Score::operator+=(const Score& other) {
  minor_faults += other.minor_faults;
  first_touches += other.first_touches;
  for (size_t tier = 0; tier < demanded.size(); ++tier) demanded[tier] += other.demanded[tier];
  prefetched += other.prefetched;
  prefetches_used += other.prefetches_used;
  written_bytes += other.written_bytes;
  return *this;
}

std::vector<Score> run_host(std::span<const PagedGuest> guests, HostSizes sizes, Policy* policy,
                            Duration warmup) {
  ModelHost host(guests, sizes, policy);
  const std::vector<Step> steps = interleave(guests);
  auto step = steps.begin();
  for (const Duration until : {warmup, Duration::max()}) {
    std::ranges::fill(host.scores(), Score{});
    for (; step != steps.end() && step->swap.time < until; ++step) {
      host.perform(step->guest, step->swap, step->next_demand);
    }
  }
  return host.scores();
}

}  // namespace tierswap
