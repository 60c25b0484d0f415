// What a starting shard waits for, and how an operator can end that wait. A shard never settles a
// doubt by itself at the risk of a wrong answer or of a surviving copy.
#pragma once

#include <optional>

#include "base/result.h"
#include "format/status.pb.h"
#include "io/signal.h"

namespace tierswap {

class StartWait {
 public:
  explicit StartWait(Loop& loop) : changed_(loop) {}

  // `what` completes "waiting for". `cost` says what the remedy would lose or put at risk. An
  // order about pool pages lapses unless its cost is still the same.
  void set(std::string what, pb::Remedy remedy = pb::NO_REMEDY, std::string cost = {},
           pb::Remedy other_remedy = pb::NO_REMEDY, std::string other_cost = {});
  const pb::ShardStatus& status() const { return status_; }

  // The operator's order. It fails unless that remedy is on offer, at the cost that the operator
  // has seen if one is given. It then holds until it is taken, or lapses.
  Result<> apply(pb::Remedy remedy, const std::optional<std::string>& seen_cost);
  bool is_applied(pb::Remedy remedy) const { return applied_ == remedy; }
  // For an order that covers only the cost that was stated for it. Returns whether it was given.
  bool take(pb::Remedy remedy);
  void forget_order();  // And withdraws those on offer.

  // Runs `work` to its end and returns true, or cancels it once the remedy is applied.
  Task<bool> unless_applied(pb::Remedy remedy, Task<> work);

 private:
  Task<> run(Task<> work, bool& done);

  pb::ShardStatus status_;
  pb::Remedy applied_ = pb::NO_REMEDY;
  std::string applied_cost_;
  Signal changed_;
};

}  // namespace tierswap
