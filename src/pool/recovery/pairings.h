// Which other nodes this one may share a catalog with, and whose shared catalogs it has copied to a
// third node.
//
// A catalog may be on any two nodes, so the loss of two disks could hide the newest one. To rule
// that out, a node stops pairing with a partner that is absent, copies its catalogs to a third
// node, and has the registry record that. If both disks are lost later, the record proves that
// nothing was lost with them.
//
// The record must stay true when the partner returns. So every node has a term, a bar applies to
// the partner's terms so far, and a node that finds itself barred takes a higher term in the
// registry. The registry may forget that, so the node uses the term only once two peers have
// recorded it too (witnesses.h).
//
// Invariant: every catalog that this node shared with a partner whose term was below
// handed_over_below() was also put on a third node, and no such catalog will be accepted again.
#pragma once

#include "format/registry.pb.h"
#include "pool/store/pool_state.h"

namespace tierswap {

class Pairings {
 public:
  static constexpr uint64_t kEveryTerm = UINT64_MAX;  // The bar against a retired node.

  Pairings(Journal& journal, const PoolState& state) : journal_(journal), now_(state.pairings()) {}

  uint64_t term() const { return now_.term(); }
  uint64_t witnessed_term() const { return now_.witnessed_term(); }  // The one that it uses.
  uint64_t lost_term() const { return now_.lost_term(); }  // The term when it last lost data.
  uint64_t min_term(PoolNodeId partner) const { return of(partner).min_term(); }
  uint64_t handed_over_below(PoolNodeId partner) const { return of(partner).handed_over_below(); }

  // Each takes effect at once, and is durable with the next commit.
  void set_term(uint64_t term);  // The registry must have it already.
  void note_witnessed(uint64_t term);
  // A witness has this term on record. If it is above the node's own, it was lost with a disk.
  void recall_term(uint64_t term);
  void bar(PoolNodeId partner, uint64_t min_term);
  void note_handed_over(PoolNodeId partner);   // The bar must be durable already.
  void restore(const pb::DiskRecord& record);  // After a loss of data.

  // Adds to this node's record in the registry whatever it lacks.
  void copy_to(pb::DiskRecord& record) const;

 private:
  pb::Pairings::Partner of(PoolNodeId partner) const;
  void save();

  Journal& journal_;
  pb::Pairings now_;
};

}  // namespace tierswap
