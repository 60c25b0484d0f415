// Checksums of the values that etcd's keys are known to have had. They stay in memory, so a member
// that has no other to ask can tell an answer that comes from damage. The scrub adds what it has
// checked, and the proxy the swaps that it has seen succeed. Each does so on its own thread.
#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <vector>

#include "base/units.h"

namespace tierswap {

// What one revision has put under one key. That never changes while etcd runs.
struct ValueDigest {
  static ValueDigest of(uint64_t revision, ByteView key, ByteView value);
  auto operator<=>(const ValueDigest&) const = default;

  uint64_t revision = 0;
  uint64_t checksum = 0;
};

class KnownValues {
 public:
  bool contains(ValueDigest value) const;
  void add_swapped(ValueDigest value);
  // All that a database holds. It cannot change the revisions that an earlier one has covered.
  void set_checked(std::vector<ValueDigest> values);

  std::atomic<bool> needs_check = false;  // An answer waits for a value that is not known.

 private:
  mutable std::mutex mutex_;
  std::vector<ValueDigest> checked_;  // Sorted.
  std::set<ValueDigest> swapped_;
  uint64_t covered_ = 0;  // The newest revision that was checked.
};

}  // namespace tierswap
