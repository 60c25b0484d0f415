// Keeps a host's record in etcd: its address, and whether it is draining. The host is the record's
// only writer. It reads the flag once, so that a drain outlasts a restart or a lost disk, and from
// then on writes it back, so that it outlasts a restore of etcd. A note in the data folder
// keeps a drain that etcd forgets while the host is down. The note holds the drain's id, and counts
// for nothing if etcd lists that id as ended: the disk is then old. It belongs to the control loop.
#pragma once

#include <future>

#include "host/config/host_config.h"
#include "registry/registry.h"

namespace tierswap {

class Registration {
 public:
  Registration(Loop& loop, KeyValue& etcd, const HostConfig& config, MachineId machine);

  // Until etcd has first answered, it goes by the note.
  bool is_draining() const { return drain_.has_value(); }
  // Fails while the host is draining, or cannot find out whether it is.
  Task<Result<>> check_admits_vms();
  // It takes effect at once. After a failure it may not outlast a restart.
  Task<Result<>> set_draining(bool draining);

 private:
  Task<> note_drain();
  Task<bool> set_note(std::optional<uint64_t> drain);
  void set_drain(std::optional<uint64_t> drain);
  void note_ended(uint64_t drain);
  void merge_into(pb::HostRecord& record);
  Task<Result<>> write_record();
  Task<> write_loop();

  Loop& loop_;
  Registry registry_;
  const HostConfig& config_;
  MachineId machine_;
  std::optional<uint64_t> drain_;  // The id of the one that is in force.
  bool is_settled_ = false;        // By etcd's first answer, or by an order.
  std::vector<uint64_t> ended_;
  uint64_t drain_orders_ = 0;  // Not counting cancellations.
  std::optional<uint64_t> wanted_note_;
  std::shared_future<bool> noting_;
  Scope scope_;
};

}  // namespace tierswap
