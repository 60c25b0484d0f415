#include "host/nbd/protocol.h"

#include <gtest/gtest.h>

#include "host/nbd/tuning.h"

namespace tierswap::nbd {
namespace {

Bytes request(Command command, uint64_t offset, uint32_t length, uint16_t flags = 0) {
  Bytes bytes;
  put(bytes, kRequestMagic, flags, static_cast<uint16_t>(command), uint64_t{7}, offset, length);
  return bytes;
}

Status validity(ByteView input) { return RequestParser(kGiB).next(input).value().value().validity; }

TEST(RequestParser, CutsAWriteAtBoundariesHoweverItArrives) {
  const Bytes stream =
      request(Command::write, tuning::kNbdChunkBytes - 10, tuning::kNbdChunkBytes + 15) +
      Bytes(tuning::kNbdChunkBytes + 15, 'x') + request(Command::flush, 0, 0);
  RequestParser parser(kGiB);
  std::vector<std::tuple<uint64_t, size_t, bool>> chunks;
  for (ByteView input = ByteView(stream).substr(0, 0);
       input.data() != stream.data() + stream.size();) {
    input = {input.data(), input.size() + 1};
    if (const auto chunk = parser.next(input).value()) {
      chunks.emplace_back(chunk->offset, chunk->data.size(), chunk->last);
    }
  }
  EXPECT_EQ(chunks, (decltype(chunks){{tuning::kNbdChunkBytes - 10, 10, false},
                                      {tuning::kNbdChunkBytes, tuning::kNbdChunkBytes, false},
                                      {2 * tuning::kNbdChunkBytes, 5, true},
                                      {0, 0, true}}));
}

TEST(RequestParser, ValidatesRangesFlagsAndCommands) {
  EXPECT_EQ(validity(request(Command::read, kGiB - 1, 1)), Status::ok);
  EXPECT_EQ(validity(request(Command::read, kGiB - 1, 2)), Status::invalid);
  EXPECT_EQ(validity(request(Command::read, 0, kMaxReadBytes + 1)), Status::invalid);
  EXPECT_EQ(validity(request(Command::trim, UINT64_MAX, 2)), Status::invalid);
  EXPECT_EQ(validity(request(Command::write_zeroes, kGiB, 1)), Status::no_space);
  EXPECT_EQ(validity(request(Command::read, 0, 1, 0x80)), Status::invalid);
  EXPECT_EQ(validity(request(Command{99}, 0, 1)), Status::invalid);
}

TEST(RequestParser, FailsOnWhatIsNotARequest) {
  ByteView input = "GET / HTTP/1.1 and some more text";
  EXPECT_FALSE(RequestParser(kGiB).next(input));
}

}  // namespace
}  // namespace tierswap::nbd
