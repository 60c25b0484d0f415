// A pool node's part as a *witness*: it stores each host's ledger, which is a head, a catalog and a
// manifest, and keeps the highest number of each. It never judges a ledger, and does not know whose
// witness it is. The host does both, by the rules in lab/spec/ledger.md. The node's loop owns this.
//
// Every answer names the node's boot and its disk, by random ids. Invariants: an answer tells only
// of what is durable. While the boot id stays the same, nothing that was answered is lost.
#pragma once

#include "pool/owners/catalogs.h"
#include "pool/witness/record_log.h"
#include "pool/witness/root_watch.h"

namespace tierswap {

class LedgerStore {
 public:
  LedgerStore(Machine machine, Journal& journal, const PoolState& state,
              const SegmentStore& segments, Fences& fences, Catalogs& catalogs, RecordLog& log)
      : journal_(journal),
        state_(state),
        segments_(segments),
        fences_(fences),
        catalogs_(catalogs),
        log_(log),
        roots_(machine, journal, state) {
    fences.on_raise = std::bind_front(&RecordLog::fence, &log);
  }

  void fold_log();  // Into the next commit.
  // Folds this host's records alone, and sends its next one through the loop and its checks.
  void bypass_log(OwnerId owner);
  void start() {
    scope_.spawn(fold_loop());
    roots_.start();
  }

  RootWatch& roots() { return roots_; }

  // Both have passed their owner's fence. A record takes effect before the first wait.
  Task<pb::Reply> record(OwnerId owner, Epoch epoch, pb::LedgerRecord record);
  Task<pb::Reply> read(OwnerId owner, pb::ReadLedger request);

  // Returns whether this manifest, or a higher one, is durable with the next commit.
  bool add(OwnerId owner, const pb::SealedManifest& manifest);

  // Merges it into the node's own, and returns once that is durable.
  Task<> inherit(OwnerId owner, pb::Bequest bequest);
  // For a drain: adds the node's own head to that. It then takes no record of the host again.
  Task<> bequeath(OwnerId owner);

 private:
  Task<> fold_loop();
  void fold(OwnerId owner, const pb::LedgerRecord& record);
  pb::Reply find_namesakes(const std::string& name) const;
  void add_what_0_1_0_left(OwnerId owner, pb::LedgerCopy& copy) const;

  Journal& journal_;
  const PoolState& state_;
  const SegmentStore& segments_;
  const Fences& fences_;
  Catalogs& catalogs_;
  RecordLog& log_;
  RootWatch roots_;
  std::set<OwnerId> bequeathing_;
  std::map<OwnerId, pb::Bequest> pending_bequests_;  // In place of the state's.
  Scope scope_;
};

}  // namespace tierswap
