// One entry of a RefusalRecord, as bytes. See host/pool_client/refusal_log.h.
#pragma once

#include "base/ids.h"

namespace tierswap {

struct SlotName {
  Serial segment;
  uint64_t slot = 0;
  auto operator<=>(const SlotName&) const = default;
};

struct RefusalEntry {
  SlotName name;
  Serial through;     // The slot is current if no catalog is later than this.
  Serial generation;  // In a copy of the segment from before this, the slot may hold another page.
  Version version;    // Of the record in the slot.
};

}  // namespace tierswap
