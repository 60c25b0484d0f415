// A start's verdict rests on what etcd said in one era (registry/era.h). A new era may mean that
// etcd had gone back before it said so: START_STAYS_IN_ITS_ERA in lab/spec/ledger.md. The shard
// owns the watch, and only the shard's loop may use it.
#pragma once

#include "base/task.h"
#include "io/machine.h"

namespace tierswap {

class EraWatch {
 public:
  explicit EraWatch(Machine machine) : machine_(machine) {}

  // Returns true as `work` ends, with nothing else run in between. Or cancels it soon after etcd
  // shows another era.
  Task<bool> run_within(uint64_t era, Task<> work);

 private:
  Task<> watch(uint64_t era, Promise<bool> outcome);

  Machine machine_;
  std::optional<Scope> working_;  // It outlives the call, since the work itself resumes the caller.
};

}  // namespace tierswap
