#include "replay/contents.h"

#include <array>
#include <cstring>

#include "format/checksum.h"

namespace tierswap {
namespace {

struct Header {
  uint32_t guest;
  PageNo page;
  WriteNo stamp;
};

constexpr std::array<char, kPageSize> kZeroPage{};

}  // namespace

ByteView Contents::body(PageNo page, WriteNo stamp) const {
  const Header header{guest_, page, stamp};
  const uint64_t pick = checksum({reinterpret_cast<const char*>(&header), sizeof header});
  return sample_.page(pick).substr(sizeof header);
}

void Contents::fill(PageNo page, WriteNo stamp, char* bytes) const {
  const Header header{guest_, page, stamp};
  std::memcpy(bytes, &header, sizeof header);
  body(page, stamp).copy(bytes + sizeof header, kPageSize - sizeof header);
}

WriteNo Contents::identify(PageNo page, const char* bytes) const {
  Header header{};
  std::memcpy(&header, bytes, sizeof header);
  if (header.stamp == kZeros) {
    return std::memcmp(bytes, kZeroPage.data(), kPageSize) == 0 ? kZeros : kGarbage;
  }
  const ByteView found(bytes + sizeof header, kPageSize - sizeof header);
  const bool whole =
      header.guest == guest_ && header.page == page && found == body(page, header.stamp);
  return whole ? header.stamp : kGarbage;
}

}  // namespace tierswap
