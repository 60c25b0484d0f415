#include "rpc/request_codec.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <array>

#include "rpc/parsing.h"
#include "rpc/tuning.h"

namespace tierswap {
namespace {

using google::protobuf::io::CodedOutputStream;
using Wire = google::protobuf::internal::WireFormatLite;

Bytes* segment_in(pb::Request& request) {
  if (request.has_put_segment()) return request.mutable_put_segment()->mutable_data();
  if (request.has_copy_segment()) return request.mutable_copy_segment()->mutable_data();
  return nullptr;
}

Bytes field_header(int number, size_t length) {
  std::array<uint8_t, 10> header{};
  uint8_t* end = Wire::WriteTagToArray(number, Wire::WIRETYPE_LENGTH_DELIMITED, header.data());
  return {header.data(), CodedOutputStream::WriteVarint32ToArray(length, end)};
}

// What precedes a segment's bytes in a body that has nothing else.
Bytes segment_header(const pb::Request& request, size_t bytes) {
  const Bytes inner = field_header(pb::PutSegment::kDataFieldNumber, bytes);
  return field_header(request.body_case(), inner.size() + bytes) + inner;
}

// It looks no further than a segment's request could go without the segment.
size_t start_of_last_field(ByteView message) {
  google::protobuf::io::CodedInputStream in(reinterpret_cast<const uint8_t*>(message.data()),
                                            tuning::kMinUncopiedSegmentBytes);
  size_t start = 0;
  while (Wire::SkipField(&in, in.ReadTag())) start = in.CurrentPosition();
  return start;
}

// Leaves the message alone unless encode_request() has split it.
std::optional<uint64_t> parse_split(Bytes& message, pb::Request& request) {
  if (message.size() <= tuning::kMinUncopiedSegmentBytes) return {};
  const size_t start = start_of_last_field(message);
  const auto head_bytes = parse_bounded(ByteView(message).substr(0, start), request);
  if (!head_bytes || !segment_in(request)) return {};
  const ByteView last = ByteView(message).substr(start);
  for (size_t header = segment_header(request, last.size()).size(); header > 0; --header) {
    if (last.substr(0, header) != segment_header(request, last.size() - header)) continue;
    message.erase(0, start + header);
    *segment_in(request) = std::move(message);
    return *head_bytes + last.size();
  }
  return {};
}

}  // namespace

SplitMessage encode_request(pb::Request request) {
  Bytes* segment = segment_in(request);
  if (!segment || segment->size() < tuning::kMinUncopiedSegmentBytes)
    return {request.SerializeAsString()};
  Bytes bytes = std::exchange(*segment, {});
  return {request.SerializeAsString() + segment_header(request, bytes.size()), std::move(bytes)};
}

std::optional<uint64_t> parse_request(Bytes message, pb::Request& request) {
  if (const auto bytes = parse_split(message, request)) return bytes;
  return parse_bounded(message, request);
}

}  // namespace tierswap
