// Reclaims the space of retired hosts.
//
// When a host's retirement is applied to the PoolState, that erases its catalogs, reservations and
// fences, and from then on nothing is accepted for it. This class then drops its segments, and the
// other parts' in-memory records of it. It also runs at every start, so a crash half way through
// leaves nothing behind.
#pragma once

#include "pool/owners/catalogs.h"
#include "pool/owners/fences.h"
#include "pool/owners/grants.h"
#include "pool/store/pool_state.h"
#include "pool/store/segment_store.h"

namespace tierswap {

class RetiredHosts {
 public:
  RetiredHosts(Loop& loop, Journal& journal, const PoolState& state, SegmentStore& store,
               Fences& fences, Grants& grants, Catalogs& catalogs)
      : loop_(loop),
        journal_(journal),
        state_(state),
        store_(store),
        fences_(fences),
        grants_(grants),
        catalogs_(catalogs) {}

  // Called when the membership has changed. It works in the background.
  void reclaim();

  pb::HostUsage usage_of(uint32_t host) const;

 private:
  Task<> reclaim(uint32_t host);

  Loop& loop_;
  Journal& journal_;
  const PoolState& state_;
  SegmentStore& store_;
  Fences& fences_;
  Grants& grants_;
  Catalogs& catalogs_;
  std::set<uint32_t> begun_;
  Scope scope_;
};

}  // namespace tierswap
