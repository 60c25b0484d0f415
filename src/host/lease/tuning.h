// The tuning constants of a host's lease.
#pragma once

#include "base/units.h"

namespace tierswap::tuning {

// So long may a host hear nobody, and still serve swap disks. A successor goes by its own value, so
// no release may lower this while daemons with a higher one run.
constexpr Duration kLeaseTerm = 30s;
// The holder's clock may run up to 10% slow.
constexpr Duration kLeaseSuccessorWait = kLeaseTerm * 10 / 9 + 1ms;
// A lease of this age is worth a request of its own, which then has 20 s to be answered.
constexpr Duration kLeaseRenewalAge = 10s;

}  // namespace tierswap::tuning
