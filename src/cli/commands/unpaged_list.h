// Prints the hosts' QEMUs, with the memory that they hold outside paging.
#pragma once

#include "admin/admin.h"

namespace tierswap {

// All of those on hosts that serve. It prints no JSON unless each of them answers.
Result<> list_unpaged(Admin& admin, const ClusterView& view, bool as_json);

// For below the table of VMs: those that are not paged, or hold much besides, if there are any. A
// host that does not tell gets a warning.
void append_unpaged(Admin& admin, const ClusterView& view);

}  // namespace tierswap
