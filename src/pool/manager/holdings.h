// What a pool node holds and whom it knows: the passive parts, which the manager's activities all
// work on. They outlive those activities.
#pragma once

#include "pool/manager/catalogs.h"
#include "pool/manager/host_counters.h"
#include "pool/manager/pairings.h"
#include "pool/manager/pool_node.h"
#include "pool/manager/rebalancer.h"
#include "pool/manager/rollback_check.h"

namespace tierswap {

struct Holdings {
  // The journal has been opened, and not yet started.
  Holdings(Machine machine, Journal& journal, PoolState& state, const PoolNodeOptions& options)
      : options(options),
        loop(machine.loop),
        journal(journal),
        state(state),
        store(machine.nvm, journal, state),
        fences(journal, state),
        pairings(journal, state),
        grants(journal, state, store),
        catalogs(journal, state, fences, grants),
        peers(machine, options.id, options.repair_after, [this] { return grants.room(); }),
        host_counters(journal, state, peers),
        rollback_check(machine.loop, journal, state, peers),
        partners(state, store, peers),
        membership(machine, journal, state, options.id, options.advertise),
        outgoing(membership, store, grants, peers, partners) {}

  const PoolNodeOptions& options;
  Loop& loop;
  Journal& journal;
  const PoolState& state;
  SegmentStore store;
  Fences fences;
  Pairings pairings;
  Grants grants;
  Catalogs catalogs;
  Peers peers;
  HostCounters host_counters;
  RollbackCheck rollback_check;
  ReplicaTracker partners;
  Membership membership;
  Rebalancer outgoing;
};

}  // namespace tierswap
