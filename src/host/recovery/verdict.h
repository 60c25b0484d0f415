// Decides how a host starts: rules 7 to 9 and 12 to 16 of lab/spec/ledger.md. This is a pure
// function of the evidence, which the start calls again whenever it has learnt more.
#pragma once

#include <map>
#include <set>

#include "format/host.pb.h"
#include "host/ledger/root.h"

namespace tierswap {

// Why a start cannot go on yet. An operator can end the waits that say so.
enum class Obstacle : uint8_t {
  none,
  objections,         // The rollback marker vouches for the disk, but others get a moment.
  etcd,               // Or trust-disk, unless the disk is old, blank or behind.
  pool,               // Likewise.
  other_machine,      // It needs --take-over.
  maybe_a_clone,      // Likewise.
  shared_key,         // It needs a key that the former machine lacks.
  restore,            // Or trust-disk.
  maybe_not_new,      // Likewise: only its config says that no pool has its pages.
  forgotten_set,      // Likewise: it has no pool, and etcd may have gone back.
  lost_witnesses,     // Likewise.
  other_last_writes,  // Likewise.
  old_by_a_backup,    // Or discard-pages.
};

struct Evidence {
  struct Disk {
    CommitCounter counter;
    pb::HostChange::StartState state;
    Serial witness_set;
    bool has_vms = false;
    bool has_swap_disks = false;
    bool has_drops = false;
    // The rollback marker, or a later change that this start has seen.
    std::optional<CommitCounter> marker;
    bool is_own_marker = false;
  };
  struct Answer {
    pb::Witness witness;
    pb::LedgerHead head;
    std::vector<pb::LedgerHead> root_heads;  // That the node has seen in etcd.
    Serial catalog;
    Epoch fence{};
    bool has_segments = false;
    bool has_manifest = false;
    pb::Bequest bequest;
    pb::LedgerHead bequeathed_head;
  };

  HostMachine machine;
  HardwareId hardware = HardwareId::unknown;
  bool looks_like_its_clones = false;
  bool is_standalone = false;
  KeyId key = KeyId::unknown;
  bool has_pool = true;
  bool has_external_etcd = false;
  Disk disk;
  std::optional<StoredRoot> etcd;
  // Each node that anybody names as a member, unless it is known to have left.
  std::map<PoolNodeId, std::optional<Answer>> members;
  std::set<PoolNodeId> left;
  std::vector<Answer> drained;   // Of those among them that still answer.
  bool is_late = false;          // Whoever is in reach has had time to answer.
  std::set<Obstacle> overruled;  // By an operator.
};

struct Verdict {
  enum class Action : uint8_t {
    resume,    // In the disk's own incarnation, with no need for etcd or the pool.
    reboot,    // The disk is current.
    catch_up,  // So it is, but the host has run on another since, which may have moved pages.
    recover,   // The disk is old or empty.
  };
  // Why the highest catalog may not be the newest.
  enum class Doubt : uint8_t { none, restore, unannounced_restore, lost, mixed, upgrade };

  Obstacle obstacle = Obstacle::none;
  std::vector<PoolNodeId> awaited;       // With Obstacle::pool, as far as they are known.
  Action action = Action::reboot;        // With an obstacle, by the evidence so far.
  Doubt doubt = Doubt::none;             // For the last two actions.
  bool outlasts_lease = false;           // A daemon on another machine may still have one.
  bool has_living_guests = false;        // The host last served in this boot.
  bool lacks_root = false;               // etcd has lost it, although it was not restored.
  bool may_have_rival = false;           // A successor, of which only its own daemon could tell.
  bool guests_can_settle_doubt = false;  // Paged ones can, for their own pages.
  bool is_mixed = false;                 // See StartState.
  uint32_t last_incarnation = 0;         // That anybody knows of.

  // What the first head of the new run says.
  CommitCounter last_change;
  bool is_open_ended = false;
  Epoch stands_in_for{};
  Serial catalog_floor;
  Serial recovered_from;
};

Verdict judge(const Evidence& evidence);

}  // namespace tierswap
