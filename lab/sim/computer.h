// One simulated machine, with one process. It outlives the node that runs on it. To crash the node:
// kill() or lose_power(), destroy the node, boot(), and make a new one.
#pragma once

#include "io/machine.h"
#include "sim/disk.h"
#include "sim/signer.h"
#include "sim/world.h"

namespace tierswap::sim {

class MemoryMarker final : public RollbackMarker {
 public:
  explicit MemoryMarker(const Process& writer) : writer_(writer) {}

  std::optional<CommitCounter> read() const override { return counter; }
  void write(CommitCounter latest) override {
    if (writer_.alive()) counter = latest;
  }
  void erase() override {
    if (writer_.alive()) counter.reset();
  }
  UnrecordedSlots& unrecorded() override { return slots; }
  uint64_t& last_logged_batch() override { return logged_batch; }

  std::optional<CommitCounter> counter;
  UnrecordedSlots slots{};
  uint64_t logged_batch = 0;

 private:
  const Process& writer_;
};

struct Computer {
  // `name` is what its certificate says, such as "host/0" or "pool/2".
  Computer(World& world, std::string name, uint64_t nvm_bytes = 0)
      : process(world.scheduler, std::move(name)),
        disk(process, world.random(), nvm_bytes),
        port(world.fabric, process),
        etcd(world.etcd, process) {}
  ~Computer() { process.kill(); }

  Machine machine() { return {process, disk, rollback_marker, port, etcd, signer}; }

  // As SIGKILL does. The rollback marker survives, and so do unsynced writes until the power fails.
  void kill() {
    process.kill();
    disk.abandon_writes();
  }

  void lose_power() {
    port.lose_power();
    process.kill();
    disk.lose_power();
    rollback_marker.counter.reset();
    rollback_marker.slots = {};
    rollback_marker.logged_batch = 0;
  }

  void boot() {
    kill();
    port.regain_power();
    process.revive();
  }

  Process process;
  Disk disk;
  MemoryMarker rollback_marker{process};
  Port port;
  EtcdClient etcd;
  ChecksumSigner signer{process.name()};
};

}  // namespace tierswap::sim
