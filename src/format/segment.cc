#include "format/segment.h"

#include <algorithm>

#include "format/bitmap.h"
#include "format/checksum.h"
#include "format/plain.h"

namespace tierswap {
namespace {

uint64_t digest_of_record(Serial name, uint32_t slot, ByteView record) {
  return load<uint64_t>(view_of(digest_of({view_of(name), view_of(slot), record})));
}

// The input has a fixed length, so a key in front of it makes a safe code.
uint32_t tag_of(const SlotKey& key, SlotSummary summary, Serial name, uint32_t slot) {
  summary.tag = summary.checksum = 0;
  return load<uint32_t>(
      view_of(digest_of({view_of(key), view_of(name), view_of(slot), view_of(summary)})));
}

uint16_t checksum_of(const SlotSummary& summary, Serial name, uint32_t slot) {
  const ByteView covered = view_of(summary).substr(0, offsetof(SlotSummary, checksum));
  return static_cast<uint16_t>(checksum(covered, checksum(view_of(name), slot)));
}

std::optional<SlotSummary> intact_slot(Serial name, ByteView summary, uint32_t slot) {
  if (summary.size() < summary_bytes(slot + 1)) return {};
  const auto found = load<SlotSummary>(summary.substr(summary_bytes(slot)));
  if (found.record_bytes == 0 || found.checksum != checksum_of(found, name, slot)) return {};
  return found;
}

}  // namespace

Bytes encode_slot(const SlotKey& key, Serial name, uint32_t slot, uint32_t offset,
                  ByteView record) {
  const auto header = load<RecordHeader>(record);
  SlotSummary summary{.vm = header.vm,
                      .version = header.version,
                      .record_digest = digest_of_record(name, slot, record),
                      .page = header.page,
                      .offset = offset,
                      .record_bytes = static_cast<uint16_t>(record.size())};
  summary.tag = tag_of(key, summary, name, slot);
  summary.checksum = checksum_of(summary, name, slot);
  return Bytes(view_of(summary));
}

Bytes encode_segment(const SlotKey& key, Serial name, const std::vector<ByteView>& records) {
  size_t length = summary_bytes(records.size());
  for (const ByteView record : records) length += record.size();
  Bytes segment;
  segment.reserve(length);
  Bytes summary;
  for (uint32_t slot = 0; const ByteView record : records) {
    summary += encode_slot(key, name, slot++, segment.size(), record);
    segment += record;
  }
  segment += summary;
  return segment;
}

std::optional<SlotSummary> decode_slot(const SlotKey& key, Serial name, ByteView summary,
                                       uint32_t slot) {
  const std::optional<SlotSummary> found = intact_slot(name, summary, slot);
  if (!found || found->tag != tag_of(key, *found, name, slot)) return {};
  return found;
}

bool is_unused_slot(ByteView summary, uint32_t slot) {
  return summary.substr(summary_bytes(slot), summary_bytes(1)).find_first_not_of('\0') ==
         ByteView::npos;
}

Digest digest_of_summary(uint32_t offset, ByteView summary) {
  return summary.empty() ? Digest{} : digest_of({view_of(offset), summary});
}

SegmentView::SegmentView(Serial name, ByteView bytes, uint32_t slots) : name_(name) {
  const size_t fitting =
      std::min<size_t>(std::min(slots, kMaxSegmentSlots), bytes.size() / sizeof(SlotSummary));
  records_ = bytes.substr(0, bytes.size() - summary_bytes(fitting));
  summary_ = bytes.substr(records_.size());
}

std::optional<SlotSummary> SegmentView::slot(uint32_t number) const {
  const std::optional<SlotSummary> found = intact_slot(name_, summary_, number);
  if (!found || found->record_bytes > kMaxRecordBytes ||
      uint64_t{found->offset} + found->record_bytes > records_.size())
    return {};
  return found;
}

bool SegmentView::has_record(uint32_t number, const SlotSummary& slot) const {
  return digest_of_record(name_, number, records_.substr(slot.offset, slot.record_bytes)) ==
         slot.record_digest;
}

bool SegmentView::has_all_records() const {
  return has_records(Bytes(divide_up(slots(), 8), '\xff'));
}

bool SegmentView::has_records(ByteView needed) const {
  for (uint32_t number = 0; number < slots(); ++number) {
    if (!test_bit(needed, number)) continue;
    const std::optional<SlotSummary> found = slot(number);
    if (found ? !has_record(number, *found) : !is_unused_slot(summary_, number)) return false;
  }
  return true;
}

}  // namespace tierswap
