// A host's NVM in this process's memory, so that hundreds of hosts leave the machine's disk to the
// pool. Nothing outlasts it. It belongs to its loop.
#pragma once

#include "io/nvm.h"
#include "replay/anonymous_memory.h"

namespace tierswap {

class MemoryNvm final : public Nvm {
 public:
  // Each durable write takes `sync_time`. That sets how many changes share a commit.
  MemoryNvm(Loop& loop, uint64_t bytes, Duration sync_time)
      : loop_(loop), memory_(bytes, AnonymousMemory::Sharing::none), sync_time_(sync_time) {}

  uint64_t size() const override { return memory_.bytes().size(); }
  bool is_new() const override { return is_new_; }
  Future<Result<Bytes>> read(uint64_t offset, uint64_t length) override;
  // Leaves every read to read().
  void read_here(std::span<NvmRead> /*reads*/, Callback meanwhile) override { meanwhile(); }
  Future<Result<>> persist(std::vector<NvmWrite> writes) override;
  void persist_apart(std::vector<NvmWrite> /*writes*/,
                     std::function<void(Result<>)> /*done*/) override {
    broken("only a pool node has a record log");
  }

 private:
  std::span<char> range(uint64_t offset, uint64_t length) const;

  Loop& loop_;
  AnonymousMemory memory_;
  const Duration sync_time_;
  bool is_new_ = true;
};

}  // namespace tierswap
