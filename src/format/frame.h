// The journal's unit on disk: a header and a payload in whole sectors, then a sector of parity that
// makes up for any one of them. Each frame's checksum is seeded with the last one's, so leftovers
// from an earlier use of the space never pass.
#pragma once

#include <optional>

#include "base/limits.h"

namespace tierswap {

inline constexpr uint64_t kMinFrameBytes = 2 * kSectorSize;
inline constexpr uint64_t kMaxFrameBytes = 64 * kSectorSize;

struct Frame {
  Bytes payload;
  uint64_t next_offset = 0;
  bool ends_commit = false;
};

uint64_t frame_bytes(uint64_t payload_bytes);
uint64_t payload_that_fits(uint64_t room);

// Both move `seed` on to the next frame's. `disk` may run past the frame's end.
Bytes encode_frame(const Frame& frame, uint64_t& seed);
std::optional<Frame> decode_frame(ByteView disk, uint64_t& seed);

}  // namespace tierswap
