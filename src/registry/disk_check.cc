#include "registry/disk_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "registry/tuning.h"

namespace tierswap {
namespace {

void set_counter(pb::DiskRecord& record, CommitCounter counter) {
  record.set_incarnation(counter.incarnation);
  record.set_commits(counter.commits);
}

}  // namespace

DiskCheck::DiskCheck(Machine machine, Journal& journal, std::string disk_name)
    : machine_(machine), journal_(journal), registry_(machine.etcd), name_(std::move(disk_name)) {}

Task<Result<>> DiskCheck::consult_registry() {
  if (machine_.rollback_marker.read()) co_return {};
  for (Retry retry(machine_.loop, tuning::kDiskCheckRetry);; co_await retry.wait()) {
    const auto record = co_await registry_.disk(name_);
    if (!record) continue;
    add_evidence(counter_in(*record));
    co_return journal_.note_synced(evidence_);
  }
}

Task<DiskVerdict> DiskCheck::examine(uint32_t above) {
  publisher_.reset();  // It would take our own new incarnation for a successor's.
  const CommitCounter disk = journal_.counter();
  const std::optional<CommitCounter> last_acknowledged = machine_.rollback_marker.read();
  marker_confirms_disk_ = last_acknowledged && disk >= *last_acknowledged && disk >= evidence_ &&
                          disk.incarnation > above;
  const DiskVerdict verdict = marker_confirms_disk_ ? DiskVerdict{.incarnation = disk.incarnation}
                                                    : co_await take_incarnation(above);
  incarnation_ = verdict.incarnation;
  co_return verdict;
}

// A swap whose answer was lost may have issued an incarnation. It is skipped, never used.
Task<DiskVerdict> DiskCheck::take_incarnation(uint32_t above) {
  const CommitCounter disk = journal_.counter();
  const CommitCounter last_acknowledged = machine_.rollback_marker.read().value_or(CommitCounter{});
  CommitCounter blank_disk_entry;  // What this call recorded, which is no evidence of a loss.
  for (Retry retry(machine_.loop, tuning::kDiskCheckRetry);; co_await retry.wait()) {
    const auto record = co_await registry_.disk(name_);
    if (!record) continue;
    const CommitCounter furthest =
        std::max({disk, last_acknowledged, evidence_, counter_in(*record)});
    const bool lost_data = disk < furthest && furthest != blank_disk_entry;
    const uint32_t issued = std::max({record->issued(), furthest.incarnation, above}) + 1;

    // A crash before confirm() leaves a rollback marker that confirms the new incarnation, so the
    // node may serve without ever reaching the registry again. What we know now must therefore be
    // recorded now, and from here on a blank disk must count as lost.
    pb::DiskRecord desired = *record;
    desired.set_issued(issued);
    if (furthest.incarnation == 0) blank_disk_entry = {.incarnation = issued};
    set_counter(desired, furthest.incarnation == 0 ? blank_disk_entry : furthest);
    if (co_await registry_.swap_disk(name_, *record, desired)) {
      co_return DiskVerdict{.lost_data = lost_data, .incarnation = issued};
    }
  }
}

Task<> DiskCheck::confirm(bool insist) {
  ensure(journal_.counter().incarnation == incarnation_, "the incarnation is committed first");
  Retry retry(machine_.loop, tuning::kDiskCheckRetry);
  while ((insist || !marker_confirms_disk_) && !co_await publish_counter()) co_await retry.wait();
  publish_in_background();
}

Task<> DiskCheck::publish_loop() {
  for (;;) {
    co_await publish_counter();
    co_await machine_.loop.sleep(tuning::kCounterPublishInterval);
  }
}

// Starts from a fresh read each time, so it does not matter how an earlier swap ended.
Task<bool> DiskCheck::publish_counter(int retries) {
  const auto record = co_await registry_.disk(name_);
  if (!record) co_return false;
  const CommitCounter disk = journal_.counter();
  if (record->issued() > incarnation_ || counter_in(*record) > disk) {
    machine_.rollback_marker.erase();  // It must not confirm this disk at the next start.
    co_await machine_.loop.halt(fmt::format(
        "another process has served as {} since this disk did, or has started on another disk; "
        "run only one of them",
        name_));
  }

  // If etcd was restored from a backup, its older record is simply overwritten.
  pb::DiskRecord desired = *record;
  desired.set_issued(incarnation_);
  add_to_record(desired);
  published_ = counter_in(*record);
  set_counter(desired, disk);
  if (desired.SerializeAsString() == record->SerializeAsString()) co_return true;
  const Result<> swapped = co_await registry_.swap_disk(name_, *record, desired);
  if (failed_with(swapped, Code::conflict) && retries > 0)
    co_return co_await publish_counter(retries - 1);
  if (swapped) published_ = disk;
  co_return swapped.has_value();
}

}  // namespace tierswap
