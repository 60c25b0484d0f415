#include "host/swap/sealed_page.h"

#include <algorithm>

#include "format/checksum.h"
#include "format/record.h"

namespace tierswap {
namespace {

uint64_t bytes_of(std::span<const PageToSeal> pages) {
  uint64_t bytes = 0;
  for (const PageToSeal& one : pages) bytes += record_bytes(one.packed.size());
  return bytes;
}

void seal_in_one_buffer(std::span<const PageToSeal> pages, const SealInto& seal,
                        std::vector<SealedPage>& sealed) {
  const uint32_t bytes = bytes_of(pages);
  const SharedBytes blocks = SharedBytes::aligned(round_up(bytes, kPageSize));
  const auto batch = bytes >= JoinedRecords::kMinBytes
                         ? std::make_shared<JoinedRecords>(pages.size(), bytes, blocks)
                         : nullptr;
  for (size_t at = 0; const PageToSeal& one : pages) {
    SharedBytes record = blocks.slice(at, record_bytes(one.packed.size()));
    at += record.size();
    const Version version = seal(one, record.span());
    sealed.push_back({one.page, version, {}, std::move(record), batch});
  }
  if (!batch) return;
  std::ranges::fill(blocks.span().subspan(bytes), '\0');
  batch->sum = checksum(blocks);
}

}  // namespace

std::vector<SealedPage> seal_joined(std::span<const PageToSeal> pages, const SealInto& seal) {
  std::vector<SealedPage> sealed;
  sealed.reserve(pages.size());
  for (uint64_t left = divide_up(bytes_of(pages), JoinedRecords::kMaxBytes); left > 0; --left) {
    const std::span rest = pages.subspan(sealed.size());
    seal_in_one_buffer(rest.first(rest.size() / left), seal, sealed);
  }
  return sealed;
}

}  // namespace tierswap
