// Completes the records of guests that an earlier release has started, so that they keep their
// limits at a migration or a restore. Release 0.1.0 wrote no record, and 0.2.0 and 0.3.0 listed no
// DIMMs. Those two also needed etcd to apply some limits, and may have left them pending. It runs
// on the control loop.
#pragma once

#include "host/daemon/host_control.h"

namespace tierswap {

// It returns once every paged guest has attached again or has ended, and no limits are pending.
Task<> record_earlier_guests(Loop& loop, const HostConfig& config, HostControl& control);

}  // namespace tierswap
