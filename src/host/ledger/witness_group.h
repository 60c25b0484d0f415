// The pool nodes to which a shard sends its ledger: its witnesses, and those that are about to
// become such. It adds up their receipts, and proposes a new set when one has rebooted, failed or
// left. The ledger owns it, on the shard's loop.
//
// Invariant: from a proposal until etcd is known to have it, a quorum is one of both sets.
#pragma once

#include "host/ledger/witness_link.h"

namespace tierswap {

class WitnessGroup {
 public:
  enum class Quorum : uint8_t {
    any_one,    // Of all the nodes, in whatever boot.
    any_two,    // Likewise.
    majority,   // Of the set.
    three,      // Likewise.
    roll_call,  // A majority, or one in a pool of two: FENCE_ON_TWO.
  };

  WitnessGroup(Loop& loop, PoolLinks& links, WitnessLink::Source source,
               pb::HostChange::WitnessSets sets)
      : loop_(loop), links_(links), source_(std::move(source)), sets_(std::move(sets)) {}

  // Call it whenever the pool's members change, and now and then. With `everyone`, it keeps a link
  // to each member.
  void review_links(bool everyone);
  void send_what_is_wanted();

  LedgerMarks marks_of(Quorum quorum) const;
  bool holds_for(Quorum quorum, bool (WitnessLink::*holds)() const) const;
  bool responds(Quorum quorum) const;

  // The members that have not accepted the epoch since then.
  std::vector<PoolNodeId> unheard_since(BootTime since) const;
  // The witnesses that have left the pool without a bequest, or answer with another disk id.
  size_t count_lost(const pb::Bequest& bequeathed) const;
  void read_again();

  const pb::HostChange::WitnessSets& sets() const { return sets_; }
  const pb::WitnessSet& latest() const {
    return sets_.has_proposed() ? sets_.proposed() : sets_.current();
  }
  bool would_propose() { return better_set().has_value(); }
  // Returns whether there is a new proposal. It must be durable before etcd hears of it.
  bool propose(Serial number);
  // For a host without a pool. No quorum depends on this one, so it need not be durable.
  void propose_empty_set(Serial number);
  void adopt_proposal();

 private:
  template <class Value>
  auto reached_by(Quorum quorum, Value value) const;
  bool is_fit(WitnessLink& link);
  std::optional<pb::WitnessSet> better_set();

  Loop& loop_;
  PoolLinks& links_;
  const WitnessLink::Source source_;
  pb::HostChange::WitnessSets sets_;
  std::map<PoolNodeId, WitnessLink> nodes_;
};

}  // namespace tierswap
