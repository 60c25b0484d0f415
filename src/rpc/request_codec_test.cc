#include "rpc/request_codec.h"

#include <gtest/gtest.h>

#include <numeric>

#include "rpc/parsing.h"
#include "rpc/tuning.h"

namespace tierswap {
namespace {

constexpr size_t kLong = tuning::kMinUncopiedSegmentBytes;

pb::Request request_with(size_t bytes, bool is_copy = false) {
  pb::Request request;
  request.set_id(7);
  request.mutable_signature()->set_digest("digest");
  pb::PutSegment& put = is_copy ? *request.mutable_copy_segment() : *request.mutable_put_segment();
  put.mutable_name()->set_count(3);
  put.add_holes()->set_length(512);
  put.mutable_data()->resize(bytes);
  std::iota(put.mutable_data()->begin(), put.mutable_data()->end(), 0U);
  return request;
}

Bytes joined(const pb::Request& request) {
  const SplitMessage message = encode_request(request);
  return message.head + message.tail;
}

std::optional<Bytes> parsed_by(auto parse, const Bytes& message) {
  pb::Request request;
  return parse(message, request) ? std::optional(request.SerializeAsString()) : std::nullopt;
}

TEST(RequestCodec, BothItAndAnOrdinaryParserReadWhatItEncodes) {
  std::vector<size_t> sizes{0, kLong - 1, kLong};
  // Around here each of the two lengths takes another byte.
  for (size_t bytes = 2 * kMiB - 12; bytes <= 2 * kMiB; ++bytes) sizes.push_back(bytes);
  for (const size_t bytes : sizes) {
    const pb::Request request = request_with(bytes, bytes % 2 == 1);
    const Bytes plain = request.SerializeAsString();
    EXPECT_TRUE(parsed_by(parse_request, joined(request)) == plain) << bytes;
    EXPECT_TRUE(parsed_by(parse_bounded, joined(request)) == plain) << bytes;
    EXPECT_TRUE(parsed_by(parse_request, plain) == plain) << bytes;
  }
}

TEST(RequestCodec, ASegmentKeepsItsBufferFromArrivalToRelay) {
  Bytes message = joined(request_with(kMiB));
  const void* buffer = message.data();
  pb::Request request;
  EXPECT_GT(parse_request(std::move(message), request), kMiB);
  const SplitMessage relayed = encode_request(std::move(request));
  EXPECT_EQ(relayed.tail.data(), buffer);
}

TEST(RequestCodec, ItAgreesWithAnOrdinaryParserOnDamagedMessages) {
  const Bytes whole = joined(request_with(kLong));
  std::vector damaged{whole + whole, whole + "\x10\x01", whole.substr(0, whole.size() - 1)};
  for (size_t bit = 0; bit < 8 * (whole.size() - kLong); ++bit) {
    char& byte = damaged.emplace_back(whole)[bit / 8];
    byte = static_cast<char>(byte ^ 1 << bit % 8);
  }
  for (const Bytes& message : damaged)
    EXPECT_TRUE(parsed_by(parse_request, message) == parsed_by(parse_bounded, message));
}

TEST(RequestCodec, ASegmentIsFoundOnlyWhereAnOrdinaryParserHasIt) {
  pb::Request carried = request_with(kLong);
  const Bytes relayed = joined(carried);
  EXPECT_FALSE(find_carried_segment(relayed, relayed.size()));
  carried.mutable_relay()->set_other(1);
  const Bytes whole = joined(carried);
  EXPECT_EQ(find_carried_segment(whole.substr(0, kKiB), whole.size()), whole.size() - kLong);
  for (size_t bit = 0; bit < 8 * (whole.size() - kLong); ++bit) {
    Bytes message = whole;
    message[bit / 8] = static_cast<char>(message[bit / 8] ^ 1 << bit % 8);
    const auto offset = find_carried_segment(message.substr(0, kKiB), message.size());
    if (!offset) continue;
    pb::Request request;
    ASSERT_TRUE(parse_head(message.substr(0, *offset), request));
    request.mutable_put_segment()->set_data(message.substr(*offset));
    EXPECT_TRUE(request.SerializeAsString() == parsed_by(parse_bounded, message)) << bit;
  }
}

}  // namespace
}  // namespace tierswap
