#include "journal/superblock.h"

#include <fmt/format.h>

#include "base/limits.h"
#include "format/checksum.h"
#include "format/plain.h"
#include "io/salvage.h"

namespace tierswap {
namespace {

constexpr std::array<uint64_t, 2> kOffsets = {0, kPageSize};
constexpr std::array<char, 8> kMagic = {'t', 'i', 'e', 'r', 's', 'w', 'a', 'p'};

struct Header {
  std::array<char, 8> magic;
  uint64_t length;
  uint64_t checksum;
};

std::optional<pb::Superblock> decode(ByteView sector) {
  const auto header = load<Header>(sector);
  const Bytes body(sector.substr(sizeof(Header), header.length));
  pb::Superblock superblock;
  if (header.magic != kMagic || header.checksum != checksum(body)) return {};
  if (!superblock.ParseFromString(body)) return {};
  return superblock;
}

Result<> compare(const pb::Superblock& found, const pb::Superblock& expected) {
  if (found.format() != expected.format()) {
    return fail(Code::invalid,
                fmt::format("the data is in format {} and this version reads format {}; run the "
                            "version that wrote it",
                            found.format(), expected.format()));
  }
  if (found.label() != expected.label()) {
    return fail(Code::conflict,
                fmt::format("the data belongs to {}, not to {}; give this node a folder of its own",
                            found.label(), expected.label()));
  }
  if (found.disk_bytes() != expected.disk_bytes() ||
      found.extent_bytes() != expected.extent_bytes()) {
    return fail(Code::invalid, fmt::format("the NVM was laid out for {} bytes; set that size again",
                                           found.disk_bytes()));
  }
  return {};
}

}  // namespace

Task<Result<std::optional<pb::Superblock>>> read_superblock(Nvm& nvm, pb::Superblock expected) {
  std::optional<pb::Superblock> newest;
  uint32_t unreadable = 0;
  for (const uint64_t offset : kOffsets) {
    const Salvaged sector = co_await salvage(nvm, offset, kSectorSize);
    unreadable += sector.unreadable.size();
    const auto copy = decode(sector.bytes);
    if (copy && (!newest || copy->generation() > newest->generation())) newest = copy;
  }
  if (unreadable == kOffsets.size()) co_return too_unreadable();
  if (newest) {
    if (const auto same = compare(*newest, expected); !same) co_return fail(same);
  }
  co_return newest;
}

std::vector<NvmWrite> superblock_writes(const pb::Superblock& superblock) {
  const Bytes body = superblock.SerializeAsString();
  Bytes sector = Bytes(view_of(Header{kMagic, body.size(), checksum(body)})) + body;
  ensure(sector.size() <= kSectorSize, "a superblock fits one sector, so it is never torn");
  sector.resize(kSectorSize);
  return {{kOffsets[0], sector}, {kOffsets[1], sector}};
}

}  // namespace tierswap
