// Writes an owner's new records into the gaps of a segment, in place.
//
// A power loss may tear such a write, and its blocks would then pass for damaged. So a refill takes
// two commits, and each gives the segment a new generation. The first *masks* the gaps: from then
// on they read as zeros, whatever the disk holds. The second writes the records, and lifts the
// mask. A torn second commit leaves the segment masked, with every live record and checksum right.
//
// A copy with holes is refilled around them. They keep their bytes, checksums and variants.
#pragma once

#include "format/digest.h"
#include "pool/store/segment_store.h"

namespace tierswap {

// What a refill makes of a segment.
struct RefillPlan {
  StoredSegment base;      // With the refill's ranges added to its mask.
  std::set<size_t> holes;  // By block.
  Bytes image;
  std::vector<StoredSegment::Block> masked_blocks;
  std::vector<StoredSegment::Block> refilled_blocks;
};

// `copy` is the whole segment, verified, and of the generation that the request names as its base.
// Fails unless the refill gives the signed summary, with every record outside the holes in place.
// Any thread may call this.
Result<RefillPlan> plan_refill(StoredSegment base, uint64_t block_bytes, pb::PutSegment copy,
                               const pb::RefillSegment& request, const Digest& signed_summary);

class SegmentRefill {
 public:
  // The request must outlive the result. Nothing has changed if this fails.
  static Result<std::unique_ptr<SegmentRefill>> begin(Journal& journal, SegmentStore& store,
                                                      SegmentKey key,
                                                      const pb::RefillSegment& request,
                                                      RefillPlan plan);
  SegmentRefill(const SegmentRefill&) = delete;
  ~SegmentRefill() { store_.set_changing(key_, false); }

  // Returns once the new generation is durable. It fails only if the segment is dropped meanwhile.
  Task<Result<>> finish();

 private:
  SegmentRefill(Journal& journal, SegmentStore& store, SegmentKey key,
                const pb::RefillSegment& request, RefillPlan plan);

  void commit_generation(Serial generation, const std::vector<StoredSegment::Block>& blocks);
  void surround(uint64_t disk_offset, uint64_t segment_offset);
  void write_masked_sectors();

  Journal& journal_;
  SegmentStore& store_;
  SegmentKey key_;
  const pb::RefillSegment& request_;
  const RefillPlan plan_;
  StoredSegment segment_;
};

}  // namespace tierswap
