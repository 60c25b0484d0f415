#include "registry/disk_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "format/furthest_counter.h"
#include "format/manifest.h"
#include "registry/signatures.h"
#include "registry/tuning.h"

namespace tierswap {
namespace {

constexpr auto kWasReplaced =
    "this machine was replaced: its host has since been started on another, so this disk is old. "
    "Nothing was changed elsewhere. Disable this service. To move the host here instead, stop its "
    "other daemon and start this one once with --take-over, which gives up every page that is not "
    "in the pool if anything was written on the other machine. Clients that stay connected to a "
    "daemon there can go on reading old pages. If the host has no pool, only etcd knows of the "
    "move, so wipe "
    "the other machine's disk: it could serve old pages if etcd's disks ever go back";
constexpr auto kRanElsewhere =
    "this host last ran on another machine, or this one has a new name, and nothing shows that its "
    "daemon has stopped. Nothing was changed elsewhere. Stop that daemon or switch its machine "
    "off, and start this one once with --take-over. If it still runs, clients that stay connected "
    "to it can go on reading old pages. If the host has no pool, only etcd knows of the move, so "
    "wipe "
    "the other machine's disk: it could serve old pages if etcd's disks ever go back";

// Stands among a host's machines for all its earlier boots, since each may have been a clone's.
constexpr MachineId kEarlierBoots{0x6f6c64626f6f7473};

bool names_other_boot(const pb::DiskRecord& record, BootId own) {
  return BootId{record.boot()} != own && BootId{record.boot()} != BootId::unknown;
}

// No boot recurs, so one that came between two starts in this boot was another machine's.
bool names_as_former(const pb::DiskRecord& record, BootId own) {
  return own != BootId::unknown && BootId{record.former_boot()} == own;
}

void set_boot(pb::DiskRecord& record, BootId own) {
  if (names_other_boot(record, own)) record.set_former_boot(record.boot());
  record.set_boot(std::to_underlying(own));
}

bool lists_as_former(const pb::DiskRecord& record, uint64_t machine) {
  return std::ranges::count(record.former_machines(), machine) > 0;
}

bool is_full_of_machines(const pb::DiskRecord& record) {
  return record.former_machines_size() >= kMaxFormerMachines;
}

void set_counter(pb::DiskRecord& record, CommitCounter counter) {
  if (const uint64_t machine = std::to_underlying(counter.machine); machine != 0) {
    const uint64_t former = record.machine();
    if (former != 0 && former != machine && !lists_as_former(record, former)) {
      if (is_full_of_machines(record))
        record.mutable_former_machines()->erase(record.former_machines().begin());
      record.add_former_machines(former);
    }
    record.set_machine(machine);
  }
  CommitCounter other;
  for (const CommitCounter known : {decode(record.other_branch()), counter_in(record)}) {
    if (is_other_branch(counter, known)) other = std::max(other, known.last_change());
  }
  record.clear_other_branch();
  if (other != CommitCounter{}) *record.mutable_other_branch() = encode(other);
  record.set_changed_in(std::to_underlying(counter.changed_in));
  record.set_incarnation(counter.incarnation);
  record.set_commits(counter.commits);
  record.set_unchanged_since_incarnation(counter.unchanged_since_incarnation);
  record.set_unchanged_since_commits(counter.unchanged_since_commits);
}

}  // namespace

DiskCheck::DiskCheck(Machine machine, Journal& journal, std::string disk_name, HostMachine host)
    : machine_(machine),
      journal_(journal),
      registry_(machine.etcd),
      name_(std::move(disk_name)),
      host_(host),
      wanted_(machine.loop),
      era_read_(machine.loop) {}

CommitCounter DiskCheck::own_counter() const {
  CommitCounter counter = journal_.counter();
  counter.machine = host_.id;
  return counter;
}

bool DiskCheck::ran_elsewhere(CommitCounter counter) const {
  return counter.machine != host_.id && counter.machine != MachineId::unknown;
}

// Given that another machine has got further than this disk. A replacement has a blank disk, and
// has never run the host.
bool DiskCheck::was_replaced() const {
  return journal_.counter().incarnation != 0 || machines_.contains(host_.id) ||
         may_lack_machines_ || machines_.contains(kUnlistedMachines);
}

// A record that lacks this machine, or the last incarnation, may have gone back to before a move.
bool DiskCheck::may_follow_another_machine(const pb::DiskRecord& record,
                                           uint32_t last_issued) const {
  if (record.follows_another_machine() || names_other_boot(record, host_.boot)) return true;
  return knows_other_machines() &&
         (MachineId{record.machine()} != host_.id || record.issued() < last_issued);
}

void DiskCheck::add_machine(MachineId machine) {
  if (machine != MachineId::unknown) machines_.insert(machine);
}

void DiskCheck::add_machines_of(const pb::DiskRecord& record) {
  // A source that knew the record's oldest machine also knew those that were dropped before it.
  if (is_full_of_machines(record) && !machines_.contains(MachineId{record.former_machines(0)}))
    may_lack_machines_ = true;
  add_machine(MachineId{record.machine()});
  for (const uint64_t former : record.former_machines()) add_machine(MachineId{former});
  if (!knows_other_machines() &&
      (names_other_boot(record, host_.boot) || record.former_boot() != 0))
    add_machine(kEarlierBoots);
}

void DiskCheck::add_start_to(pb::DiskRecord& record) const {
  if (record.starts().ends_with(start_)) return;
  Bytes& starts = record.mutable_starts()->append(start_);
  starts.erase(0, starts.size() - std::min(starts.size(), kMaxStartsBytes));
}

Task<Result<pb::DiskRecord>> DiskCheck::read_record() {
  const Result<pb::DiskRecord> stored = co_await registry_.disk(name_);
  const std::optional<uint32_t> host = host_named(name_);
  co_return stored&& host ? verified_own(machine_, OwnerId{*host}, *stored) : stored;
}

Task<Result<>> DiskCheck::swap_record(pb::DiskRecord stored, pb::DiskRecord desired) {
  if (host_named(name_)) sign(machine_.signer, desired);
  return registry_.swap_disk(name_, std::move(stored), std::move(desired));
}

Task<Result<>> DiskCheck::consult_registry() {
  if (journal_.has_own_marker()) co_return {};
  for (Retry retry(machine_.loop, tuning::kDiskCheckRetry);; co_await retry.wait()) {
    const auto record = co_await read_record();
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
                          disk.incarnation > above && journal_.has_own_marker();
  // The marker knows what was sent only if it has seen every commit. A crash may hide the last.
  RollbackMarker::Sent& sent = machine_.rollback_marker.sent();
  if (!marker_confirms_disk_ || disk.commits > last_acknowledged.value_or(disk).commits + 1)
    sent = {};
  const DiskVerdict verdict = marker_confirms_disk_ ? DiskVerdict{.incarnation = disk.incarnation}
                                                    : co_await take_incarnation(above);
  incarnation_ = verdict.incarnation;
  if (sent.incarnation != incarnation_) {
    sent = {.commits_to_registry = marker_confirms_disk_ ? disk.commits : 0,
            .settled_commits = disk.commits};
    std::atomic_signal_fence(std::memory_order_release);  // A crash may leave it half written.
    sent.incarnation = incarnation_;
  }
  add_machine(host_.id);
  co_return verdict;
}

// A swap whose answer was lost may have issued an incarnation. It is skipped, never used, even if
// a restore has undone that swap.
Task<DiskVerdict> DiskCheck::take_incarnation(uint32_t above) {
  const CommitCounter disk = own_counter();
  CommitCounter last_acknowledged = machine_.rollback_marker.read().value_or(CommitCounter{});
  last_acknowledged.machine = host_.id;  // Or a record that names another machine would keep that.
  CommitCounter blank_disk_entry;        // What this call recorded, which is no evidence of a loss.
  pb::DiskRecord desired;
  for (Retry retry(machine_.loop, tuning::kDiskCheckRetry);; co_await retry.wait()) {
    const auto era = co_await registry_.era();
    if (!era) continue;
    if (era->restore() != desired.issued_in()) above = std::max(above, desired.issued());
    const auto stored = co_await read_record();
    if (!stored) continue;
    const pb::DiskRecord& record = *stored;
    const CommitCounter furthest = furthest_of(furthest_of(disk, last_acknowledged),
                                               furthest_of(counter_in(record), evidence_));
    const bool lost_data = disk < furthest.last_change() && furthest != blank_disk_entry;
    const uint32_t issued =
        std::max({record.issued(), furthest.incarnation, above, known_issued_}) + 1;
    add_machines_of(record);
    add_machine(furthest.machine);
    const bool replaces_another = ran_elsewhere(furthest);
    // A disk does not say where it has run, so only the others can tell that it was moved or
    // copied.
    const CommitCounter recorded = furthest_of(counter_in(record), evidence_);
    const bool is_behind_clone = names_as_former(record, host_.boot);
    const bool has_moved =
        is_behind_clone ||
        ran_elsewhere(recorded.machine == MachineId::unknown ? counter_in(record) : recorded);
    if (has_moved && !host_.takes_over) {
      // The advice would be wrong for a retired host, which its RetirementWatch is about to stop.
      const Result<Roster> roster = co_await registry_.roster();
      if (!roster || roster->retired.contains(name_)) continue;
      co_await machine_.loop.halt(
          is_behind_clone || (replaces_another && was_replaced()) ? kWasReplaced : kRanElsewhere);
    }

    // A crash before confirm() leaves a rollback marker that confirms the new incarnation, so the
    // node may serve without ever reaching the registry again. What we know now must therefore be
    // recorded now: from here on a blank disk counts as lost, and the other machine as replaced.
    desired = record;
    desired.set_issued(issued);
    set_boot(desired, host_.boot);
    follows_another_machine |= has_moved || may_follow_another_machine(record, issued - 1);
    desired.set_follows_another_machine(follows_another_machine);
    desired.set_issued_in(era->restore());
    // etcd can have forgotten nothing of a node that is new in a cluster that was never restored.
    if (furthest.incarnation == 0 && era->is_new_cluster())
      *desired.mutable_roll_call() = roll_call_in(*era);
    add_start_to(desired);
    CommitCounter start{.incarnation = issued, .machine = host_.id};
    start.set_unchanged_since(furthest.last_change());
    if (furthest.incarnation == 0) blank_disk_entry = start;
    set_counter(desired, furthest.incarnation == 0 || replaces_another ? start : furthest);
    if (!co_await swap_record(*stored, desired)) continue;
    const auto era_after = co_await registry_.era();
    if (!era_after || era_after->restore() != era->restore()) continue;
    issued_in_ = era->restore();
    co_return DiskVerdict{.lost_data = lost_data,
                          .incarnation = issued,
                          .last_change = furthest.last_change(),
                          .is_overtaken = disk < furthest};
  }
}

Task<> DiskCheck::confirm(bool insist) {
  ensure(journal_.counter().incarnation == incarnation_, "the incarnation is committed first");
  Retry retry(machine_.loop, tuning::kDiskCheckRetry);
  while ((insist || !marker_confirms_disk_) && !co_await publish_counter()) co_await retry.wait();
  publish_in_background();
}

Task<bool> DiskCheck::publish_for_pool(CommitCounter counter) {
  wanted_for_pool_ = counter;
  co_return co_await publish_counter() && registry_counts() && recorded_ >= counter;
}

bool DiskCheck::registry_counts() const {
  return host_named(name_) ? is_of_era(roll_call_, era_) : !is_restored_since(roll_call_, era_);
}

bool DiskCheck::owes_roll_call() const {
  return !registry_counts() || is_restored_since(roll_call_, era_);
}

Task<pb::Era> DiskCheck::until_roll_call_is_owed() {
  while (!owes_roll_call()) co_await era_read_.wait();
  co_return era_;
}

Task<bool> DiskCheck::publish_roll_call(pb::RollCall note) {
  co_return co_await publish_counter(std::move(note)) && registry_counts();
}

void DiskCheck::leave_for_pool(pb::DiskRecord& record) {
  if (!wanted_for_pool_) return;
  const CommitCounter counter = *wanted_for_pool_;
  if (!for_pool_ || decode(*for_pool_) != counter ||
      decode(*for_pool_).last_change() != counter.last_change()) {
    for_pool_ = encode_for_pool(counter, std::exchange(is_unbroken_, true));
    sign(machine_.signer, make_epoch(incarnation_, 0), *for_pool_);
  }
  *record.mutable_counter_for_pool() = *for_pool_;
}

void DiskCheck::publish_soon(CommitCounter counter) {
  if (counter <= wanted_soon_) return;
  wanted_soon_ = counter;
  wanted_.notify();
}

Task<> DiskCheck::publish_loop() {
  for (;;) {
    const Time began = machine_.loop.now();
    if (co_await publish_counter()) {
      unanswered_since_ = kNever;
      on_published();
    } else {
      unanswered_since_ = std::min(unanswered_since_, began);
      if (published_ < wanted_soon_) co_await Retry(machine_.loop, tuning::kDiskCheckRetry).wait();
    }
    if (published_ >= wanted_soon_) co_await wanted_.wait_for(tuning::kCounterPublishInterval);
  }
}

// The record's roll call would be that successor's too, and must not count for this process.
Task<Result<bool>> DiskCheck::has_successor_since_restore(uint64_t issued_in) {
  if (!host_named(name_) || issued_in == 0 || issued_in == confirmed_after ||
      issued_in == past_restore_)
    co_return false;
  const auto era = co_await registry_.era();
  if (!era) co_return fail(era);
  if (era->restore() != issued_in) past_restore_ = issued_in;
  co_return era->restore() == issued_in;
}

// Starts from a fresh read each time, so it does not matter how an earlier swap ended.
Task<bool> DiskCheck::publish_counter(std::optional<pb::RollCall> note, int retries) {
  const CommitCounter seen = published_;
  const BootTime asked_at = machine_.loop.boot_time();
  const auto stored = co_await read_record();
  is_unbroken_ &= stored && counter_in(*stored) >= seen;
  if (!stored) co_return false;
  const pb::DiskRecord& record = *stored;
  const Result<bool> has_successor = co_await has_successor_since_restore(record.issued_in());
  is_unbroken_ &= has_successor.has_value();
  if (!has_successor) co_return false;
  const CommitCounter disk = own_counter();
  const bool is_issued_twice =
      record.issued() == incarnation_ && issued_in_ && *issued_in_ != record.issued_in();
  // A counter that says "unchanged" may be from a copy that only repeats this disk's last change.
  uint64_t& highest_sent = machine_.rollback_marker.sent().commits_to_registry;
  const CommitCounter held = counter_in(record);
  const bool is_other_history =
      on_other_history && held > CommitCounter{incarnation_, highest_sent} && !held.is_unchanged();
  // A backup may be of a history that was abandoned, so the next start must judge this disk.
  bool is_from_backup = false;
  if (is_other_history && held <= disk) {
    const auto era = co_await registry_.era();
    if (!era) co_return false;
    is_from_backup = is_restored_since(record.roll_call(), *era);
  }
  if (record.issued() > incarnation_ || is_issued_twice || *has_successor || held > disk ||
      is_from_backup) {
    co_await journal_.erase_marker();  // It must not confirm this disk at the next start.
    co_await machine_.loop.halt(fmt::format(
        "another process has served as {} since this disk did, or has started on another disk; "
        "run only one of them",
        name_));
  }
  if (is_other_history) {
    on_other_history(held);
    co_return false;
  }

  // If etcd was restored from a backup, its older record is simply overwritten.
  pb::DiskRecord desired = record;
  desired.set_issued(incarnation_);
  set_boot(desired, host_.boot);
  desired.set_follows_another_machine(follows_another_machine);
  if (issued_in_) desired.set_issued_in(*issued_in_);
  if (note) *desired.mutable_roll_call() = *note;
  add_start_to(desired);
  add_to_record(desired);
  leave_for_pool(desired);
  published_ = counter_in(record);
  set_counter(desired, furthest_of(disk, counter_in(record)));
  if (host_named(name_)) desired.set_stamp(journal_.stamp());
  for (const MachineId machine : machines_) {
    if (is_full_of_machines(desired)) break;
    if (machine != host_.id && !lists_as_former(desired, std::to_underlying(machine)))
      desired.add_former_machines(std::to_underlying(machine));
  }
  if (desired.SerializeAsString() != stored->SerializeAsString()) {
    highest_sent = std::max(highest_sent, disk.commits);
    const Result<> swapped = co_await swap_record(*stored, desired);
    if (failed_with(swapped, Code::conflict) && retries > 0)
      co_return co_await publish_counter(std::move(note), retries - 1);
    if (!swapped) co_return false;
    published_ = disk;
  }
  // Afterwards, since a restore may come just before the swap.
  auto era = co_await registry_.era();
  if (!era) co_return false;
  era_ = std::move(*era);
  roll_call_ = desired.roll_call();
  if (owes_roll_call()) era_read_.notify();
  if (registry_counts()) {
    recorded_ = std::max(recorded_, disk);
    on_accepted(asked_at);
  }
  co_return true;
}

}  // namespace tierswap
