// A running shard's side of its ledger: rules 1 to 6 and 11 of lab/spec/ledger.md. It sends heads,
// catalogs and manifests to the witnesses, has etcd stand in when too few of them answer, and tells
// its callers when a change counts. The shard owns it, and only the shard's loop may use it.
//
// Invariant: nothing leaves that is not durable on the shard's disk. So the true disk is never
// behind its ledger.
#pragma once

#include "host/lease/lease.h"
#include "host/ledger/catalog_maker.h"
#include "host/ledger/root.h"
#include "host/ledger/sent_heads.h"
#include "host/ledger/timeline.h"
#include "host/ledger/witness_group.h"
#include "io/deadline.h"

namespace tierswap {

class Ledger {
 public:
  // Another daemon has run this host since this one's disk did. With `is_disk_old`, it ran in the
  // same incarnation, so this disk has gone back together with its rollback marker.
  using OnSuperseded = std::function<void(bool is_disk_old)>;

  // The start must have committed its epoch, and a recovery must have filled the index.
  Ledger(Machine machine, LedgerOwner owner, PoolLinks& links, Index& index,
         IndexWriter& index_writer, Lease& lease, uint32_t catalog_part_segments,
         OnSuperseded on_superseded);

  // A start calls these in this order. The root waits, since it would name witnesses that have no
  // catalog yet.
  Task<> begin_recording(pb::Manifest manifest);
  Task<> await_first_catalog();
  // The start has heard those nodes, and the pool in that era.
  void begin_writing_root(std::optional<uint64_t> heard_era, std::vector<pb::Witness> heard);
  Task<> await_first_root();

  // ---- Changes ----

  struct Need {
    uint64_t drops = 0;        // That the change would make; see host/index/drop_list.h.
    bool leaves_pool = false;  // It takes a page out of the pool.
    bool operator==(const Need&) const = default;
  };
  // Returns once a quorum or etcd has shown that it can record such a change. A change asks this
  // before its commit, since it cannot be refused afterwards.
  Task<bool> await_reach(Deadline change, Need need);
  // The same at a glance, without asking anybody.
  bool seems_in_reach(Need need) const;

  // Returns once every durable commit counts, and the drops up to that number. From then on no
  // daemon can start on an earlier copy of this disk, and none has done so before.
  Task<bool> record(Time deadline, uint64_t drop = 0);
  // The same, but only the witnesses will do. Pool pages are destroyed only after this. Beyond
  // the deadline it waits for as long as a majority responds, however slowly.
  Task<bool> record_in_pool(Time deadline);
  // The same, but only etcd will do, and one failure ends it.
  Task<bool> record_in_registry();

  // A disk that comes back undoes a free whose drop does not count yet, so its page stays charged
  // until then. Returns the drop that record() must wait for before the VM may be taken to hold no
  // more than `pages`, or 0.
  uint64_t free_to_await(const VmState& vm, uint64_t pages) const;

  // ---- Catalogs ----

  CatalogMaker& catalogs() { return catalogs_; }
  // Returns once no recovery can go by an earlier catalog than the present one. False if there has
  // been no progress by the deadline.
  Task<bool> publish(Time deadline);
  // The same, but two nodes will do. That is enough where an earlier catalog could do no harm.
  Task<bool> publish_on_two(Time deadline);
  bool has_published() const { return final_catalog_ > 0; }
  bool can_publish() const { return seems_in_reach({.leaves_pool = true}); }
  // Whether two nodes take catalogs, but neither a third witness nor etcd is in reach.
  bool lacks_third_record() const;

  // ---- Manifests ----

  Epoch epoch() const { return links_.epoch(); }
  // Whether the host uses no pool. An empty list of members alone does not show that.
  bool is_without_pool() const { return !owner_.has_pool && links_.all().empty(); }
  // Returns the manifest's number, which is the last one's if it says the same.
  uint64_t publish(const pb::Manifest& manifest);
  // Whether a majority of the witnesses has that one or a later one, or there is no pool.
  bool has_manifest(uint64_t number) const { return manifest_ >= number || is_without_pool(); }
  // Returns has_manifest(), once that is true or the pool has had enough time.
  Task<bool> await_manifest(uint64_t number);
  bool has_any_node_manifest(uint64_t number) const {
    return has_manifest(number) || witnesses_.marks_of(Quorum::any_one).manifest >= number;
  }

  // ---- Eras ----

