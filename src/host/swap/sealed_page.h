// A new version of a page, encrypted and ready to be stored.
#pragma once

#include <memory>

#include "base/ids.h"
#include "format/packed_page.h"

namespace tierswap {

// The records of a batch, end to end and padded to whole blocks. A worker joins them while they are
// in its cache, so that the loop can store them without reading them.
struct JoinedRecords {
  static constexpr uint64_t kMinBytes = 64 * kKiB;  // Padding wastes 3% of that, on average.

  explicit JoinedRecords(std::span<const ByteView> records);

  size_t count;
  uint32_t record_bytes = 0;
  Bytes blocks;  // Empty once they have been stored.
  uint64_t sum = 0;
};

struct SealedPage {
  PageNo page = 0;
  Version version = Version::none;
  PackedPage contents;  // In the clear, for the DRAM tier.
  Bytes record;
  std::shared_ptr<JoinedRecords> batch;  // Optional. Its pages must stay in their order.
};

}  // namespace tierswap
