// Reads the root from a start's verdict until its end. The shard owns the watch, and only the
// shard's loop may use it.
//
// The verdict rests on what etcd said in one era (registry/era.h). A new era may mean that etcd had
// gone back before it said so: START_STAYS_IN_ITS_ERA in lab/spec/ledger.md. The watch also answers
// a clone that calls for a rival (rule 9), as the ledger does later.
#pragma once

#include "host/ledger/root.h"

namespace tierswap {

class StartWatch {
 public:
  StartWatch(Machine machine, const LedgerOwner& owner) : machine_(machine), owner_(owner) {}

  // Returns true as `work` ends, with nothing else run in between. Or cancels it soon after etcd
  // shows another era, or has forgotten the epoch and so may renew a former machine's lease.
  Task<bool> run_within(uint64_t era, Epoch epoch, Task<> work);

 private:
  Task<> watch(uint64_t era, Epoch epoch, Promise<bool> outcome);

  Machine machine_;
  const LedgerOwner& owner_;
  std::optional<Scope> working_;  // It outlives the call, since the work itself resumes the caller.
};

}  // namespace tierswap
