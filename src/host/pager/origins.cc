#include "host/pager/origins.h"

#include "host/pager/tuning.h"

namespace tierswap {
namespace {

Fingerprint xor_with(Fingerprint fingerprint, Version version) {
  return std::bit_cast<Fingerprint>(std::bit_cast<uint32_t>(fingerprint) ^
                                    static_cast<uint32_t>(version));
}

}  // namespace

Origins::Origins(const SwapCache& cache, uint32_t pages)
    : cache_(cache), has_origin_(pages), fingerprints_(divide_up(pages, kGroupSlots)) {}

void Origins::set(PageNo page, const Origin& origin) {
  erase(page);
  if (origin.version == Version::none) return;
  forget_some_dropped_copies();
  has_origin_[page] = true;
  SparseGroup<Fingerprint>& group = fingerprints_[page / kGroupSlots];
  group = group.with(page % kGroupSlots, xor_with(origin.fingerprint, origin.version));
}

void Origins::erase(PageNo page) {
  if (!contains(page)) return;
  has_origin_[page] = false;
  erase_fingerprint(page);
}

Origin Origins::get(PageNo page) const {
  const Fingerprint* kept = find(page);
  if (!kept) return {};
  const Version version = cache_.version_of(page);
  return {version, xor_with(*kept, version)};
}

void Origins::erase_fingerprint(PageNo page) {
  SparseGroup<Fingerprint>& group = fingerprints_[page / kGroupSlots];
  if (find(page)) group = group.without(page % kGroupSlots);
}

// The shard drops copies without telling the pager, so a hand goes round and looks for them.
void Origins::forget_some_dropped_copies() {
  for (uint32_t checked = 0; checked < tuning::kOriginsCheckedPerArrival; ++checked) {
    if (++hand_ == has_origin_.size()) hand_ = 0;
    if (find(hand_) && cache_.version_of(hand_) == Version::none) erase_fingerprint(hand_);
  }
}

}  // namespace tierswap
