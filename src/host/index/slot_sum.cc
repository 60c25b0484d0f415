#include "host/index/slot_sum.h"

#include "format/checksum.h"
#include "format/digest.h"
#include "format/plain.h"

namespace tierswap {

SlotSummer::SlotSummer(const SlotKey& key)
    : key_(digest_of({view_of(key), "tierswap sum key"})),
      seed_(load<uint64_t>(view_of(digest_of({view_of(key), "tierswap sum seed"})))) {}

// A segment has another handle after a recovery, so that is left out.
uint64_t SlotSummer::term(PageEntry entry) const {
  const PageLocation at = entry.location;
  const std::array<uint64_t, 2> covered = {
      std::to_underlying(entry.version),
      PageLocation::pool({}, at.slot(), at.offset(), at.length()).bits()};
  return checksum(view_of(covered), seed_);
}

uint32_t SlotSummer::tag(Serial segment, uint64_t sum) const {
  return load<uint32_t>(view_of(digest_of({view_of(key_), view_of(segment), view_of(sum)})));
}

}  // namespace tierswap
