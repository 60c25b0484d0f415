// Plays the operator of a host that has lost its drive. Such a host keeps its paged guests waiting
// for that drive until something changes, and here it never comes back. So this changes a VM whose
// guest waits, from a thread and a client of its own.
#pragma once

#include <thread>

#include "admin/admin.h"

namespace tierswap {

std::jthread give_up_lost_disks(std::unique_ptr<Admin> admin);

}  // namespace tierswap
