// The machine on which a pool node is started. See boot.h.
#pragma once

#include "base/hardware_id.h"
#include "base/ids.h"

namespace tierswap {

struct PoolMachine {
  MachineId id = MachineId::unknown;
  bool takes_over = false;  // An operator wants it to serve in place of another machine.
  BootId boot = BootId::unknown;
  HardwareId hardware = HardwareId::unknown;
  bool looks_like_its_clones = false;  // See daemon/hardware.h.
};

}  // namespace tierswap
