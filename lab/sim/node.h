// A computer and the daemon that it runs, kept as a service manager would: a daemon that stops over
// a failed sync, a swapped or badly damaged disk or reads that failed in this very start is started
// again. One that stops for any other reason ends the simulation.
#pragma once

#include <array>
#include <deque>
#include <list>

#include "sim/computer.h"

namespace tierswap::sim {

class Node {
 public:
  // What the disk held, and an upper bound of its commit counter at that time.
  struct Snapshot {
    Image image;
    CommitCounter bound;
    Time taken_at{};
  };

  // A snapshot that a fault has put in place of the disk.
  struct Copy {
    Snapshot snapshot;
    Time put_in_at;
    bool has_run = false;  // A daemon has written to it.
  };

  struct Rollback {
    CommitCounter first_missing;
    Time taken_at;  // When the disk was as it is again now.
  };

  Node(World& world, std::string name, uint64_t nvm_bytes);
  Node(const Node&) = delete;
  virtual ~Node() = default;

  const std::string& name() const { return name_; }
  Computer& computer() { return computers_.back(); }
  MachineId machine_id() const { return MachineId{computers_.size()}; }  // Of that computer.

  void start();  // Unless it runs, or was destroyed by retire().
  void kill();
  void lose_power();
  void lose_rollback_marker();  // While the daemon is down. Its guests live on.
  void retire();
  // An operator is about to retire it by force. It can still be started, and must stop by itself.
  void expect_retirement() { retired_ = retired_by_force_ = true; }

  bool serving() const { return serving_; }
  bool retired() const { return retired_; }
  bool retired_by_force() const { return retired_by_force_; }
  bool running() const { return life_.has_value(); }
  uint64_t starts() const { return starts_; }

  uint64_t misreads() const;  // On all the computers that it has had.

  // Completes just after the node's next disk write or message, or after `limit`.
  Future<> next_output(Duration limit);
  void note_output();

  void take_snapshot();
  // The first copy that was taken before the present one, differs from it, and has run since.
  std::optional<Copy> earlier_copy_that_ran() const;

  std::vector<Snapshot> snapshots;
  std::optional<Copy> present_copy;
  std::vector<Copy> copies_that_ran;     // Since the cluster last healed.
  std::deque<uint64_t> written_offsets;  // One in each of the latest writes.
  // Where the two copies of the latest journal writes began.
  std::deque<std::array<uint64_t, 2>> mirrored_offsets;
  std::optional<Rollback> unnoticed_rollback;  // This host has not served since.
  // Nothing else can expose that disk, so the marker stays, and lose_power() only kills.
  bool needs_rollback_marker = false;
  // It may have been started on another disk meanwhile, and may stop, once, on finding the traces
  // of that. It has had time to find them when the cluster has healed.
  bool disk_was_swapped = false;
  bool disk_went_back = false;  // Since it last served. Hosts only.
  // This host has got an old disk, and has not served since. It may stop, once, when a pool node
  // that answers late tells it so.
  bool may_hear_of_old_disk = false;
  // A start of this host was cut short. If etcd has forgotten that start before the host served
  // again, the host may stop, once, when it meets its fence (N740). That may arrive late.
  bool has_lost_a_start = false;
  // By etcd and two pool disks. Its operator then gives --take-over again.
  bool move_may_be_forgotten = false;
  bool has_bad_sector = false;
  bool reads_have_failed = false;
  bool has_wrong_secret = false;  // From its next start on. Hosts only.
  // It has had more damage than a journal survives, and may refuse to start. If it cannot read the
  // disk, its operator copies what is readable. Refusals for damage are counted.
  bool may_refuse_disk = false;
  uint64_t refusals = 0;

 protected:
  // Makes the daemon and starts it.
  virtual Task<Result<>> run_daemon() = 0;
  virtual void destroy_daemon() = 0;
  virtual void on_machine_lost() {}

  // The present computer is left as it is, and a new one, still off, takes its place.
  void move_to_new_computer();

  World& world_;
  bool runs_with_wrong_secret_ = false;

 private:
  void add_computer();
  void note_write(const NvmWrite& write);
  void note_own_write(const NvmWrite& write);
  Task<> run();
  void on_daemon_stopped(const std::string& reason);

  std::string name_;
  uint64_t nvm_bytes_;
  std::list<Computer> computers_;
  std::vector<Promise<>> awaiting_output_;
  NvmWrite last_write_;
  uint64_t last_start_that_wrote_ = 0;
  uint64_t last_start_that_served_ = 0;
  uint64_t starts_ = 0;
  bool serving_ = false;
  uint64_t restores_at_first_start_ = 0;  // Of etcd, before the start that it lost.
  bool retired_ = false;
  bool retired_by_force_ = false;
  std::optional<Scope> life_;  // Empty while the daemon is down.
};

}  // namespace tierswap::sim
