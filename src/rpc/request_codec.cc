#include "rpc/request_codec.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <array>

#include "base/limits.h"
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
  google::protobuf::io::CodedInputStream in(
      reinterpret_cast<const uint8_t*>(message.data()),
      static_cast<int>(std::min(message.size(), tuning::kMinUncopiedSegmentBytes)));
  size_t start = 0;
  while (Wire::SkipField(&in, in.ReadTag())) start = in.CurrentPosition();
  return start;
}

struct Split {
  size_t offset = 0;        // Of the segment.
  uint64_t head_bytes = 0;  // Once parsed.
};

// Finds nothing unless encode_request() has split the message. It parses the head into `request`.
std::optional<Split> find_split(ByteView start, size_t length, pb::Request& request) {
  if (length <= tuning::kMinUncopiedSegmentBytes) return {};
  const auto head_bytes = parse_head(start, request);
  if (!head_bytes || !segment_in(request)) return {};
  const size_t last = start_of_last_field(start);
  for (size_t header = segment_header(request, length - last).size(); header > 0; --header) {
    if (start.substr(last, header) == segment_header(request, length - last - header))
      return Split{last + header, *head_bytes};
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
  const std::optional<Split> split = find_split(message, message.size(), request);
  if (!split) return parse_bounded(message, request);
  message.erase(0, split->offset);
  *segment_in(request) = std::move(message);
  return split->head_bytes + segment_in(request)->size();
}

std::optional<size_t> find_carried_segment(ByteView start, size_t length) {
  pb::Request request;
  const std::optional<Split> split = find_split(start, length, request);
  if (!split || !request.has_relay() || !request.has_put_segment() ||
      length - split->offset > kMaxSegmentBytes)
    return {};
  return split->offset;
}

std::optional<uint64_t> parse_head(ByteView head, pb::Request& request) {
  return parse_bounded(head.substr(0, start_of_last_field(head)), request);
}

}  // namespace tierswap
