#include "format/segment.h"

#include "format/checksum.h"
#include "format/plain.h"

namespace tierswap {
namespace {

uint64_t summary_checksum(Serial name, ByteView slots) {
  return checksum(slots, checksum(view_of(name)));
}

}  // namespace

Bytes encode_segment(Serial name, const std::vector<ByteView>& records) {
  size_t length = summary_bytes(records.size());
  for (const ByteView record : records) length += record.size();
  Bytes segment;
  segment.reserve(length);
  Bytes slots;
  for (const ByteView record : records) {
    const auto header = load<RecordHeader>(record);
    segment += record;
    slots += view_of(
        SlotSummary{header.vm, header.version, header.page, static_cast<uint32_t>(record.size())});
  }
  segment += slots;
  segment += view_of(summary_checksum(name, slots));
  return segment;
}

std::optional<std::vector<SlotSummary>> decode_summary(Serial name, ByteView summary) {
  const uint32_t count = summary.size() / sizeof(SlotSummary);
  if (summary.size() != summary_bytes(count)) return {};
  ByteView slots = summary.substr(0, count * sizeof(SlotSummary));
  if (load<uint64_t>(summary.substr(slots.size())) != summary_checksum(name, slots)) return {};
  std::vector<SlotSummary> decoded;
  for (; !slots.empty(); slots.remove_prefix(sizeof(SlotSummary))) {
    decoded.push_back(load<SlotSummary>(slots));
  }
  return decoded;
}

}  // namespace tierswap
