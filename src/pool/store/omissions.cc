#include "pool/store/omissions.h"

#include <algorithm>

#include "format/bitmap.h"
#include "format/segment.h"

namespace tierswap {

Omissions Omissions::allowed_in(Serial name, const pb::PutSegment& copy) {
  const SegmentView view(name, copy.data(), copy.slots());
  std::vector<ByteRange> kept = {{.offset = copy.data().size() - summary_bytes(view.slots())}};
  for (uint32_t number = 0; number < view.slots(); ++number) {
    const std::optional<SlotSummary> slot = view.slot(number);
    if (slot && test_bit(copy.release().needed(), number))
      kept.push_back({slot->offset, slot->record_bytes});
  }
  std::ranges::sort(kept, {}, &ByteRange::offset);
  Omissions allowed;
  for (uint64_t end = 0; const auto [offset, length] : kept) {
    if (end < offset && view.slots() > 0) allowed.ranges_.push_back({end, offset - end});
    end = std::max(end, offset + length);
  }
  return allowed;
}

uint64_t Omissions::bytes() const {
  uint64_t sum = 0;
  for (const ByteRange range : ranges_) sum += range.length;
  return sum;
}

// The last byte is the summary's, so no copy is empty.
bool Omissions::fit(ByteView segment) const {
  for (uint64_t end = 0; const auto [offset, length] : ranges_) {
    if (offset < end || offset + length >= segment.size() ||
        segment.substr(offset, length).find_first_not_of('\0') != ByteView::npos)
      return false;
    end = offset + length;
  }
  return ranges_.size() <= kMaxSegmentSlots + 1;
}

bool Omissions::touch(ByteRange range) const {
  return std::ranges::any_of(ranges_, [range](ByteRange it) {
    return it.offset < range.offset + range.length && range.offset < it.offset + it.length;
  });
}

std::vector<Omissions::Piece> Omissions::stored_of(ByteRange range) const {
  std::vector<Piece> pieces;
  const uint64_t end = range.offset + range.length;
  uint64_t at = range.offset;
  uint64_t skipped = 0;
  for (const auto [offset, length] : ranges_) {
    if (offset >= end) break;
    if (at < offset) pieces.push_back({{at, offset - at}, at - skipped});
    at = std::max(at, offset + length);
    skipped += length;
  }
  if (at < end) pieces.push_back({{at, end - at}, at - skipped});
  return pieces;
}

Bytes Omissions::pack(ByteRange range, ByteView data) const {
  Bytes stored;
  for (const Piece& piece : stored_of(range))
    stored += data.substr(piece.range.offset - range.offset, piece.range.length);
  return stored;
}

Bytes Omissions::unpack(ByteRange range, Bytes stored) const {
  if (empty()) return stored;
  Bytes data(range.length, '\0');
  for (uint64_t at = 0; const Piece& piece : stored_of(range))
    at += stored.copy(&data[piece.range.offset - range.offset], piece.range.length, at);
  return data;
}

}  // namespace tierswap
