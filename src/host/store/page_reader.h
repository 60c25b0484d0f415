// Finds a page's current contents in the nearest tier that has them.
#pragma once

#include "host/store/tiers.h"

namespace tierswap {

struct FetchedPage {
  Version version = Version::none;
  Tier tier = Tier::dram;
  PackedPage contents;
};

// What it returns is current at the instant that it returns. Fails only with `lost`.
Task<Result<FetchedPage>> fetch_page(Tiers tiers, VmState& vm, PageNo page);

}  // namespace tierswap
