// Everything that a host shard or a pool node can reach of the world. It outlives them.
#pragma once

#include "io/key_value.h"
#include "io/loop.h"
#include "io/network.h"
#include "io/nvm.h"
#include "io/rollback_marker.h"

namespace tierswap {

struct Machine {
  Loop& loop;
  Nvm& nvm;
  RollbackMarker& rollback_marker;
  Network& network;
  KeyValue& etcd;
};

}  // namespace tierswap
