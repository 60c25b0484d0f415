#include "pool/witness/boot.h"

#include <fmt/core.h>

#include <algorithm>

#include "format/plain.h"
#include "pool/store/changes.h"
#include "pool/witness/tuning.h"

namespace tierswap {

Boot::Boot(Machine machine, Journal& journal, const PoolState& state, PoolNodeId self,
           std::string address, std::string certificate, PoolMachine runs_on)
    : machine_(machine),
      journal_(journal),
      state_(state),
      registry_(machine.etcd),
      self_(self),
      address_(std::move(address)),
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
  const CommitCounter disk = journal_.counter();
  const CommitCounter marked = machine_.rollback_marker.read().value_or(CommitCounter{});
  const CommitCounter known = std::max(marked, counter_in(*stored));
  if (!runs_on_.takes_over) {
    if (const Result<> own = co_await check_machine(*stored, disk < known); !own)
      co_return fail(own);
  }
  incarnation_ = std::max({incarnation_, stored->issued(), known.incarnation}) + 1;
  if (const auto swapped = co_await swap_record(*stored); !swapped) co_return fail(swapped);
  co_return disk < known;
}

// A clone has the original's machine id, and another boot. Unlike a host, a pool node has no lease
// to wait out, so a clone is refused even if its disk is current.
Task<Result<>> Boot::check_machine(pb::DiskRecord stored, bool is_disk_old) {
  const auto refuse = [this](std::string_view why) {
    return fail(Code::fenced,
                fmt::format("{} {}. To run it here, stop its daemon on any other machine, and "
                            "start this one once with --take-over. If that daemon runs on, a new "
                            "page may be saved with only one copy that counts",
                            node_name(self_), why));
  };
  if (const MachineId last{stored.machine()}; last != MachineId::unknown && last != runs_on_.id) {
    co_return refuse(
        "last ran on another machine, or with another host name, machine id or runtime folder");
  }
  if (const BootId last{stored.machine_boot()}; last == BootId::unknown || last == runs_on_.boot)
    co_return {};
  const HardwareId hardware{stored.hardware()};
  if (are_different(hardware, runs_on_.hardware))
    co_return refuse("last ran on another machine, or with another board or network card");
  if (!may_be_clone_of(hardware, runs_on_.hardware, runs_on_.looks_like_its_clones)) co_return {};
  constexpr auto kMayBeAClone = ", and this machine's hardware does not show that it is no clone";
  if (is_disk_old)
    co_return refuse(fmt::format("has rebooted onto an old or empty disk{}", kMayBeAClone));
  const auto members = co_await registry_.pool_members();
  if (!members) co_return fail(members);
  const auto own = std::ranges::find(*members, std::to_underlying(self_), &pb::PoolMember::id);
  if (own == members->end() || own->address().empty() || own->address() == address_) co_return {};
  co_return refuse(fmt::format("last ran at {}{}", own->address(), kMayBeAClone));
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
  desired.set_machine_boot(std::to_underlying(runs_on_.boot));
  desired.set_hardware(std::to_underlying(runs_on_.hardware));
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
