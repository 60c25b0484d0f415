// Runs the shard on a thread of its own. Once started, it is never destroyed.
// Only the control loop may call its public methods, which post their work to the shard's loop.
#pragma once

#include <thread>

#include "daemon/real_machine.h"
#include "host/daemon/disk_probe.h"
#include "host/daemon/vm_sockets.h"
#include "host/shard/shard.h"

namespace tierswap {

class ShardThread {
 public:
  ShardThread(LinuxLoop& control, const HostConfig& config, HypervisorGroup guests);
  // For a daemon that replaces a running one, before start(). The first loads the index while the
  // other still serves, and changes nothing. The second follows once the other has ended. They
  // block, and run the shard's loop on the caller's thread.
  Result<> follow_running_daemon(const ShardOptions& options);
  Result<> take_over_disk();
  void start(ShardOptions options);

  // Ends when the shard serves. A shard that cannot start halts the process.
  Future<> serving() const { return serving_.future(); }

  // Ends when the shard's loop has run once more. A shard that is still starting may block its
  // thread for minutes to write out a file, so until it serves this ends at once.
  Future<> next_turn();

  // Answers soon even if the thread is stuck.
  Task<pb::ShardStatus> status();
  Duration longest_turn() const { return loop_.longest_turn(); }

  Future<Result<pb::VmSockets>> add_vm(pb::VmSpec spec);
  // `stored_bytes` is what the VM has swapped out, for the messages.
  Future<Result<pb::VmRemoved>> remove_vm(pb::RemoveVm request, uint64_t stored_bytes);
  Future<Result<>> confirm_removals();
  Future<Result<>> check_disk();  // Only once it serves.
  // `limits` has a quota: the present one, if that is to stay. Without one, only the swap rate is
  // set, and etcd learns of that later.
  Future<Result<>> set_vm(pb::VmLimits limits);
  Future<Result<pb::PageMap>> map_vm(std::string name);
  Future<Bytes> hot_pages(std::string vm, uint32_t count);
  Future<Result<>> override_start(pb::StartOverride order);
  void set_memory_cap(uint64_t bytes);

 private:
  Result<> open_machine(bool is_nvm_in_use);
  Result<> run_to_end(Task<Result<>> task);
  void run(ShardOptions options);
  Task<> serve(OwnerId owner);
  Task<> watch_arrivals(OwnerId owner);
  void ask_for_status();
  pb::ShardStatus status_on_shard();
  Task<Result<>> override_start_on_shard(pb::StartOverride order);
  Task<Result<pb::PageMap>> map_vm_on_shard(std::string name);
  Task<Bytes> hot_pages_on_shard(std::string vm, uint32_t count);
  Task<Result<pb::VmSockets>> add_vm_on_shard(pb::VmSpec spec);
  Task<Result<pb::VmRemoved>> remove_vm_on_shard(pb::RemoveVm request, uint64_t stored_bytes);
  Task<Result<>> confirm_removals_on_shard();
  Task<Result<>> check_disk_on_shard();
  Task<Result<>> set_vm_on_shard(pb::VmLimits limits);
  template <class T>
  Future<T> post_to_shard(Task<T> job);
  template <class T>
  Task<> relay(Task<T> job, Promise<T> done);

  // Used only by the control loop.
  LinuxLoop& control_;
  const HostConfig& config_;
  Promise<> serving_;
  bool is_serving_ = false;
  std::map<uint64_t, Promise<pb::ShardStatus>> status_callers_;  // By ticket.
  uint64_t last_ticket_ = 0;
  bool is_asking_ = false;
  Scope awaiting_successor_;

  // Used only by the shard's thread.
  LinuxLoop loop_;
  VmSockets sockets_;
  RealMachine real_;
  bool has_replaced_ = false;
  std::shared_ptr<StoredIndex> preloaded_;
  std::optional<Shard> shard_;
  std::optional<DiskProbe> disk_probe_;
  Signal arrival_has_asked_{loop_};
  Scope jobs_;

  std::thread thread_;
};

}  // namespace tierswap
