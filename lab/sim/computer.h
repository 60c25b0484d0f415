// One simulated machine, with one process. It outlives the node that runs on it. To crash the node:
// kill() or lose_power(), destroy the node, boot(), and make a new one.
#pragma once

#include "io/machine.h"
#include "sim/disk.h"
#include "sim/world.h"

namespace tierswap::sim {

class Note final : public Witness {
 public:
  explicit Note(const Process& writer) : writer_(writer) {}

  std::optional<DiskMark> read() const override { return mark; }
  void write(DiskMark latest) override {
    if (writer_.alive()) mark = latest;
  }
  void erase() override {
    if (writer_.alive()) mark.reset();
  }

  std::optional<DiskMark> mark;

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

  Machine machine() { return {process, disk, witness, port, etcd}; }

  // SIGKILL. The witness stays, and so do unsynced writes, for now.
  void kill() {
    process.kill();
    disk.abandon_writes();
  }

  void lose_power() {
    port.lose_power();
    process.kill();
    disk.lose_power();
    witness.mark.reset();
  }

  void boot() {
    kill();
    port.regain_power();
    process.revive();
  }

  Process process;
  Disk disk;
  Note witness{process};
  Port port;
  EtcdClient etcd;
};

}  // namespace tierswap::sim
