// Ends the alarm of a database that has filled up with old values. etcd takes no writes while it
// lasts, and never ends it by itself.
#pragma once

#include "io/linux/etcd_gateway.h"

namespace tierswap {

// `self` leads to this member alone. It never returns. A database that is mostly current values is
// left to the operator, since it would soon be full again.
Task<> end_space_alarms(Loop& loop, EtcdGateway& self);

}  // namespace tierswap
