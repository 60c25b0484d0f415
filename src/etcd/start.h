// Decides how a member starts etcd: from its disk as it is, or without it, as a learner.
#pragma once

#include "daemon/daemons.h"
#include "etcd/command_line.h"

namespace tierswap {

// Waits for the other members for as long as it takes, and may empty the data folder.
Result<EtcdStart> choose_start(const EtcdMemberConfig& config, EtcdOverride order);

}  // namespace tierswap
