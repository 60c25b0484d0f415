#include "pool/store/read_back.h"

#include "journal/superblock.h"
#include "pool/store/tuning.h"

namespace tierswap {

// A lie that is too short to fail the disk has spoilt copies all the same, also just after the last
// probe that saw it. It may have gone on for as long as no sample has read right since.
Task<bool> ReadBack::finds_lie() {
  const std::vector<SegmentKey> fresh = store_.take_new();
  const auto loses_copies = [this] {
    return wrong_blocks_.size() >= tuning::kWrongNewCopiesOfALyingDisk;
  };
  const bool is_stale =
      failed_with(co_await check_still_there(nvm_, {}, journal_.counter().commits), Code::lost);
  bool is_in_doubt = is_stale || !wrong_blocks_.empty();
  if (is_stale) {
    std::ignore = journal_.durable();  // A failed node has no other commit to show its recovery.
  } else if (loses_copies()) {
    co_await review_wrong_blocks();
  } else if (!fresh.empty()) {
    is_in_doubt |= co_await sample_is_wrong(fresh.back());
  }
  if (std::exchange(was_in_doubt_, is_in_doubt) || is_in_doubt)
    std::ranges::for_each(fresh, suspect_);
  co_return is_stale || loses_copies();
}

void ReadBack::suspect_all() const {
  for (auto key = store_.first_after({}); key; key = store_.first_after(key)) suspect_(*key);
}

// A failed node gets no new copies. It recovers if the scrub can mend one of those blocks before
// their copies have been replaced, and otherwise by a restart.
Task<> ReadBack::review_wrong_blocks() {
  for (const auto& [key, block] : std::map(wrong_blocks_)) {
    if (co_await read(key, block) == Copy::right) wrong_blocks_.clear();
  }
}

Task<bool> ReadBack::sample_is_wrong(SegmentKey newest) {
  const uint64_t block = ++samples_;
  const Copy found = co_await read(newest, block);
  if (found == Copy::right) wrong_blocks_.clear();
  if (found == Copy::wrong) wrong_blocks_[newest] = block;
  co_return found == Copy::wrong;
}

// `block` wraps around. A copy that came with holes has blocks that no disk could return right.
Task<ReadBack::Copy> ReadBack::read(SegmentKey key, uint64_t block) {
  const StoredSegment* found = store_.find(key);
  if (!found || found->had_holes) co_return Copy::changed;
  const StoredSegment segment = *found;
  block %= segment.blocks.size();
  const Result<Bytes> bytes =
      co_await store_.read(key, store_.range_of(segment, block), SegmentStore::Cache::bypassed);
  if (bytes && SegmentStore::is_right(segment, block, *bytes)) co_return Copy::right;
  const bool is_as_it_was =
      store_.is_at_rest(key, segment.generation) && store_.find(key)->is_in_same_place(segment);
  co_return is_as_it_was ? Copy::wrong : Copy::changed;
}

}  // namespace tierswap
