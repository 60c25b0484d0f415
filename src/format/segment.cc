#include "format/segment.h"

#include "format/checksum.h"
#include "format/plain.h"

namespace tierswap {
namespace {

uint32_t checksum_of(const SlotSummary& summary, Serial name, uint32_t slot) {
  const ByteView covered = view_of(summary).substr(0, offsetof(SlotSummary, checksum));
  return static_cast<uint32_t>(checksum(covered, checksum(view_of(name), slot)));
}

}  // namespace

Bytes encode_slot(Serial name, uint32_t slot, uint32_t offset, ByteView record) {
  const auto header = load<RecordHeader>(record);
  SlotSummary summary{header.vm, header.version, header.page, offset,
                      static_cast<uint32_t>(record.size())};
  summary.checksum = checksum_of(summary, name, slot);
  return Bytes(view_of(summary));
}

Bytes encode_segment(Serial name, const std::vector<ByteView>& records) {
  size_t length = summary_bytes(records.size());
  for (const ByteView record : records) length += record.size();
  Bytes segment;
  segment.reserve(length);
  Bytes summary;
  for (uint32_t slot = 0; const ByteView record : records) {
    summary += encode_slot(name, slot++, segment.size(), record);
    segment += record;
  }
  segment += summary;
  return segment;
}

std::optional<SlotSummary> decode_slot(Serial name, ByteView summary, uint32_t slot) {
  if (summary.size() < summary_bytes(slot + 1)) return {};
  const auto found = load<SlotSummary>(summary.substr(summary_bytes(slot)));
  if (found.record_bytes == 0 || found.checksum != checksum_of(found, name, slot)) return {};
  return found;
}

}  // namespace tierswap
