// Any bytes may be taken for a frame, and a real frame survives any damage to one sector.
#include <fuzzer/FuzzedDataProvider.h>

#include "base/result.h"
#include "format/frame.h"

using namespace tierswap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  uint64_t seed = 0;
  decode_frame({reinterpret_cast<const char*>(data), size}, seed);

  FuzzedDataProvider input(data, size);
  const auto first_seed = seed = input.ConsumeIntegral<uint64_t>();
  Frame frame{.payload = input.ConsumeRandomLengthString()};
  frame.payload.resize(input.ConsumeIntegralInRange<size_t>(0, payload_that_fits(kMaxFrameBytes)));
  Bytes disk = encode_frame(frame, seed);
  const auto at = input.ConsumeIntegralInRange<size_t>(0, disk.size() - 1);
  const Bytes damage = input.ConsumeRandomLengthString(kSectorSize - at % kSectorSize);
  disk.replace(at, damage.size(), damage);
  disk += input.ConsumeRemainingBytesAsString();

  uint64_t seed_read = first_seed;
  const std::optional<Frame> read = decode_frame(disk, seed_read);
  ensure(read && read->payload == frame.payload && seed_read == seed, "the frame is mended");
  return 0;
}
