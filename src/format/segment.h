// A pool segment: records end to end, then a summary with a slot for each. A host that has lost its
// disk reads only the summary.
#pragma once

#include <vector>

#include "format/record.h"

namespace tierswap {

struct SlotSummary {
  VmId vm;
  Version version;
  PageNo page;
  uint32_t record_bytes;
};

constexpr uint32_t summary_bytes(uint32_t slots) {
  return slots * sizeof(SlotSummary) + sizeof(uint64_t);
}

// The records must be intact, since the summary is made from their headers.
Bytes encode_segment(Serial name, const std::vector<ByteView>& records);

std::optional<std::vector<SlotSummary>> decode_summary(Serial name, ByteView summary);

}  // namespace tierswap
