// Completes the records of guests that an earlier release has started, so that they keep their
// limits at a migration or a restore. Release 0.1.0 wrote no record, and 0.2.0 listed no DIMMs. It
// runs on the control loop.
#pragma once

#include "host/daemon/host_control.h"

namespace tierswap {

// It returns once every paged guest has attached again, or has ended.
Task<> record_earlier_guests(Loop& loop, const HostConfig& config, HostControl& control);

}  // namespace tierswap
