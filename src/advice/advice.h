// Works out each host's headroom of DRAM, and which paged guests to move where. These are pure
// functions, which the hosts' API and the operator's command share. See journal/496.
#pragma once

#include <map>

#include "api/resources.h"

namespace tierswap {

using HostStatuses = std::map<uint32_t, Result<pb::HostStatus>>;

struct Advice {
  struct Host {
    uint32_t id = 0;
    std::string why_closed;  // Empty if it takes guests.
    uint64_t capacity_bytes = 0;
    uint64_t promised_bytes = 0;
    uint64_t needed_bytes = 0;    // For its guests to meet the stall target. An estimate.
    uint64_t headroom_bytes = 0;  // For the working sets of further guests.
  };
  struct Step {
    std::string vm;
    uint32_t from = 0;
    uint32_t to = 0;              // The same, if it only needs a new entitlement.
    uint64_t resident_bytes = 0;  // The entitlement to give it there. Zero: the one that it has.
    std::string reason;
    uint64_t maximum_bytes =
        0;  // Its new maximum, if the entitlement would exceed the present one.
    // Its VM's name there. Empty if that is one which the operator adds for the move.
    std::string vm_there{};
  };

  std::vector<Host> hosts;  // Before the steps.
  std::vector<Step> steps;
  std::vector<uint32_t> unrelieved;  // The hosts that are still in need after them.
};

// No step leaves its target short of memory.
Advice advise(const HostStatuses& statuses);
api::Json advice_json(const Advice& advice);

// The part of a status that advise() uses, and that one host may learn of another.
pb::HostStatus load_in(const pb::HostStatus& status);

}  // namespace tierswap
