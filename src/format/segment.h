// A pool segment: records, and then a summary with a slot for each, which says whose it is and
// where it lies. A host that has lost its disk reads only the summary.
//
// A new segment has its records end to end. A refill later puts other records into the slots and
// the bytes of those that have died. So each slot has its own checksum, and stays right whatever
// happens to the others.
#pragma once

#include <vector>

#include "format/record.h"

namespace tierswap {

struct SlotSummary {
  VmId vm;
  Version version;
  PageNo page;
  uint32_t offset;
  uint32_t record_bytes;
  uint32_t checksum;  // Of the above, the segment's name and the slot's number.
};

constexpr uint32_t summary_bytes(uint32_t slots) { return slots * sizeof(SlotSummary); }

// Both need intact records, since the summary is made from their headers.
Bytes encode_segment(Serial name, const std::vector<ByteView>& records);
Bytes encode_slot(Serial name, uint32_t slot, uint32_t offset, ByteView record);

// Empty if the slot is unused or damaged.
std::optional<SlotSummary> decode_slot(Serial name, ByteView summary, uint32_t slot);

}  // namespace tierswap
