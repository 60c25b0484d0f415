// The slow half of an eviction, which runs off the loop.
#pragma once

#include "host/pager/paging.h"

namespace tierswap {

struct Snapshot {
  PageNo page;
  PackedPage contents;
  Fingerprint fingerprint;
};

struct Snapshots {
  std::vector<Snapshot> taken;
  std::vector<PageNo> missed;  // The memory was busy.
};

// Protects each page before reading it, so a snapshot stays true until the page is unprotected.
Snapshots take_snapshots(GuestMemory& memory, Fingerprinter& fingerprinter,
                         std::span<const PageNo> sorted, Effort effort);

}  // namespace tierswap
