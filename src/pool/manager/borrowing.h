// Checks a host's claim that a put of last resort is within its total reservation, before that put
// takes room that other hosts have reserved. A node has only its own share of that total, so it
// asks its peers what the host has reserved and stored there. The node's loop owns this.
//
// A member that is silent, drains, has lost data or has left cannot tell. No node holds more than
// half of a reservation, so with one such member the total is at most twice what the rest hold.
// With two it could be anything, and the host is believed. A member that has left counts only until
// the host has had its whole reservation on the others.
//
// Only what the host has put itself counts. A repair's copy may be a third, soon to be trimmed.
#pragma once

#include "pool/membership/peers.h"
#include "pool/owners/grants.h"

namespace tierswap {

class Borrowing {
 public:
  Borrowing(const PoolState& state, const SegmentStore& store, const Grants& grants, Peers& peers)
      : state_(state), store_(store), grants_(grants), peers_(peers) {}

  // Whether the request is a put that fits only into other hosts' reservations.
  bool is_needed_for(const pb::Request& request, uint64_t segment_bytes) const;
  // Unless this refuses, the caller adds the segment before it waits.
  Task<Result<>> check(OwnerId owner, uint64_t segment_bytes);
  pb::HostUsage usage_of(OwnerId owner) const;  // This node's answer to a peer that checks.

 private:
  bool keeps_its_shares(PoolNodeId node) const;

  const PoolState& state_;
  const SegmentStore& store_;
  const Grants& grants_;
  Peers& peers_;
  // The puts that are being checked count as stored, so of two at once the later sees the earlier.
  std::map<OwnerId, uint64_t> checking_;
};

}  // namespace tierswap
