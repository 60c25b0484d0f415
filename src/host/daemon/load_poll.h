// Asks every host for its load, so that this one's API can give advice for the whole cluster.
#pragma once

#include "advice/advice.h"
#include "io/key_value.h"
#include "io/network.h"

namespace tierswap {

// Fails if etcd does not list the hosts. One that does not answer in time has an error of its own.
Task<Result<HostStatuses>> poll_loads(Loop& loop, Network& network, KeyValue& etcd);

}  // namespace tierswap
