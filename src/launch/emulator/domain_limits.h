// The limits that a libvirt domain names, as variables in its emulator's environment.
#pragma once

#include "base/result.h"
#include "format/messages.pb.h"

namespace tierswap::launch {

Result<pb::VmLimits> limits_of_domain();

// Refuses a variable that is named like one of these and is none, or a misspelt limit would not
// hold. It is for libvirt, which passes only the domain's variables; a shell may have any.
Result<> check_variable_names();

}  // namespace tierswap::launch
