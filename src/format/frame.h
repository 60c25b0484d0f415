// The journal's unit on disk: one sector, which a power loss never tears. A frame can be recognised
// on its own, without the ones before it, so a reader can see that a log goes on beyond damage.
// Its checksum is seeded with a random key that never leaves the disk, so nothing that a guest or
// another node stores can pass for a frame.
#pragma once

#include <array>
#include <optional>

#include "base/limits.h"

namespace tierswap {

inline constexpr uint64_t kFramePayloadBytes = kSectorSize - 32;

struct Frame {
  uint64_t commit = 0;
  uint32_t previous = 0;  // link_to() the frame before. It tells two attempts at a commit apart.
  std::array<uint32_t, 2> next_extents{};  // Where the log goes on, if these extents end here.
  bool ends_commit = false;
  Bytes payload;

  bool operator==(const Frame&) const = default;
};

Bytes encode_frame(const Frame& frame, uint64_t key);
std::optional<Frame> decode_frame(ByteView sector, uint64_t key);
uint32_t link_to(ByteView encoded_frame);

}  // namespace tierswap
