// Begins a new era (registry/era.h) when it sees an external etcd go back. etcd's revision never
// falls otherwise. This is only a backstop for `tierswap etcd announce-restore`: it is up to a
// second late, and sees nothing unless its process ran before the restore.
#pragma once

#include "io/linux/etcd_gateway.h"

namespace tierswap {

// Never returns.
Task<> watch_for_restores(Loop& loop, EtcdGateway& etcd, std::string cluster);

}  // namespace tierswap
