// Keeps each host's newest catalog and manifest on three nodes that stay in the pool. A running
// host sees to that itself, so this matters while it is down. Each node lists what its peers hold,
// and copies what has too few holders, if it is its turn. The node's loop owns this.
//
// That is only for durability, and a copy is taken only with its host's signature. Heads, which
// tell a host that its disk is current, are copied only from a node that drains, and are kept
// apart.
#pragma once

#include "pool/membership/membership.h"
#include "pool/witness/ledger_store.h"

namespace tierswap {

class LedgerRepair {
 public:
  LedgerRepair(Loop& loop, Journal& journal, const PoolState& state, Catalogs& catalogs,
               LedgerStore& ledgers, const Membership& membership, Peers& peers)
      : loop_(loop),
        journal_(journal),
        state_(state),
        catalogs_(catalogs),
        ledgers_(ledgers),
        membership_(membership),
        peers_(peers) {}

  void start() { scope_.spawn(repair_loop()); }

  // Answers a peer's `list_ledgers`.
  pb::LedgerList list() const;

  // After a loss of data: copies whatever has too few holders, out of turn. Returns whom it heard.
  Task<std::set<PoolNodeId>> take_back();
  // For a drain: a host whose ledger is newer here than on two of the nodes that stay.
  Task<std::optional<OwnerId>> find_one_to_hand_over();
  // For a drain: bequeaths the heads on which hosts with these roots may rely. Returns a host whose
  // bequest is on fewer than two of the nodes that stay.
  Task<std::optional<OwnerId>> hand_over_heads(std::map<OwnerId, pb::LedgerRoot> roots);

 private:
  enum class Part : uint8_t { catalog, manifest };
  using Key = std::pair<OwnerId, Part>;
  using Numbers = std::map<PoolNodeId, Serial>;  // By the peers' own word.
  struct Survey {
    std::set<PoolNodeId> heard;
    std::map<Key, Numbers> held;
    std::map<OwnerId, std::map<PoolNodeId, pb::Bequest>> bequests;
  };
  // For how many rounds this has been the highest number, with too few holders.
  struct Shortage {
    Serial number;
    size_t rounds = 0;
  };

  Task<> repair_loop();
  Task<Survey> survey();
  Task<> repair(Key key, Numbers numbers, std::set<PoolNodeId> heard, bool waits_for_turn);
  Task<> copy_catalog(PoolNodeId peer, OwnerId owner);
  Task<> copy_manifest(PoolNodeId peer, OwnerId owner);
  Task<> inherit(const Survey& found);
  bool is_relied_on(OwnerId owner, const pb::LedgerRoot& root) const;
  Serial own_number(Key key) const;
  bool stays(PoolNodeId node) const;
  size_t staying_holders(const Numbers& numbers, Serial number) const;

  Loop& loop_;
  Journal& journal_;
  const PoolState& state_;
  Catalogs& catalogs_;
  LedgerStore& ledgers_;
  const Membership& membership_;
  Peers& peers_;
  std::map<std::pair<Key, PoolNodeId>, Shortage> shortages_;  // By the peer that offers it.
  decltype(shortages_) earlier_shortages_;
  Scope scope_;
};

}  // namespace tierswap
