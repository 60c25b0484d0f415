#include "pool/witness/boot.h"

#include <fmt/core.h>

#include <algorithm>

#include "format/plain.h"
#include "pool/store/changes.h"
#include "pool/witness/tuning.h"

namespace tierswap {

Boot::Boot(Machine machine, Journal& journal, const PoolState& state, PoolNodeId self,
           std::string certificate, PoolMachine runs_on)
    : machine_(machine),
      journal_(journal),
      state_(state),
      registry_(machine.etcd),
      self_(self),
      certificate_(std::move(certificate)),
      runs_on_(runs_on),
      start_(static_cast<uint32_t>(machine.loop.random())) {}

Task<Result<>> Boot::check_for_damage() {
  if (journal_.has_own_marker()) co_return {};
  for (Retry retry(machine_.loop, tuning::kBootRetry);; co_await retry.wait()) {
    if (const auto record = co_await registry_.disk(node_name(self_)))
      co_return journal_.note_synced(counter_in(*record));
  }
}

Task<Result<bool>> Boot::examine(bool has_whole_record_log) {
  const bool is_confirmed = has_whole_record_log && journal_.has_own_marker() &&
                            journal_.counter() >= machine_.rollback_marker.read();
  incarnation_ = journal_.counter().incarnation;
  ids_ = state_.witness();
  ids_.set_node(std::to_underlying(self_));
  if (!is_confirmed || ids_.boot() == 0) ids_.set_boot(machine_.loop.random() | 1);
  Result<bool> lost_data = false;
  if (!is_confirmed) {
    Retry retry(machine_.loop, tuning::kBootRetry);
    while (!(lost_data = co_await take_incarnation())) {
      if (failed_with(lost_data, Code::fenced)) co_return lost_data;
      co_await retry.wait();
    }
  }
  if (*lost_data || !has_whole_record_log || ids_.disk() == 0)
    ids_.set_disk(machine_.loop.random() | 1);
  co_return *lost_data;
}

// An attempt whose answer was lost may have issued an incarnation, which is then skipped.
Task<Result<bool>> Boot::take_incarnation() {
  const auto stored = co_await registry_.disk(node_name(self_));
  if (!stored) co_return fail(stored);
  if (const MachineId last{stored->machine()};
      last != MachineId::unknown && last != runs_on_.id && !runs_on_.takes_over) {
    co_return fail(
        Code::fenced,
        fmt::format("{} last ran on another machine, or with another host name, machine id or "
                    "runtime folder. To move it here, stop its daemon there, and start this one "
                    "once with --take-over. If that daemon runs on, a new page may be saved with "
                    "only one copy that counts",
                    node_name(self_)));
  }
  const CommitCounter disk = journal_.counter();
  const CommitCounter marked = machine_.rollback_marker.read().value_or(CommitCounter{});
  const CommitCounter known = std::max(marked, counter_in(*stored));
  incarnation_ = std::max({incarnation_, stored->issued(), known.incarnation}) + 1;
  if (const auto swapped = co_await swap_record(*stored); !swapped) co_return fail(swapped);
  co_return disk < known;
}

// A node joins the pool only once etcd has its counter, so the loss of its disk will show.
Task<> Boot::commit() {
  const bool needs_etcd =
      incarnation_ != journal_.counter().incarnation || !state_.members().contains(self_);
  journal_.append(pool_change::witness(ids_));
  journal_.set_incarnation(incarnation_);
  co_await journal_.durable();
  Retry retry(machine_.loop, tuning::kBootRetry);
  while (needs_etcd && !co_await publish()) co_await retry.wait();
  scope_.spawn(publish_loop());
}

Task<> Boot::publish_loop() {
  for (;; co_await machine_.loop.sleep(tuning::kPoolCounterInterval))
    std::ignore = co_await publish();
}

// A restored etcd may issue an incarnation twice, but never to the same boot.
Task<Result<>> Boot::publish() {
  const auto stored = co_await registry_.disk(node_name(self_));
  if (!stored) co_return fail(stored);
  const bool is_issued_twice =
      stored->issued() == incarnation_ && stored->boot() != 0 && stored->boot() != ids_.boot();
  if (stored->issued() > incarnation_ || is_issued_twice ||
      counter_in(*stored) > journal_.counter()) {
    co_await journal_.erase_marker();  // It must not confirm this disk at the next start.
    co_await machine_.loop.halt(fmt::format(
        "another process has served as {} since this disk did, or has started on another disk; "
        "run only one of them",
        node_name(self_)));
  }
  co_return co_await swap_record(*stored);
}

Task<Result<>> Boot::swap_record(pb::DiskRecord stored) {
  pb::DiskRecord desired = stored;
  desired.set_issued(incarnation_);
  desired.set_boot(ids_.boot());
  desired.set_machine(std::to_underlying(runs_on_.id));
  desired.set_certificate(certificate_);
  const CommitCounter furthest =
      std::max({counter_in(stored), journal_.counter(),
                machine_.rollback_marker.read().value_or(CommitCounter{})});
  desired.set_incarnation(furthest.incarnation);
  desired.set_commits(furthest.commits);
  if (Bytes& starts = *desired.mutable_starts(); !starts.ends_with(view_of(start_))) {
    starts += view_of(start_);
    starts.erase(0, starts.size() - std::min(starts.size(), kMaxStartsBytes));
  }
  if (desired.SerializeAsString() == stored.SerializeAsString()) co_return {};
  co_return co_await registry_.swap_disk(node_name(self_), std::move(stored), std::move(desired));
}

}  // namespace tierswap
