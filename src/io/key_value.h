// The interface to etcd. Every call is linearizable and ends within a few seconds. The error
// `unreachable` leaves open whether a change was, or will yet be, made. Revisions are not exposed,
// because they go back when etcd is restored from a backup.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "base/task.h"
#include "io/operator_key.h"
#include "io/unusable_evidence.h"

namespace tierswap {

class KeyValue {
 public:
  using Value = std::optional<std::string>;  // Empty: the key is absent.

  // A condition on another key than the one that is changed.
  struct Guard {
    std::string key;
    Value value;
  };

  // The most that a swap's two values may hold together. A member's proxy drops a larger request.
  static constexpr size_t kMaxSwapBytes = 22'000;

  virtual ~KeyValue() = default;

  virtual Task<Result<Value>> get(std::string key) = 0;
  virtual Task<Result<std::map<std::string, std::string>>> list(std::string prefix) = 0;

  // Creates, changes or deletes the key if it holds `expected`, and fails with `conflict` if not.
  virtual Task<Result<>> swap(std::string key, Value expected, Value desired) = 0;
  // The same, but it also fails with `conflict` unless the guard's key holds its value at that
  // moment. Only an operator's key may ask for this.
  virtual Task<Result<>> swap_while(Guard guard, std::string key, Value expected,
                                    Value desired) = 0;

  // For the records that etcd itself is not trusted with.
  virtual OperatorKey& operator_key() = 0;

  UnusableEvidence unusable_records;  // Whoever reads a record notes it here.
  bool is_external = false;           // No supervisor then begins an era when etcd goes back.
};

}  // namespace tierswap
