// A pool node's part as a *witness*: it stores each host's ledger, which is a head, a catalog and a
// manifest, and keeps the highest number of each. It never judges a ledger, and does not know whose
// witness it is. The host does both, by the rules in lab/spec/ledger.md. The node's loop owns this.
//
// Every answer names the node's boot and its disk, by random ids. Invariants: an answer tells only
// of what is durable. While the boot id stays the same, nothing that was answered is lost.
#pragma once

#include "pool/owners/catalogs.h"

namespace tierswap {

class LedgerStore {
 public:
  LedgerStore(Journal& journal, const PoolState& state, const SegmentStore& segments,
              Catalogs& catalogs)
      : journal_(journal), state_(state), segments_(segments), catalogs_(catalogs) {}

  // Both have passed their owner's fence. A record takes effect before the first wait.
  Task<pb::Reply> record(OwnerId owner, pb::LedgerRecord record);
  Task<pb::Reply> read(OwnerId owner, pb::ReadLedger request);

  // Returns whether this manifest, or a higher one, is durable with the next commit.
  bool add(OwnerId owner, const pb::SealedManifest& manifest);

 private:
  void add_what_0_1_0_left(OwnerId owner, pb::LedgerCopy& copy) const;

  Journal& journal_;
  const PoolState& state_;
  const SegmentStore& segments_;
  Catalogs& catalogs_;
};

}  // namespace tierswap
