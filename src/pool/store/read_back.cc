#include "pool/store/read_back.h"

#include "journal/superblock.h"
#include "pool/store/tuning.h"

namespace tierswap {

Task<bool> ReadBack::finds_lie() {
  if (failed_with(co_await check_still_there(nvm_, {}, journal_.counter().commits), Code::lost)) {
    std::ignore = journal_.durable();  // A failed node has no other commit to show its recovery.
    co_return true;
  }
  co_return co_await loses_new_copies();
}

void ReadBack::suspect_all() const {
  for (auto key = store_.first_after({}); key; key = store_.first_after(key)) suspect_(*key);
}

// A failed node gets no new copies. It recovers if the scrub can mend one of those blocks before
// their copies have been replaced, and otherwise by a restart.
Task<bool> ReadBack::loses_new_copies() {
  if (wrong_blocks_.size() >= tuning::kWrongNewCopiesOfALyingDisk) {
    for (const auto& [key, block] : std::map(wrong_blocks_)) {
      if (co_await read(key, block) == Copy::right) wrong_blocks_.clear();
    }
  } else if (const std::optional<SegmentKey> key = store_.take_newest()) {
    const uint64_t block = ++samples_;
    const Copy found = co_await read(*key, block);
    if (found == Copy::right) wrong_blocks_.clear();
    if (found == Copy::wrong) {
      wrong_blocks_[*key] = block;
      suspect_(*key);
    }
  }
  co_return wrong_blocks_.size() >= tuning::kWrongNewCopiesOfALyingDisk;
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
