// A restored or emptied etcd begins a new history, but a disk of the former one may turn up again.
// Members that catch up compare logs by their terms (see catch_up.h), so a new history begins at a
// term that no former one has reached: the number of milliseconds since 1970.
#pragma once

#include "etcd/member_config.h"

namespace tierswap {

// Raises the term on this member's disk, durably. etcd must not be running.
Result<> begin_new_history(const EtcdMemberConfig& config);

// The same for a disk that may be empty, which etcd would begin at term 1. It leaves etcd's
// sockets.
Result<> begin_first_history(const EtcdMemberConfig& config);

}  // namespace tierswap
