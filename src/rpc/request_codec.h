// Encodes and parses requests without copying a segment's bytes to another buffer. Those go last,
// in a second occurrence of the request's body. Any Protocol Buffers parser merges that into the
// first, so the other end need not know of this. Any thread may call these.
#pragma once

#include <optional>

#include "format/messages.pb.h"
#include "io/network.h"

namespace tierswap {

SplitMessage encode_request(pb::Request request);

// As parse_bounded(). The message's buffer may become that of the segment.
std::optional<uint64_t> parse_request(Bytes message, pb::Request& request);

}  // namespace tierswap
