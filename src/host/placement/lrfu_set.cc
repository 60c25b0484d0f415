#include "host/placement/lrfu_set.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace tierswap {
namespace {

// One scan covers a block. The largest is one page table, and a small guest has smaller ones.
constexpr uint32_t kMaxBlockPages = 512;
constexpr uint32_t kMinBlocks = 32;
// Victims come from this share of the resident pages. A smaller share means a longer search.
constexpr uint32_t kResidentPerCandidate = 32;
constexpr uint32_t kTicksPerTurnover = 64;
// A prefetched page is cheap to fetch again, so it is ranked as if it had been used this long ago.
constexpr float kPrefetchAgeTurnovers = 0.5;
// But if it was last used this recently, the prefetch counts as a use. Otherwise an array that
// would fit, and is read in order, could be evicted and prefetched without end.
constexpr float kRefaultTurnovers = 2;
// Resident pages that are scanned for each that comes in. Each may cost a minor fault, which only a
// saved miss repays. At less than one, pages could not all be scanned before they must leave.
constexpr float kScansPerMiss = 2;
constexpr float kScansPerPrefetch = 1;
// The clock starts so late that a key of zero stands for no use at all.
constexpr uint32_t kFirstTick = 1 << 16;

uint32_t ticks(float turnovers) { return std::lround(turnovers * kTicksPerTurnover); }

}  // namespace

LrfuSet::LrfuSet(uint32_t pages, float half_life)
    : page_count_(pages),
      block_pages_(std::clamp(std::bit_floor(pages / kMinBlocks), 1U, kMaxBlockPages)),
      half_life_ticks_(half_life * kTicksPerTurnover),
      pages_(pages),
      blocks_(divide_up(pages, block_pages_)),
      now_(kFirstTick) {}

void LrfuSet::insert(PageNo page, Need need) {
  if (pages_[page].state != State::absent) return;
  advance_clock();
  pages_[page] = {key_on_arrival(pages_[page].key, need), State::arrived};
  ++resident_;
  ++blocks_[page / block_pages_].resident;
  ++resident_by_key_[pages_[page].rank()];
  // Scans that were not done in time are not made up for: in quick succession they show nothing.
  const uint32_t max_credit = resident_ / 8 + block_pages_;
  const float earned = need == Need::prefetch ? kScansPerPrefetch : kScansPerMiss;
  scan_credit_ = std::min(scan_credit_ + earned, static_cast<float>(max_credit));
}

uint32_t LrfuSet::key_on_arrival(uint32_t key, Need need) const {
  if (need != Need::prefetch || key >= now_ - ticks(kRefaultTurnovers)) return with_use(key);
  return now_ - ticks(kPrefetchAgeTurnovers);
}

void LrfuSet::advance_clock() {
  if (++arrivals_in_tick_ < resident_ / kTicksPerTurnover) return;
  arrivals_in_tick_ = 0;
  if (++now_ < (1U << kKeyBits) - kFirstTick) return;
  // The keys have run out. That takes 16 million turnovers, so only a small guest ever gets here.
  now_ = kFirstTick;
  for (PageNo page = 0; page < page_count_; ++page) {
    pages_[page] = {0, pages_[page].state == State::absent ? State::absent : State::scanned};
  }
  for (Block& block : blocks_) block.lowest_rank = 0;
  resident_by_key_.clear();
  if (resident_ > 0) resident_by_key_[0] = resident_;
}

uint32_t LrfuSet::with_use(uint32_t key) const {
  const auto [earlier, later] = std::minmax(key, now_);
  const float weight_of_earlier =
      std::exp2(-static_cast<float>(later - earlier) / half_life_ticks_);
  return later + std::lround(half_life_ticks_ * std::log2(1 + weight_of_earlier));
}

void LrfuSet::erase(PageNo page) {
  if (pages_[page].state != State::absent) remove(page);
  pages_[page].key = 0;
}

void LrfuSet::uncount(uint32_t key) {
  const auto count = resident_by_key_.find(key);
  if (--count->second == 0) resident_by_key_.erase(count);
}

void LrfuSet::remove(PageNo page) {
  --resident_;
  --blocks_[page / block_pages_].resident;
  uncount(pages_[page].rank());
  pages_[page].state = State::absent;
}

std::optional<PageNo> LrfuSet::evict() {
  if (resident_ == 0) return std::nullopt;
  const uint32_t highest = highest_key_to_evict();
  for (PageNo page = eviction_hand_;; ++page) {
    if (page == page_count_ || page % block_pages_ == 0) {
      if (page > 0) update_lowest_rank((page - 1) / block_pages_);
      page = next_block(divide_up(page, block_pages_), highest) * block_pages_;
    }
    if (pages_[page].state == State::absent || pages_[page].rank() > highest) continue;
    remove(page);
    eviction_hand_ = page + 1;
    return page;
  }
}

// At least a share of the resident pages is at or below it, which bounds the average search.
uint32_t LrfuSet::highest_key_to_evict() const {
  auto count = resident_by_key_.begin();
  for (uint32_t found = count->second; found <= resident_ / kResidentPerCandidate;) {
    found += (++count)->second;
  }
  return count->first;
}

// The next that may have a resident page of at most that rank. There must be such a page. A large
// guest's hot memory is thus passed over by the block, and not page by page.
uint32_t LrfuSet::next_block(uint32_t first, uint32_t highest_rank) const {
  for (uint32_t block = first;; ++block) {
    if (block == blocks_.size()) block = 0;
    if (blocks_[block].resident > 0 && blocks_[block].lowest_rank <= highest_rank) return block;
  }
}

void LrfuSet::update_lowest_rank(uint32_t block) {
  uint32_t lowest = UINT32_MAX;
  const PageNo first = block * block_pages_;
  for (PageNo page = first; page < std::min(first + block_pages_, page_count_); ++page) {
    lowest = std::min(lowest, pages_[page].rank());
  }
  blocks_[block].lowest_rank = lowest;
}

PageRange LrfuSet::next_scan() {
  const uint32_t block = next_block(scan_block_, UINT32_MAX);
  scan_block_ = block + 1;
  // A block that is nearly empty still takes time to scan.
  scan_credit_ -= static_cast<float>(std::max<uint32_t>(blocks_[block].resident, block_pages_ / 4));
  const PageNo first = block * block_pages_;
  return {first, std::min(block_pages_, page_count_ - first)};
}

void LrfuSet::on_scanned(PageRange pages, const std::vector<bool>& touched) {
  for (uint32_t i = 0; i < pages.count; ++i) {
    Page& page = pages_[pages.first + i];
    if (page.state == State::absent) continue;
    if (page.state == State::scanned && !touched[i]) continue;
    uncount(page.rank());
    if (page.state == State::scanned) page.key = with_use(page.key);
    ++resident_by_key_[page.key];
    page.state = State::scanned;
  }
  update_lowest_rank(pages.first / block_pages_);
}

}  // namespace tierswap
