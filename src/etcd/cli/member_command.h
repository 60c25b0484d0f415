// The command `tierswap etcd-member`.
#pragma once

#include "cli/command.h"

namespace tierswap {

void define_etcd_member(CLI::App& program);

}  // namespace tierswap
