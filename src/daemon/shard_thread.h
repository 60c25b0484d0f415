// Runs one shard on a thread of its own, for the rest of the process's life: it is never destroyed.
// Its methods are for the control loop, and are carried out on the shard's.
#pragma once

#include <thread>

#include "daemon/vm_sockets.h"
#include "host/shard.h"

namespace tierswap {

class ShardThread {
 public:
  ShardThread(LinuxLoop& control, const HostConfig& config, nbd::Borrowed& borrowed,
              ShardOptions options);

  // Ends when the shard serves. A shard that cannot start halts the process.
  Future<> serving() const { return serving_.future(); }

  // Answers soon even if the thread is stuck.
  Task<pb::ShardStatus> status();

  Future<Result<>> add_vm(pb::VmSpec spec);
  Future<Result<>> remove_vm(std::string name);
  // `limits` always has a quota: the present one, if that is to stay.
  Future<Result<>> set_vm(pb::VmLimits limits);
  Task<Result<pb::PageMap>> map_vm(std::string name);

 private:
  void run(ShardOptions options);
  Task<> start();
  pb::ShardStatus status_here();
  Task<Result<>> map_vm_here(std::string name, std::shared_ptr<pb::PageMap> map);
  Task<Result<>> add_vm_here(pb::VmSpec spec);
  Task<Result<>> set_vm_here(pb::VmLimits limits);
  Future<Result<>> run_there(std::function<Task<Result<>>()> job);
  Task<> relay(Task<Result<>> task, Promise<Result<>> done);

  // The control loop's.
  LinuxLoop& control_;
  const HostConfig& config_;
  Promise<> serving_;
  uint32_t unanswered_ = 0;

  // The thread's.
  LinuxLoop loop_;
  VmSockets sockets_;
  std::optional<Shard> shard_;
  Scope jobs_;

  std::thread thread_;
};

}  // namespace tierswap
