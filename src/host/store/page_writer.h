// Every change to a page that may have to wait: for an earlier change, for the catalog to let go of
// the page, or for room. Nothing is held while waiting, so the mover is never kept from making
// room; instead everything is checked again after each wait, and staged in the same breath.
#pragma once

#include "host/store/tiers.h"

namespace tierswap {

// Asked just before staging. If it says no, the change is dropped with `cancelled`.
using StillWanted = std::function<bool()>;

// Returns once the record is durably the page's, on local NVM.
Task<Result<>> store_page(Tiers tiers, VmState& vm, PageNo page, Version version, Bytes record,
                          Time deadline, StillWanted wanted = {});

// Returns once the pages' clearing is staged, which orders it but does not yet make it durable.
Task<Result<>> submit_clearing(Tiers tiers, VmState& vm, PageRange pages, Time deadline,
                               StillWanted wanted = {});

}  // namespace tierswap
