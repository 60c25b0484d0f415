// The command `tierswap etcd announce-restore`, for an etcd that tierswap does not supervise.
#pragma once

#include "cli/command.h"

namespace tierswap {

void define_etcd_restore(CLI::App& program);

}  // namespace tierswap
