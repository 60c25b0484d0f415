#include "host/pool_client/summary.h"

#include "format/segment.h"

namespace tierswap {

Task<Result<std::vector<SlotOwner>>> read_summary(PoolReader& reader, SegmentHandle handle,
                                                  const Segment& segment, Time deadline) {
  std::vector<SlotOwner> owners;
  const auto accept = [&owners, handle, name = segment.name](ByteView bytes) {
    const auto slots = decode_summary(name, bytes);
    if (!slots) return false;
    uint32_t offset = 0;
    for (const SlotSummary& slot : *slots) {
      const PageLocation place =
          PageLocation::pool(handle, owners.size(), offset, slot.record_bytes);
      owners.push_back({{slot.vm, slot.page}, {slot.version, place}});
      offset += slot.record_bytes;
    }
    return true;
  };
  const uint32_t length = summary_bytes(segment.slots);
  const auto read =
      co_await reader.read({segment.name, segment.bytes - length, length, accept}, deadline);
  if (!read) co_return fail(read);
  co_return owners;
}

}  // namespace tierswap
