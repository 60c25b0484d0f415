// The limits that a libvirt domain names, as variables in its emulator's environment.
#pragma once

#include "base/result.h"
#include "format/messages.pb.h"

namespace tierswap::launch {

Result<pb::VmLimits> limits_of_domain();

}  // namespace tierswap::launch
