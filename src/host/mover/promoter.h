// Brings pool pages back to local NVM, within a write budget, and never while room is short.
#pragma once

#include <unordered_map>

#include "host/store/tiers.h"

namespace tierswap {

// Unchanged contents that return to a tier within this long count as ping-pong.
inline constexpr Duration kPingPongWindow = 60s;

class Promoter {
 public:
  Promoter(Tiers tiers, uint64_t bytes_per_second);

  // `contents` are the page's present ones. Gives up quietly if anything is in the way.
  Task<> promote(VmState& vm, PageNo page, PackedPage contents);
  bool promoted_lately(Version version) const;

 private:
  bool spend(uint64_t bytes);
  void remember(Version version);

  Tiers tiers_;
  uint64_t bytes_per_second_;
  Time paid_until_;
  std::unordered_map<Version, Time> promoted_at_;
  std::deque<std::pair<Version, Time>> history_;
};

}  // namespace tierswap
