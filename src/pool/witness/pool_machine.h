// The machine on which a pool node is started. See boot.h.
#pragma once

#include "base/ids.h"

namespace tierswap {

struct PoolMachine {
  MachineId id = MachineId::unknown;
  bool takes_over = false;  // An operator wants it to serve in place of another machine.
};

}  // namespace tierswap
