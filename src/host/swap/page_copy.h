// A page's stored copy, as a thread other than the shard's loop finds and reads it.
#pragma once

#include <optional>

#include "base/ids.h"
#include "format/packed_page.h"

namespace tierswap {

struct PageCopy {
  PageNo page = 0;
  Version version = Version::none;
  Tier tier = Tier::dram;
  // Where the record lay on local NVM. The length is zero if there is nothing to read there.
  uint64_t offset = 0;
  uint32_t length = 0;
  std::optional<PackedPage> contents;
};

}  // namespace tierswap
