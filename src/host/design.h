// Rivals of the shipped design, here to be measured against it. Only `sim storm` chooses them.
#pragma once

namespace tierswap {

struct Design {
  enum class Forwarding {
    inside,    // A manager in each pool node.
    apart,     // A relay of its own for each pool node.
    central,   // One relay for all.
    by_hosts,  // Each host sends both copies.
  };
  enum class Credit {
    ahead,
    per_segment,  // From the two managers, before each upload.
    per_page,     // From a manager, before each swap-out.
    ledger,       // From one key in etcd, before each upload.
  };

  Forwarding forwarding = Forwarding::inside;
  Credit credit = Credit::ahead;
};

}  // namespace tierswap
