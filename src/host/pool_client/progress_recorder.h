// Keeps the commit counter of a shard's disk recorded on the pool nodes, as DiskCheck does in the
// registry. A shard that has rebooted asks both, so either is enough to expose an old disk.
//
// The registry may be restored from a backup, so it counts only while a majority of the pool is out
// of reach. Each node gets the counter as soon as it is back, from here or from the registry.
//
// The same request carries the shard's epoch, so it also fences every earlier run of the shard,
// and a majority of the answers renews the lease.
//
// A node that has rebooted or lost data may have lost a successor's fence, and a restored registry
// does not give that back. So it is no part of a majority until it has copied the counters from
// half of the pool, which brings the successor's. The registry stands in meanwhile.
#pragma once

#include "host/lease/lease.h"
#include "host/pool_client/counter_labels.h"
#include "host/pool_client/pool_links.h"
#include "io/deadline.h"

namespace tierswap {

class ProgressRecorder {
 public:
  struct Disk {
    std::function<CommitCounter()> counter;
    std::function<Task<bool>(CommitCounter)> publish_in_registry;
    std::function<void(CommitCounter)> on_outrun;  // A pool node knows of this later counter.
    std::function<bool()> is_withheld;             // The counter must not be recorded yet.
    // The start has yet to ask a majority of the pool, which must keep what it has until then.
    std::function<bool()> awaits_pool_opinion;
    std::function<void(CommitCounter)> on_other_history;  // This host has not sent this change.
    std::function<uint32_t()> stamp;                      // See journal/sent_note.h.
  };

  ProgressRecorder(Machine machine, PoolLinks& links, Lease& lease, Disk disk);

  CounterLabels& labels() { return labels_; }

  // Returns once a majority of the members is fenced, and knows of no later counter than the
  // disk's.
  Task<> fence_majority();

  // Asks anew, and returns whether a majority has shown by the deadline that there is no successor.
  Task<bool> confirm_epoch(Time deadline);

  // Sends the present counter to the pool, and returns it.
  CommitCounter request_recording();
  // Returns once the present counter is on a majority of the members, or else in the registry. From
  // then on no daemon can start from an earlier copy of this disk, and none has done so before.
  // False if that has not happened by the deadline.
  Task<bool> record(Time deadline);
  // The same, but only the pool will do. Pool pages are destroyed only after this, since a restored
  // registry may have forgotten a successor that still needs them.
  Task<bool> record_in_pool(Time deadline);
  // Writes the present counter to the registry, whether or not the pool has it.
  Task<bool> record_in_registry() const;

  // Returns once the pool or the registry has shown that it can record a counter. A change that
  // needs recording asks this before it is committed, since it cannot be refused afterwards.
  Task<bool> await_reach(Deadline change);

 private:
  struct Node {
    CommitCounter recorded;
    CommitCounter checked;    // When it took this, it had no counter of another history.
    uint64_t connection = 0;  // On a later one, the node may have a new disk.
    bool is_caught_up = false;
    bool may_miss_successor = false;
    Time answered_at = Time::min();
    BootTime asked_at = BootTime::min();  // For that answer.
    std::optional<Time> sending_since;
    bool has_failed = false;  // Its last answer was an error, or late.
  };

  Task<> tick_loop();
  Task<> reconnect_loop();
  bool is_outrun_by(CommitCounter known) const;
  const pb::CommitCounter& with_signature(CommitCounter counter);
  bool passes_check(Node& node, CommitCounter counter, const pb::Progress& progress);
  bool needs_counter(const Link& link);
  Task<bool> ping(Link link);
  Task<> send(Link link);
  Task<> send_to_registry();
  void send_to_all();
  void review();
  void note_recorded(CommitCounter counter, Time answered_at);
  void count_answers();
  bool is_pool_in_reach();
  bool majority_has(CommitCounter counter);

  Loop& loop_;
  PoolLinks& links_;
  Lease& lease_;
  Disk disk_;
  CounterLabels labels_;
  Bytes last_encoded_;  // Without its label and signature.
  pb::CommitCounter last_signed_;
  CommitCounter wanted_;
  Time answer_wanted_since_ = Time::min();
  BootTime ask_since_ = BootTime::min();
  BootTime accepted_since_ = BootTime::min();
  // The highest counter that has counted as recorded, and when a recording last succeeded.
  CommitCounter safe_;
  Time answered_at_ = Time::min();
  std::map<PoolNodeId, Node> nodes_;
  bool is_sending_to_registry_ = false;
  NoProgressTimer no_progress_timer_;
  Signal recorded_;
  Scope scope_;
};

}  // namespace tierswap