  // After a restore, this makes up for what etcd has forgotten of the host. It returns what it
  // still waits for, if anything. The roll call does not end without it.
  std::function<Task<std::string>(uint64_t restore)> on_restore;
  // Empty unless the shard owes a roll call since a restore, or another one is held up.
  std::string roll_call_waits_for() const;
  // A new process has none either, but that is no news until it has asked in vain.
  bool lacks_lease() const { return has_root_failed_ && !lease_.is_held(); }
  std::string lease_waits_for() const;  // If it has lapsed.
  bool awaits_order() const { return roll_call_ && roll_call_->needs_order; }
  void take_order();

 private:
  using Quorum = WitnessGroup::Quorum;
  struct RollCall {
    uint64_t era = 0;
    BootTime began;
    bool needs_order = false;
    bool has_order = false;
    std::string waits_for;
  };

  // ledger.cc
  uint64_t update_head();
  Serial floor() const;
  void note_sent(SentHeads& sent);
  void review_silence();
  void want(uint64_t LedgerMarks::* mark, uint64_t number);
  bool admits(PoolNodeId node, const pb::LedgerCopy& copy);
  bool is_from_lost_future(HeadPlace place, const pb::LedgerHead& head);
  void count_receipts();
  void settle_drops(uint64_t catalog);
  bool is_free(PageRef page) const;
  Task<bool> await_catalog(const uint64_t& reached, Time deadline);
  Task<> link_loop();
  Task<> head_loop();
  Task<> catalog_loop();

  // root_keeper.cc
  bool needs_root();
  void review_root();
  Task<> root_loop();
  Task<Result<>> update_root();
  bool has_successor(const StoredRoot& stored) const;
  bool has_gone_back(const StoredRoot& stored) const;
  bool owes_roll_call(const StoredRoot& stored) const;
  bool has_heard_pool(const StoredRoot& stored);
  pb::LedgerRoot make_root(const pb::LedgerRoot& former);
  void name_bystanders(pb::LedgerRoot& root, const pb::LedgerRoot& former) const;
  Task<> save_sets();
  Task<> restore_loop();

  Machine machine_;
  Loop& loop_;
  const LedgerOwner owner_;
  PoolLinks& links_;
  Index& index_;
  IndexWriter& index_writer_;
  Lease& lease_;
  const OnSuperseded on_superseded_;

  CatalogMaker catalogs_;
  pb::LedgerHead head_ = blank_head(owner_);
  pb::SealedHead sealed_head_;
  pb::SealedManifest sealed_manifest_;
  pb::Bequest bequeathed_;  // By drained witnesses that had no head of a successor.
  SentHeads sent_to_root_;
  std::map<PoolNodeId, SentHeads> sent_to_nodes_;

  LedgerMarks wanted_;
  uint64_t awaited_head_ = 0;
  uint64_t awaited_drops_ = 0;
  uint64_t awaited_catalog_ = 0;
  Time three_wanted_since_ = Time::min();
  Time recorded_at_ = Time::min();  // When record() last returned.

  // What counts.
  uint64_t counted_head_ = 0;
  uint64_t witnessed_head_ = 0;
  uint64_t counted_drops_ = 0;
  uint64_t stored_catalog_ = 0;  // Two nodes have had it.
  uint64_t final_catalog_ = 0;   // Three witnesses have had it, or it has been the root's floor.
  uint64_t manifest_ = 0;

  std::optional<StoredRoot> root_;  // Empty after a failure.
  std::optional<uint64_t> heard_era_;
  std::vector<pb::Witness> heard_at_start_;
  std::optional<RollCall> roll_call_;
  std::string restore_waits_for_;
  std::optional<uint64_t> made_up_for_;  // The restore for which `on_restore` has succeeded.
  uint64_t root_updates_begun_ = 0;
  uint64_t root_updates_ended_ = 0;
  uint64_t root_updates_wanted_ = 0;
  bool has_root_failed_ = false;  // At the last attempt.
  Time renumbered_at_ = Time::min();
  Time root_answered_at_ = Time::min();

  NoProgressTimer reach_timer_;
  NoProgressTimer catalog_timer_;
  Signal progress_;
  std::pair<uint64_t, uint64_t>
      announced_;  // The counted head and drops, when `counted_` last woke.
  Signal counted_;
  Signal root_wanted_;
  WitnessGroup witnesses_;
  Scope scope_;
};

}  // namespace tierswap
