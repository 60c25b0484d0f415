#include "etcd/known_values.h"

#include <algorithm>

#include "etcd/tuning.h"
#include "format/checksum.h"

namespace tierswap {

ValueDigest ValueDigest::of(uint64_t revision, ByteView key, ByteView value) {
  return {revision, tierswap::checksum(value, tierswap::checksum(key))};
}

bool KnownValues::contains(ValueDigest value) const {
  const std::scoped_lock lock(mutex_);
  return swapped_.contains(value) || std::ranges::binary_search(checked_, value);
}

void KnownValues::add_swapped(ValueDigest value) {
  const std::scoped_lock lock(mutex_);
  swapped_.insert(value);
  if (swapped_.size() > tuning::kEtcdMaxUncheckedSwaps) swapped_.erase(swapped_.begin());
}

// Only this thread changes `checked_`, so it reads that without the lock.
void KnownValues::set_checked(std::vector<ValueDigest> values) {
  std::erase_if(values, [this](ValueDigest value) {
    return value.revision <= covered_ && !std::ranges::binary_search(checked_, value);
  });
  std::ranges::sort(values);
  if (!values.empty()) covered_ = std::max(covered_, values.back().revision);
  const std::scoped_lock lock(mutex_);
  checked_.swap(values);
  swapped_.erase(swapped_.begin(), swapped_.lower_bound({.revision = covered_ + 1}));
  needs_check = false;  // An answer that still waits asks again.
}

}  // namespace tierswap
