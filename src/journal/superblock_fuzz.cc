// Whatever the start of a disk holds, checksummed or not, only this node's superblock is accepted.
#include "base/limits.h"
#include "format/checksum.h"
#include "format/plain.h"
#include "journal/superblock.h"
#include "sim/computer.h"

using namespace tierswap;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView bytes(reinterpret_cast<const char*>(data), std::min<size_t>(size, kSectorSize));
  sim::Image image;
  image.write(0, bytes);
  image.write(kPageSize, "tierswap" + Bytes(view_of(bytes.size())) +
                             Bytes(view_of(checksum(bytes))) + Bytes(bytes));
  sim::World world;
  sim::Computer computer(world, "host/0", kMiB);
  computer.disk.restore(std::move(image));

  pb::Superblock expected;
  expected.set_label("a");
  const auto found =
      world.run(read_superblock(computer.disk, expected, false)).value_or(std::nullopt);
  if (!found) return 0;
  ensure(found->label() == "a", "it is this node's");
  ensure(found->format() >= kOldestDiskFormat && found->format() <= kDiskFormat, "it is readable");
  return 0;
}
