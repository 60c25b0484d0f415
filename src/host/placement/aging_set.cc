#include "host/placement/aging_set.h"

#include <algorithm>
#include <bit>

namespace tierswap {
namespace {

// One scan covers a block. The largest is one page table, and a small guest has smaller ones.
constexpr uint32_t kMaxBlockPages = 512;
constexpr uint32_t kMinBlocks = 32;
// Victims come from this share of the resident pages. A smaller share means a longer search.
constexpr uint32_t kResidentPerCandidate = 32;

}  // namespace

AgingSet::AgingSet(uint32_t pages, Options options)
    : options_(options),
      page_count_(pages),
      block_pages_(std::clamp(std::bit_floor(pages / kMinBlocks), 1U, kMaxBlockPages)),
      pages_(pages),
      resident_in_block_(divide_up(pages, block_pages_)) {}

void AgingSet::insert(PageNo page, Need need) {
  if (pages_[page].state != State::absent) return;
  pages_[page].state = need == Need::prefetch ? State::prefetched : State::missed;
  ++resident_;
  ++resident_in_block_[page / block_pages_];
  ++resident_by_rank_[kNewRank];
  // Scans that were not done in time are not made up for: in quick succession they show nothing.
  const auto max_credit = static_cast<float>(resident_ / 8 + block_pages_);
  scan_credit_ = std::min(scan_credit_ + options_.scans_per_arrival, max_credit);
}

void AgingSet::erase(PageNo page) {
  if (pages_[page].state != State::absent) remove(page);
  pages_[page].score = 0;
}

void AgingSet::remove(PageNo page) {
  --resident_;
  --resident_in_block_[page / block_pages_];
  --resident_by_rank_[pages_[page].rank()];
  pages_[page].state = State::absent;
}

std::optional<PageNo> AgingSet::evict() {
  if (resident_ == 0) return std::nullopt;
  const int highest = highest_rank_to_evict();
  for (PageNo page = eviction_hand_;; ++page) {
    if (page >= page_count_) page = 0;
    if (page % block_pages_ == 0) page = next_occupied(page / block_pages_) * block_pages_;
    if (pages_[page].state == State::absent || pages_[page].rank() > highest) continue;
    remove(page);
    eviction_hand_ = page + 1;
    return page;
  }
}

// At least a share of the resident pages is at or below it, which bounds the average search.
int AgingSet::highest_rank_to_evict() const {
  const uint32_t wanted = resident_ / kResidentPerCandidate + 1;
  int rank = 0;
  for (uint32_t found = resident_by_rank_[0]; found < wanted;) found += resident_by_rank_[++rank];
  return rank;
}

// There must be a resident page.
uint32_t AgingSet::next_occupied(uint32_t block) const {
  block %= resident_in_block_.size();
  while (resident_in_block_[block] == 0) block = (block + 1) % resident_in_block_.size();
  return block;
}

PageRange AgingSet::next_scan() {
  const uint32_t block = next_occupied(scan_block_);
  scan_block_ = block + 1;
  // A block that is nearly empty still takes time to scan.
  scan_credit_ -=
      static_cast<float>(std::max<uint32_t>(resident_in_block_[block], block_pages_ / 4));
  const PageNo first = block * block_pages_;
  return {first, std::min(block_pages_, page_count_ - first)};
}

void AgingSet::on_scanned(PageRange pages, const std::vector<bool>& touched) {
  const float one_use = kMaxScore * (1 - options_.decay);
  for (uint32_t i = 0; i < pages.count; ++i) {
    Page& page = pages_[pages.first + i];
    if (page.state == State::absent && page.score == 0) continue;
    float uses =
        page.state == State::missed || (page.state == State::scanned && touched[i]) ? 1 : 0;
    if (page.state == State::prefetched) uses = options_.prefetch_weight;
    const int rank_before = page.rank();
    page.score =
        static_cast<uint8_t>(static_cast<float>(page.score) * options_.decay + uses * one_use);
    if (page.state == State::absent) continue;
    page.state = State::scanned;
    --resident_by_rank_[rank_before];
    ++resident_by_rank_[page.rank()];
  }
}

}  // namespace tierswap
