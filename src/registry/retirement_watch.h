// Stops a host or a pool node that an operator has retired. Safety does not depend on this: the
// rest of the cluster refuses a retired node whether it stops or not.
#pragma once

#include "io/machine.h"
#include "io/signal.h"
#include "registry/registry.h"
#include "registry/tuning.h"

namespace tierswap {

// Never returns. It writes nothing to the node's disk.
Future<> halt_as_retired(Machine machine, const std::string& node);

// Covers a node's start-up, which may wait for ever on an etcd that takes no changes from it.
// Afterwards the node reads the roster regularly anyway.
class RetirementWatch {
 public:
  RetirementWatch(Machine machine, std::string node);

  // Returns once etcd has said that the node is not retired, or has not answered promptly.
  Task<> first_check() { return checked_.wait_for(tuning::kFirstRetirementCheckTimeout); }

 private:
  Task<> check_loop(Machine machine, std::string node);

  Signal checked_;
  Scope scope_;
};

}  // namespace tierswap
