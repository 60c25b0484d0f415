// Checks whether a node's disk holds every commit that the node has acknowledged. The evidence is
// the disk's commit counter, which the journal writes to the rollback marker at every commit, and
// this class to the registry every second. Each host shard and each pool node owns one, on its
// loop.
//
// A node that has started its journal calls examine(). It then commits the incarnation together
// with its reaction to the verdict, calls confirm(), and only then serves requests.
//
// A host that recovers makes every other copy of its disk old, and only that copy has its local
// pages. So a host's counters name their machine, and a machine that was replaced does not recover.
// The registry may forget which machines those are, so the host's disk and the pool know them too.
// A clone cannot be told from the same machine after a reboot, so both wait for the last lease.
// A host signs its record, and neither believes nor replaces one that it cannot verify.
//
// Each publication is followed by a read of the era (era.h). It records the counter, and renews
// a lease, only if the node has heard the pool in that era.
#pragma once

#include "format/plain.h"
#include "io/signal.h"
#include "journal/journal.h"
#include "registry/registry.h"

namespace tierswap {

struct DiskVerdict {
  bool lost_data = false;  // Old or empty, after the node had served.
  uint32_t incarnation = 0;
  // With a new incarnation: the last change that any source knows of, and whether any knows of a
  // later commit than the disk has.
  CommitCounter last_change;
  bool is_overtaken = false;
};

class DiskCheck {
 public:
  DiskCheck(Machine machine, Journal& journal, std::string disk_name, HostMachine host = {});

  // Adds the node's own fields to each record that is published, so that they are restored if
  // the registry loses them.
  std::function<void(pb::DiskRecord&)> add_to_record = [](pb::DiskRecord&) {};

  // For a pool node: has each record name this start, by a random number. See DiskRecord.starts.
  void name_start(uint32_t random) { start_ = view_of(random); }

  // If set, it is called with a change that the registry has in this incarnation, and that neither
  // this process nor an earlier one on this disk can have sent. That record is never overwritten.
  std::function<void(CommitCounter)> on_other_history;

  // Called each time the registry shows that no other process has taken this one's place, with the
  // time at which it was asked.
  std::function<void(BootTime)> on_accepted = [](BootTime) {};

  // A daemon on another machine may still have a lease. examine() sets this, and the host clears it
  // once it has waited. It is published, so that the loss of the disk does not cut that wait short.
  bool follows_another_machine = false;

  // A host's StartState.confirmed_after. If the registry has issued an incarnation since a restore
  // that this disk has not noted, then it went to another disk, however low it is.
  uint64_t confirmed_after = 0;

  // Encodes each counter that is left for the pool, just before it is written. `is_unbroken` says
  // that the registry has answered each time since the last one, and has not gone back.
  std::function<pb::CommitCounter(CommitCounter, bool is_unbroken)> encode_for_pool;

  // Tells it of a counter that the disk has reached according to another source.
  void add_evidence(CommitCounter counter) { evidence_ = std::max(evidence_, counter); }

  // Tells it of a machine that has run the host, according to another source.
  void add_machine(MachineId machine);
  // Those, and after examine() also this one and those that the registry names.
  const std::set<MachineId>& machines() const { return machines_; }

  // Before the journal starts. After a reboot, waits for the registry and passes its counter to
  // Journal::note_synced(), which fails if the disk may be damaged. Otherwise returns at once.
  Task<Result<>> consult_registry();

  // If the rollback marker confirms the disk, keeps the incarnation and needs no registry.
  // Otherwise waits for the registry, and takes a new incarnation, which is also above `above`. It
  // may be called again, to get past an incarnation that turned out to be taken. If the host last
  // ran on another machine, it halts the node and leaves the registry as it is, unless it takes
  // over.
  Task<DiskVerdict> examine(uint32_t above = 0);

  // Records a new incarnation in the registry, and publishes the counter there from then on. Halts
  // the node as soon as another process has taken a later incarnation. With `insist`, it waits
  // for the registry even if the rollback marker has confirmed the disk.
  Task<> confirm(bool insist = false);
  // The same without any wait, for an operator's override.
  void publish_in_background() { publisher_.emplace().spawn(publish_loop()); }

  // Publishes at once, and leaves this counter, which the disk has reached, for the pool nodes to
  // copy. False if the registry did not take it.
  Task<bool> publish_for_pool(CommitCounter counter);
  // The highest counter that this process has seen the registry hold.
  CommitCounter published() const { return published_; }
  // The highest that it has published in an era in which it had heard the pool.
  CommitCounter recorded() const { return recorded_; }
  // A new incarnation will be above this one, even if the registry has forgotten issuing it.
  void note_issued(uint32_t incarnation) { known_issued_ = incarnation; }
  // Has the background task publish this counter, which the disk has reached, without its usual
  // pause. It calls `on_published` after each success.
  void publish_soon(CommitCounter counter);
  std::function<void()> on_published = [] {};
  // When that task began the first attempt that has failed since the last success, or kNever. One
  // that is merely slow does not count.
  Time unanswered_since() const { return unanswered_since_; }

  // These three go by the last publication. A pool node owes a roll call only after a restore.
  bool owes_roll_call() const;
  Task<pb::Era> until_roll_call_is_owed();
  const pb::RollCall& last_roll_call() const { return roll_call_; }
  Task<bool> publish_roll_call(pb::RollCall note);
  // Era.restore when this process took its incarnation, if it has taken one.
  std::optional<uint64_t> issued_in() const { return issued_in_; }

 private:
  bool registry_counts() const;
  CommitCounter own_counter() const;
  bool ran_elsewhere(CommitCounter counter) const;
  bool was_replaced() const;
  bool knows_other_machines() const { return machines_.size() > machines_.count(host_.id); }
  bool may_follow_another_machine(const pb::DiskRecord& record, uint32_t last_issued) const;
  void add_machines_of(const pb::DiskRecord& record);
  void add_start_to(pb::DiskRecord& record) const;
  Task<Result<pb::DiskRecord>> read_record();
  Task<Result<>> swap_record(pb::DiskRecord stored, pb::DiskRecord desired);
  Task<DiskVerdict> take_incarnation(uint32_t above);
  Task<Result<bool>> has_successor_since_restore(uint64_t issued_in);
  void leave_for_pool(pb::DiskRecord& record);
  Task<bool> publish_counter(std::optional<pb::RollCall> note = {}, int retries = 2);
  Task<> publish_loop();

  Machine machine_;
  Journal& journal_;
  Registry registry_;
  std::string name_;
  HostMachine host_;
  Bytes start_;
  uint32_t incarnation_ = 0;
  CommitCounter evidence_;
  std::set<MachineId> machines_;
  bool may_lack_machines_ = false;
  CommitCounter published_;
  CommitCounter recorded_;
  pb::Era era_;
  pb::RollCall roll_call_;
  std::optional<uint64_t> issued_in_;
  uint64_t past_restore_ = 0;  // One that is known not to be the last.
  std::optional<CommitCounter> wanted_for_pool_;
  std::optional<pb::CommitCounter> for_pool_;  // Signed.
  bool is_unbroken_ = false;
  CommitCounter wanted_soon_;
  uint32_t known_issued_ = 0;
  Time unanswered_since_ = kNever;
  bool marker_confirms_disk_ = false;
  Signal wanted_;
  Signal era_read_;
  std::optional<Scope> publisher_;
};

}  // namespace tierswap
