// `tierswap vm unpage`.
#pragma once

#include "admin/admin.h"

namespace tierswap {

// Returns once the VM's guest has all of its pages, and needs no daemon.
Result<> unpage_vm(Admin& admin, const std::string& name, uint64_t id);

}  // namespace tierswap
