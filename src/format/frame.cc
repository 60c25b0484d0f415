#include "format/frame.h"

#include <algorithm>
#include <array>

#include "format/checksum.h"
#include "format/plain.h"

namespace tierswap {
namespace {

struct Header {
  uint64_t checksum;  // Of the rest of the header, and the payload.
  uint64_t next_offset;
  uint32_t payload_bytes;
  uint32_t ends_commit;
};

uint64_t checksum_of(ByteView frame, uint32_t payload_bytes, uint64_t seed) {
  const ByteView used = frame.substr(0, sizeof(Header) + payload_bytes);
  return checksum(used.substr(sizeof(Header::checksum)), seed);
}

// Sets one sector to the XOR of all the others.
void rebuild_sector(Bytes& frame, uint64_t sector) {
  std::array<char, kSectorSize> sum{};
  std::fill_n(&frame[sector * kSectorSize], kSectorSize, 0);
  for (const char* at = frame.data(); at < frame.data() + frame.size(); at += kSectorSize) {
    for (size_t i = 0; i < kSectorSize; ++i) sum[i] = static_cast<char>(sum[i] ^ at[i]);
  }
  std::ranges::copy(sum, &frame[sector * kSectorSize]);
}

std::optional<Frame> decode_intact(ByteView disk, uint64_t& seed) {
  const auto header = load<Header>(disk);
  if (frame_bytes(header.payload_bytes) > disk.size()) return {};
  if (header.checksum != checksum_of(disk, header.payload_bytes, seed)) return {};
  seed = header.checksum;
  return Frame{.payload = Bytes(disk.substr(sizeof(Header), header.payload_bytes)),
               .next_offset = header.next_offset,
               .ends_commit = header.ends_commit != 0};
}

}  // namespace

uint64_t frame_bytes(uint64_t payload_bytes) {
  return round_up(sizeof(Header) + payload_bytes, kSectorSize) + kSectorSize;
}

uint64_t payload_that_fits(uint64_t room) {
  return std::min(room, kMaxFrameBytes) - kSectorSize - sizeof(Header);
}

Bytes encode_frame(const Frame& frame, uint64_t& seed) {
  Header header{.next_offset = frame.next_offset,
                .payload_bytes = static_cast<uint32_t>(frame.payload.size()),
                .ends_commit = frame.ends_commit};
  Bytes encoded = Bytes(view_of(header)) + frame.payload;
  seed = header.checksum = checksum_of(encoded, header.payload_bytes, seed);
  encoded.replace(0, sizeof(header), view_of(header));
  encoded.resize(frame_bytes(header.payload_bytes));
  rebuild_sector(encoded, encoded.size() / kSectorSize - 1);
  return encoded;
}

std::optional<Frame> decode_frame(ByteView disk, uint64_t& seed) {
  disk = disk.substr(0, kMaxFrameBytes);
  if (disk.size() < kMinFrameBytes) return {};
  if (auto frame = decode_intact(disk, seed)) return frame;

  // Either the first sector is bad and the length is unknown, or the length is right and another
  // is.
  const uint64_t claimed = frame_bytes(load<Header>(disk).payload_bytes);
  for (uint64_t length = kMinFrameBytes; length <= disk.size(); length += kSectorSize) {
    const uint64_t suspects = length == claimed ? length / kSectorSize - 1 : 1;
    for (uint64_t sector = 0; sector < suspects; ++sector) {
      Bytes mended(disk.substr(0, length));
      rebuild_sector(mended, sector);
      if (auto frame = decode_intact(mended, seed)) return frame;
    }
  }
  return {};
}

}  // namespace tierswap
