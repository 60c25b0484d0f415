// Remembers which stored copy each of a guest's resident pages was installed from. It belongs to
// the pager's Frames, and only the loop may use it.
//
// Only the fingerprint is kept, with the version XORed into it, since the index has the version
// too. If the index has come to hold another, the fingerprint comes out wrong.
#pragma once

#include <vector>

#include "base/sparse_group.h"
#include "host/pager/fingerprint.h"
#include "host/swap/backend.h"

namespace tierswap {

// The stored copy that a page was installed from.
struct Origin {
  Version version = Version::none;
  Fingerprint fingerprint{};
};

class Origins {
 public:
  Origins(const SwapCache& cache, uint32_t pages);

  // An origin without a version is none.
  void set(PageNo page, const Origin& origin);
  void erase(PageNo page);
  bool contains(PageNo page) const { return has_origin_[page]; }
  // It has no version if the copy has been dropped.
  Origin get(PageNo page) const;

 private:
  Fingerprint* find(PageNo page) const {
    return fingerprints_[page / kGroupSlots].find(page % kGroupSlots);
  }
  void erase_fingerprint(PageNo page);
  void forget_some_dropped_copies();

  const SwapCache& cache_;
  std::vector<bool> has_origin_;
  std::vector<SparseGroup<Fingerprint>> fingerprints_;
  PageNo hand_ = 0;
};

}  // namespace tierswap
