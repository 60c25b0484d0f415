// A new version of a page, encrypted and ready to be stored.
#pragma once

#include <functional>
#include <memory>

#include "base/ids.h"
#include "format/packed_page.h"
#include "io/nvm.h"

namespace tierswap {

// The records of several pages, end to end and padded to whole blocks. A worker encrypts them into
// this buffer and sums it, and the device reads it, so neither the loop nor the writer does.
struct JoinedRecords {
  static constexpr uint64_t kMinBytes = 64 * kKiB;  // Padding wastes 3% of that, on average.
  // Records that meet the end of an extent are stored singly, so more than this are not joined.
  static constexpr uint64_t kMaxBytes = 264 * kKiB;

  size_t count = 0;
  uint32_t record_bytes = 0;
  SharedBytes blocks;  // Empty once they have been stored.
  uint64_t sum = 0;
};

struct SealedPage {
  PageNo page = 0;
  Version version = Version::none;
  // In the clear, for the DRAM tier. A sealed page is never zeros, so empty means "not kept".
  PackedPage contents;
  NvmData record;
  std::shared_ptr<JoinedRecords> batch;  // Optional. Its pages must stay in their order.
};

struct PageToSeal {
  PageNo page = 0;
  ByteView packed;  // Not zeros.
};

// Lays out the pages' records in as few buffers as it can, and has `seal` fill each in, in order.
// The pages that it returns have no contents.
using SealInto = std::function<Version(const PageToSeal& page, std::span<char> record)>;
std::vector<SealedPage> seal_joined(std::span<const PageToSeal> pages, const SealInto& seal);

}  // namespace tierswap
