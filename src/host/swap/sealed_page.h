// A new version of a page, encrypted and ready to be stored.
#pragma once

#include "base/ids.h"
#include "format/packed_page.h"

namespace tierswap {

struct SealedPage {
  PageNo page = 0;
  Version version = Version::none;
  PackedPage contents;  // In the clear, for the DRAM tier.
  Bytes record;
};

}  // namespace tierswap
