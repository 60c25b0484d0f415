// Reads which pages a segment holds, and where in it.
#pragma once

#include "host/index/vm_state.h"
#include "host/pool_client/pool_reader.h"

namespace tierswap {

struct SlotOwner {
  PageRef ref;
  PageEntry entry;  // What the page table would say, if the page were still here.
};

struct Summary {
  std::vector<SlotOwner> owners;        // Of every slot that is in use, or was.
  Serial generation;                    // Of the copy that was read.
  std::vector<uint32_t> damaged_slots;  // Neither intact, nor the zeros of an unfinished refill.
  Bytes bytes;                          // As they were read.
};

// Only the owner can make a slot, but a node can show one that a refill has since replaced. A
// caller that does not check the slots against the page tables must therefore ask for the summary
// that was signed, or check them against a catalog's tag. No copy with any damage in its summary
// has the signed one.
enum class SummaryProof : uint8_t { each_slot, signature };

// It accepts only a copy that has every refill that the index knows of, since an earlier one has
// other pages in some slots. A caller that wants another says so with `is_wanted`. The slots that
// are set in `needed` must be intact. A slot counts as damaged if its record lies outside the
// segment, or if `may_exist` denies its page. Without that, a page may lie beyond its VM.
Task<Result<Summary>> read_summary(PoolReader& reader, SegmentHandle handle, const Segment& segment,
                                   Bytes needed, Time deadline,
                                   std::function<bool(const Summary&)> is_wanted = {},
                                   std::function<bool(PageRef)> may_exist = {},
                                   SummaryProof proof = SummaryProof::each_slot);

}  // namespace tierswap
