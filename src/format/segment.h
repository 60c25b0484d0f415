// A pool segment: records, and then a summary with a slot for each, which says whose it is and
// where it lies. A host that has lost its disk reads only the summary.
//
// A new segment has its records end to end. A refill later puts other records into the slots and
// the bytes of those that have died, and makes zeros of the other dead slots. So each slot has its
// own checks, and stays right whatever happens to the others.
//
// Only the owner can make a slot. A pool node can tell whether a record is the one in its slot.
#pragma once

#include <vector>

#include "format/digest.h"
#include "format/record.h"

namespace tierswap {

// Each of the three checks also covers the segment's name and the slot's number.
struct SlotSummary {
  VmId vm;
  Version version;
  uint64_t record_digest;  // The start of a SHA-256.
  PageNo page;
  uint32_t offset;
  uint32_t tag;  // Of all but the checksum, under the owner's key. It takes a read to try a guess.
  uint16_t record_bytes;
  uint16_t checksum;  // Of the above, for those who lack the key.
};

constexpr uint32_t summary_bytes(uint32_t slots) { return slots * sizeof(SlotSummary); }

// Both need intact records, since the summary is made from their headers.
Bytes encode_segment(const SlotKey& key, Serial name, const std::vector<ByteView>& records);
Bytes encode_slot(const SlotKey& key, Serial name, uint32_t slot, uint32_t offset, ByteView record);

// Empty if the slot is unused, damaged or forged.
std::optional<SlotSummary> decode_slot(const SlotKey& key, Serial name, ByteView summary,
                                       uint32_t slot);
bool is_unused_slot(ByteView summary, uint32_t slot);

// What an owner signs of a summary that lies at this offset. All zeros for an empty one.
Digest digest_of_summary(uint32_t offset, ByteView summary);

// What a pool node can tell about a segment. The bytes may be anything, and must outlive the view.
class SegmentView {
 public:
  SegmentView(Serial name, ByteView bytes, uint32_t slots);

  uint32_t slots() const { return summary_.size() / sizeof(SlotSummary); }
  Digest summary_digest() const { return digest_of_summary(records_.size(), summary_); }
  // Empty if it is unused or damaged.
  std::optional<SlotSummary> slot(uint32_t number) const;
  bool has_record(uint32_t number, const SlotSummary& slot) const;
  // Whether each slot is unused, or is intact and has its record.
  bool has_all_records() const;
  bool has_records(ByteView needed) const;  // The same, for the slots in this bitmap.

 private:
  Serial name_;
  ByteView records_;
  ByteView summary_;
};

}  // namespace tierswap
