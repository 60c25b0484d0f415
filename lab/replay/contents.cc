#include "replay/contents.h"

#include <array>
#include <cstring>

#include "format/checksum.h"

namespace tierswap {
namespace {

struct Header {
  uint32_t guest;
  PageNo page;
  WriteNo write_no;
};

constexpr std::array<char, kPageSize> kZeroPage{};

}  // namespace

ByteView Contents::body(PageNo page, WriteNo write_no) const {
  const Header header{guest_, page, write_no};
  const uint64_t pick = checksum({reinterpret_cast<const char*>(&header), sizeof header});
  return sample_.page(pick).substr(sizeof header);
}

void Contents::fill(PageNo page, WriteNo write_no, char* bytes) const {
  const Header header{guest_, page, write_no};
  std::memcpy(bytes, &header, sizeof header);
  body(page, write_no).copy(bytes + sizeof header, kPageSize - sizeof header);
}

WriteNo Contents::identify(PageNo page, const char* bytes) const {
  Header header{};
  std::memcpy(&header, bytes, sizeof header);
  if (header.write_no == kZeros) {
    return std::memcmp(bytes, kZeroPage.data(), kPageSize) == 0 ? kZeros : kGarbage;
  }
  const ByteView found(bytes + sizeof header, kPageSize - sizeof header);
  const bool whole =
      header.guest == guest_ && header.page == page && found == body(page, header.write_no);
  return whole ? header.write_no : kGarbage;
}

}  // namespace tierswap
