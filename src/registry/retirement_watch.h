// Stops a host or a pool node that an operator has retired. This is a courtesy to the operator and
// to the node's guests: the rest of the cluster refuses a retired node whether it stops or not.
#pragma once

#include "io/machine.h"
#include "io/signal.h"
#include "registry/registry.h"

namespace tierswap {

// Never returns. It writes nothing to the node's disk.
Future<> halt_as_retired(Machine machine, const std::string& node);

// Covers a node's start-up, which may wait for ever on an etcd that takes no changes from it.
// Afterwards the node reads the roster regularly anyway.
class RetirementWatch {
 public:
  RetirementWatch(Machine machine, std::string node);

  // Returns once etcd has said that the node is not retired, or has not answered promptly.
  Task<> first_check() { return checked_.wait_for(kFirstCheckTimeout); }

 private:
  static constexpr Duration kFirstCheckTimeout = 250ms;

  Task<> keep_checking(Machine machine, std::string node);

  Signal checked_;
  Scope scope_;
};

}  // namespace tierswap
