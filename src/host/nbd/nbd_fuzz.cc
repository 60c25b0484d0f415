// Whatever a client sends, parsing stays in bounds, and no accepted request leaves the disk.
#include "host/nbd/negotiation.h"
#include "host/nbd/request_parser.h"

using namespace tierswap;
using namespace tierswap::nbd;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView whole(reinterpret_cast<const char*>(data), size);

  ByteView input = whole;
  Bytes answers;
  Negotiation negotiation("vm0", kMiB);
  while (negotiation.advance(input, answers) == Negotiation::Step::answered) answers.clear();

  input = whole;
  RequestParser parser(kMiB);
  while (const std::optional<Piece> piece = parser.next(input).value_or(std::nullopt)) {
    if (piece->verdict != Status::ok || piece->data.empty()) continue;
    ensure(piece->offset < kMiB && piece->offset + piece->data.size() <= kMiB, "it is on the disk");
  }
  return 0;
}
