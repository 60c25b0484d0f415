// Whatever a client sends, parsing stays in bounds, and no accepted request leaves the disk.
#include "host/nbd/protocol.h"

using namespace tierswap;
using namespace tierswap::nbd;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView whole(reinterpret_cast<const char*>(data), size);

  ByteView input = whole;
  Bytes answers;
  Negotiation negotiation("vm0", kMiB, [](bool) { return Result<>(); });
  while (negotiation.advance(input, answers) == Negotiation::Step::answered) answers.clear();

  input = whole;
  RequestParser parser(kMiB);
  while (const std::optional<Chunk> chunk = parser.next(input).value_or(std::nullopt)) {
    if (chunk->validity != Status::ok || chunk->data.empty()) continue;
    ensure(chunk->offset < kMiB && chunk->offset + chunk->data.size() <= kMiB, "it is on the disk");
  }
  return 0;
}
