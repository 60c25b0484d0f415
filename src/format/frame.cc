#include "format/frame.h"

#include "format/checksum.h"
#include "format/plain.h"

namespace tierswap {
namespace {

struct Header {
  uint64_t checksum;  // Of the rest of the sector.
  uint64_t commit;
  uint32_t previous;
  std::array<uint32_t, 2> next_extents;
  uint16_t payload_bytes;
  uint16_t ends_commit;
};
static_assert(sizeof(Header) + kFramePayloadBytes == kSectorSize);

uint64_t checksum_of(ByteView sector, uint64_t key) {
  return checksum(sector.substr(sizeof(Header::checksum)), key);
}

}  // namespace

Bytes encode_frame(const Frame& frame, uint64_t key) {
  ensure(frame.payload.size() <= kFramePayloadBytes, "a frame fits one sector");
  const Header header{.commit = frame.commit,
                      .previous = frame.previous,
                      .next_extents = frame.next_extents,
                      .payload_bytes = static_cast<uint16_t>(frame.payload.size()),
                      .ends_commit = frame.ends_commit};
  Bytes sector(kSectorSize, 0);
  view_of(header).copy(sector.data(), sizeof(Header));
  frame.payload.copy(&sector[sizeof(Header)], kFramePayloadBytes);
  const uint64_t sum = checksum_of(sector, key);
  view_of(sum).copy(sector.data(), sizeof(sum));
  return sector;
}

std::optional<Frame> decode_frame(ByteView sector, uint64_t key) {
  if (sector.size() != kSectorSize) return {};
  const auto header = load<Header>(sector);
  if (header.checksum != checksum_of(sector, key)) return {};
  return Frame{.commit = header.commit,
               .previous = header.previous,
               .next_extents = header.next_extents,
               .ends_commit = header.ends_commit != 0,
               .payload = Bytes(sector.substr(sizeof(Header), header.payload_bytes))};
}

uint32_t link_to(ByteView encoded_frame) { return load<uint32_t>(encoded_frame); }

}  // namespace tierswap
