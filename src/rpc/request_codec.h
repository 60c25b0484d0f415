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

// Where the segment begins, in a message of this length with a put that a host carries. No node
// passes such a put on, so its segment need never be in the request.
std::optional<size_t> find_carried_segment(ByteView start, size_t length);
// Parses the bytes before that offset.
std::optional<uint64_t> parse_head(ByteView head, pb::Request& request);

}  // namespace tierswap
