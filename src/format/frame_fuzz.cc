// Any bytes may be offered as a frame. A real one decodes to what it was, but not once it has been
// changed, and not under another disk's key.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/result.h"
#include "format/frame.h"

using namespace tierswap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  decode_frame({reinterpret_cast<const char*>(data), std::min<size_t>(size, kSectorSize)}, 0);

  FuzzedDataProvider input(data, size);
  const auto key = input.ConsumeIntegral<uint64_t>();
  const Frame frame{
      .commit = input.ConsumeIntegral<uint64_t>(),
      .previous = input.ConsumeIntegral<uint32_t>(),
      .next_extents = {input.ConsumeIntegral<uint32_t>(), input.ConsumeIntegral<uint32_t>()},
      .ends_commit = input.ConsumeBool(),
      .payload = input.ConsumeRandomLengthString(kFramePayloadBytes)};
  const Bytes sector = encode_frame(frame, key);
  ensure(decode_frame(sector, key) == frame, "a frame decodes to what it was");
  ensure(!decode_frame(sector, key + 1), "another disk's frame is refused");

  const auto at = input.ConsumeIntegralInRange<size_t>(0, kSectorSize - 1);
  Bytes damaged = sector;
  damaged[at] = static_cast<char>(damaged[at] ^ input.ConsumeIntegralInRange(1, 255));
  ensure(!decode_frame(damaged, key), "a changed frame is refused");
  return 0;
}
