#include "host/shard/shard.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "format/furthest_counter.h"
#include "format/serial.h"
#include "host/mover/cleaner.h"
#include "host/mover/compactor.h"
#include "host/pool_client/pool_client.h"
#include "host/recovery/branch.h"
#include "host/recovery/disk_evidence.h"
#include "host/recovery/recovery.h"
#include "host/recovery/roll_call.h"
#include "host/recovery/tuning.h"
#include "host/shard/admission.h"
#include "host/shard/reporter.h"
#include "host/shard/secret_check.h"
#include "host/shard/tuning.h"
#include "host/store/capacity.h"
#include "host/store/last_commit.h"
#include "host/swap/vm_mode.h"
#include "registry/disk_check.h"
#include "registry/retirement_watch.h"

namespace tierswap {
namespace {

constexpr auto kCostOfTrust =
    "If this disk was restored from a copy, or the host has since run on another disk or machine, "
    "or does so before this one is in reach again, guests will read stale pages without any "
    "error. Otherwise nothing is lost.";
constexpr auto kCostOfTrustingAnotherHistory =
    "Writes that were never answered may appear or vanish, though guests have read or freed those "
    "pages since. Nothing else is lost. To avoid that, start the host on the other copy instead.";
constexpr auto kCostOfStartingAfresh =
    "If this host has ever used a pool, the VMs and pages that it has there, or the writes that it "
    "takes from now on, will be lost. Remove `has_pool = false` from its config instead. Otherwise "
    "nothing is lost.";
constexpr auto kCostOfWiping =
    "Every page on this disk is deleted. If etcd was restored from a backup that is not the host's "
    "latest, this disk may be the current one; restore the latest instead.";
constexpr auto kDiskLooksOld =
    "an operator: its disk looks old, but only to an etcd that was restored";
constexpr auto kDiskInDoubt =
    "an operator: etcd was restored, and may have forgotten that this disk is out of date";

Journal::Options journal_options(const ShardOptions& options, uint64_t nvm_bytes) {
  return {.label = fmt::format("{} of cluster {}", host_name(options.owner), options.cluster),
          .extent_bytes = host_extent_bytes(nvm_bytes),
          .max_spare_bytes = host_spare_log_bytes(nvm_bytes),
          .may_grow = true,
          .max_extents = PageLocation::kMaxContainers,
          .is_witnessed = true};
}

std::string cost_of_trusting(const Journal& opened) {
  if (!opened.drops_last_commit()) return kCostOfTrust;
  return fmt::format(
      "The last write to this disk is incomplete, as a power cut leaves it. If damage did that "
      "instead, the pages of that write go back to their earlier contents. {}",
      kCostOfTrust);
}

// Whether another copy of this disk has been started in the same incarnation. Its counters cannot
// be told from this one's. An incarnation that was issued twice counts its boots from another
// point.
bool is_later_boot(Epoch other, Epoch own) {
  return std::to_underlying(other) - std::to_underlying(own) <= tuning::kMaxBootsOfAnotherCopy;
}

std::string absent_since_restore(const DiskEvidence& evidence) {
  return node_names(evidence.unheard()) + " to answer and catch up, since etcd was restored";
}

// A host that has lost its disk may know fewer members than its record, so only a drain removes
// one.
void note_members(const pb::HostChange::Members& known, pb::DiskRecord& record) {
  std::set<uint32_t> ids(record.pool_members().begin(), record.pool_members().end());
  for (const pb::PoolMember& member : known.members()) {
    ids.insert(member.id());
    if (member.state() == pb::PoolMember::LEFT && !member.retired()) ids.erase(member.id());
  }
  record.mutable_pool_members()->Assign(ids.begin(), ids.end());
}

}  // namespace

// In order of construction. The optional parts need the pool or start background work, so each is
// made only when the start has got that far.
struct Shard::Parts {
  Machine machine;
  ShardOptions options;
  Callbacks callbacks;
  StartWait wait{machine.loop};
  Lease lease{machine.loop};
  ShardStats stats;
  std::unique_ptr<Policy> policy = make_policy(options.policy);
  Index index{machine.loop, options.secret, *policy};
  Journal journal{machine, index, journal_options(options, machine.nvm.size())};
  DiskCheck disk_check{machine, journal, host_name(options.owner), options.host_machine};
  IndexWriter index_writer{journal, index};
  SecretCheck secret_check{machine, options, index, index_writer};
  MemoryBudget budget{machine.loop, options.sharing, options.memory_budget_bytes,
                      callbacks.on_memory_budget};
  // Stands for the guests of the last daemon, until their VMs are open.
  std::optional<MemoryBudget::Absentee> earlier_guests{std::in_place, budget};
  EvictionWindow eviction_window{[this] { return journal.last_commit_time(); },
                                 [this] { return local.spare_bytes() / int64_t{kMaxRecordBytes}; }};
  SwapThrottle throttle{machine.loop, options.write_budget_bytes,
                        [this] { return journal.written_bytes(); }};
  DramTier dram{machine.loop, budget, options.dram_bytes};
  LocalLog local{machine, journal, index, index_writer};
  Reporter reporter{machine, stats, journal, index, dram, local};
  std::optional<PoolLinks> links;
  std::optional<ProgressRecorder> progress;
  std::optional<ManifestPublisher> manifest;
  std::optional<PoolClient> pool;
  std::optional<DoubtResolver> doubts;
  std::optional<PageReader> reader;
  std::optional<UnrecordedChanges> unrecorded;
  std::optional<PageWriter> writer;
  std::optional<Departures> departures;
  std::optional<BatchUploader> batch_uploader;
  std::optional<Promoter> promoter;
  std::optional<Refiller> refiller;
  std::optional<Demoter> demoter;
  std::optional<Cleaner> cleaner;
  std::optional<Compactor> compactor;
  std::optional<Admission> admission;
  std::optional<HostRollCall> roll_call;
  std::optional<uint64_t> checked_after;  // Era.restore, when etcd spoke of the disk.
  CommitCounter last_change;      // By etcd, the pool and the rollback marker, at this start.
  Shown shown;                    // By etcd and the pool.
  CommitCounter abandoned_start;  // etcd calls it shown, but it has never served.
  // Set while this run is part of a branch: the sources that have found nothing wrong with it.
  struct Opinions {
    bool registry = false;
    bool pool = false;
    bool operator==(const Opinions&) const = default;
  };
  std::optional<Opinions> unconfirmed;
  RunId run = RunId::confirmed;  // As it began.
  bool is_found_old = false;     // It lacks a change, though its counter has passed that.
  bool is_mixed = false;         // See StartState.
  bool is_known_to_pool = false;
  bool has_new_incarnation = false;  // No rollback marker has vouched for this start.
  bool is_stepping_down = false;
  Scope scope;

  auto not_serving() const {
    return fail(Code::unreachable, "the host waits for " + wait.status().waiting_for());
  }

  Task<Result<>> gather_evidence();
  bool may_start_after_restore(const DiskEvidence& evidence);
  bool may_wipe_disk(const DiskEvidence& evidence);
  bool has_only_copy_of_vms();
  Task<> await_order(std::string what, pb::Remedy remedy, std::string cost);
  Opinions opinions_in(const DiskEvidence& evidence) const;
  void check_branch(const DiskEvidence& evidence);
  void check_sent_note(const DiskEvidence& evidence);
  Task<> confirm_branch();
  Task<> widen_branch(Opinions opinions, bool tells_pool);
  void learn_what_was_shown(const DiskEvidence& evidence);
  bool contradicts_what_was_shown(CommitCounter recorded) const;
  Shown with_this_run(Shown earlier) const;
  Task<Epoch> begin_epoch();
  CommitCounter last_change_to_name(const DiskVerdict& verdict, bool recovering) const;
  Task<> confirm_last_change();
  Task<DiskVerdict> examine_disk();
  void connect_to_pool(Epoch epoch);
  Task<> join_pool();
  Task<> outlast_former_machine();
  Task<> publish_first_manifest();
  Task<bool> unless_trusted(std::string what, Task<> work);
  void serve();
  Task<std::string> record_again(uint64_t restore);
  std::unique_ptr<Vm> open_vm(VmState& state);
  CommitCounter counter_for_pool() const;
  Task<> step_down(Epoch superseded_by, bool is_disk_old);
  Future<> record_start_state(pb::HostChange::StartState start_state);
};

// Until the pool is fenced, this run's own commits must not hide that another has got further.
CommitCounter Shard::Parts::counter_for_pool() const {
  const pb::HostChange::StartState& start = index.start_state();
  CommitCounter counter =
      start.has_unfenced_since() ? decode(start.unfenced_since()) : journal.counter();
  counter.machine = options.host_machine.id;
  if (start.has_unfenced_since() && start.recovering()) {
    counter = std::max(counter, last_change);
    counter.machine = MachineId::unknown;  // No disk of this run has reached it.
  }
  return counter;
}

// Returns once the disk is known to be current, or known to be old and a recovery is possible. A
// disk is current if it has the last change, even if the host has run on another since. A new epoch
// can make every other copy of the disk an old one, so none begins before that.
Task<Result<>> Shard::Parts::gather_evidence() {
  DiskEvidence evidence(machine, options.owner, counter_for_pool(), index.members(),
                        options.has_pool);
  const std::optional<CommitCounter> last_acknowledged = machine.rollback_marker.read();
  const Time began = machine.loop.now();
  Time stop_waiting_for_majority = kNever;
  bool accepts_contradiction = false;
  for (bool has_warned = false;;
       co_await evidence.changed().wait_for(tuning::kDiskEvidencePollInterval)) {
    const bool is_late = machine.loop.now() >= began + tuning::kDiskEvidenceTimeout;
    last_change =
        furthest_of(evidence.furthest(), last_acknowledged.value_or(CommitCounter{})).last_change();
    for (const CommitCounter synced : {evidence.furthest(), last_change}) {
      if (const auto intact = journal.note_synced(synced); !intact) co_return intact;
    }
    const CommitCounter disk = journal.counter();
    learn_what_was_shown(evidence);
    const bool has_full_evidence = evidence.has_registry() && evidence.has_pool_majority();
    check_branch(evidence);
    if (has_full_evidence && disk >= last_change) check_sent_note(evidence);
    std::optional<std::string> unlisted;
    if (const auto node = evidence.unlisted_node(); node && evidence.has_registry())
      unlisted = node_name(*node) + " to start or be retired, since it may know this host";
    const bool marker_vouches = last_acknowledged && journal.has_own_marker() &&
                                disk >= std::max(*last_acknowledged, evidence.furthest());
    if (index.start_state().recovering() || disk < last_change || is_found_old) {
      wait.take(pb::TRUST_DISK);  // That order was for a disk in doubt, not for an old one.
      if (!std::exchange(has_warned, true)) {
        spdlog::warn("this disk is old or empty; if it is the wrong one, stop this daemon now");
      }
      if (evidence.may_have_forgotten(index.start_state().confirmed_after()) &&
          !evidence.unheard().empty()) {
        wait.set(absent_since_restore(evidence));
        continue;
      }
      if (!may_wipe_disk(evidence)) continue;
      wait.set(
          unlisted.value_or("etcd and all pool nodes but one, to recover after losing its disk"));
      if (!evidence.has_registry() || !evidence.has_all_but_one()) continue;
      const Time now = machine.loop.now();
      stop_waiting_for_majority =
          std::min(stop_waiting_for_majority, now + tuning::kLostDiskEvidenceTimeout);
      if (has_full_evidence || now >= stop_waiting_for_majority) break;
    } else if (!accepts_contradiction && contradicts_what_was_shown(evidence.furthest())) {
      wait.set("an operator: it has since served from a copy of this disk with other last writes",
               pb::TRUST_DISK, kCostOfTrustingAnotherHistory);
      accepts_contradiction = wait.take(pb::TRUST_DISK);
    } else if (has_full_evidence) {
      if (marker_vouches || may_start_after_restore(evidence)) break;
    } else if (unlisted) {
      wait.set(*unlisted);
    } else if (marker_vouches) {
      // A disk that is behind another run needs a majority, since that run may have had none.
      wait.set("etcd and the pool, to confirm that its disk is current");
      if (is_late) break;
    } else {
      const std::string what =
          fmt::format("{}, to confirm that its disk is current",
                      evidence.has_registry()        ? "a majority of the pool nodes"
                      : evidence.has_pool_majority() ? "etcd"
                                                     : "etcd and a majority of the pool nodes");
      // A blank disk has nothing to trust. It may be an empty folder where the real one is missing.
      const bool is_blank = disk == CommitCounter{};
      wait.set(what, is_blank ? pb::NO_REMEDY : pb::TRUST_DISK,
               is_blank ? "" : cost_of_trusting(journal));
      if (wait.is_applied(pb::TRUST_DISK)) break;
    }
  }
  if (!evidence.has_registry() || !evidence.has_pool_majority())
    unconfirmed = opinions_in(evidence);
  if (evidence.has_registry()) checked_after = evidence.era().restore();
  is_known_to_pool = !evidence.manifests().empty();
  disk_check.add_evidence(evidence.furthest());
  disk_check.note_issued(evidence.fenced_incarnation());
  for (const MachineId known : index.machines()) disk_check.add_machine(known);
  for (const auto& [node, sealed] : evidence.manifests()) {
    const pb::Manifest manifest =
        open_manifest(options.secret, options.owner, sealed).value_or(pb::Manifest());
    for (const uint64_t known : manifest.machines()) disk_check.add_machine(MachineId{known});
  }
  co_return co_await secret_check.finish(evidence.manifests());
}

// For a disk that nothing has shown to be old. A restored etcd may have had the only record of a
// later commit, so the pool can prove such a disk old, but never current.
bool Shard::Parts::may_start_after_restore(const DiskEvidence& evidence) {
  if (!evidence.may_have_forgotten(index.start_state().confirmed_after())) return true;
  const bool is_blank = journal.counter() == CommitCounter{};
  if (!evidence.unheard().empty()) {
    wait.set(absent_since_restore(evidence), is_blank ? pb::NO_REMEDY : pb::TRUST_DISK,
             is_blank ? "" : cost_of_trusting(journal));
  } else if (!is_blank) {
    wait.set(kDiskInDoubt, pb::TRUST_DISK, cost_of_trusting(journal));
  } else if (!options.has_pool && !evidence.knows_pool()) {
    wait.set(
        "an operator: its disk is empty, etcd was restored, and only its config says that it has "
        "no pool",
        pb::TRUST_DISK, kCostOfStartingAfresh);
  } else {
    return true;
  }
  return wait.take(pb::TRUST_DISK);
}

// For a disk that looks old. Without a pool, nothing keeps a restored etcd from issuing an
// incarnation again. So a backup from before that can outrank the disk that has served since.
bool Shard::Parts::may_wipe_disk(const DiskEvidence& evidence) {
  if (!has_only_copy_of_vms() || evidence.knows_pool() ||
      !evidence.may_have_forgotten(index.start_state().confirmed_after()))
    return true;
  wait.set(kDiskLooksOld, pb::DISCARD_PAGES, kCostOfWiping);
  return wait.take(pb::DISCARD_PAGES);
}

bool Shard::Parts::has_only_copy_of_vms() {
  return !options.has_pool && !index.vms().empty() && !index.start_state().recovering();
}

Task<> Shard::Parts::await_order(std::string what, pb::Remedy remedy, std::string cost) {
  for (wait.set(std::move(what), remedy, std::move(cost)); !wait.take(remedy);)
    co_await machine.loop.sleep(tuning::kDiskEvidencePollInterval);
}

Shard::Parts::Opinions Shard::Parts::opinions_in(const DiskEvidence& evidence) const {
  return {evidence.has_registry(),
          evidence.has_pool_majority() && !index.members().members().empty()};
}

void Shard::Parts::check_branch(const DiskEvidence& evidence) {
  const pb::HostChange::StartState& start = index.start_state();
  const CommitCounter disk = journal.counter();
  for (const CommitCounter change : evidence.changes()) {
    is_found_old |= branch_lacks(start, disk, change);
    // A disk that is simply behind, and has not just run, is an earlier copy of the other one.
    const bool is_earlier_copy = disk < change && !links && !start.recovering();
    is_mixed |= !is_earlier_copy && branch_conflicts_with(start, disk, change);
  }
}

// A daemon that went back with its machine may have passed the lost changes before a reboot, and
// may have published catalogs. While the rollback marker lasts, the running daemon checks this.
void Shard::Parts::check_sent_note(const DiskEvidence& evidence) {
  if (is_found_old || index.start_state().recovering() || journal.has_own_marker()) return;
  if (evidence.contradicts(journal.sent_note())) is_found_old = is_mixed = true;
}

// Makes the check that the start could not make. Writes must go on with either etcd or the pool, so
// the host records its counter once one of them has answered. As at a start, the slower one first
// gets some time to answer too.
Task<> Shard::Parts::confirm_branch() {
  DiskEvidence evidence(machine, options.owner, counter_for_pool(), index.members(),
                        options.has_pool);
  Time first_opinion_at = kNever;
  Time last_without_pair = machine.loop.now();
  for (;; co_await evidence.changed().wait_for(tuning::kDiskEvidencePollInterval)) {
    check_branch(evidence);
    if (is_found_old || is_stepping_down)
      co_return co_await step_down(make_epoch(evidence.furthest().incarnation, 0), true);
    const Opinions heard = opinions_in(evidence);
    if (heard.pool) journal.set_run(checked_by_pool(run));
    Opinions next{unconfirmed->registry || heard.registry, unconfirmed->pool || heard.pool};
    if (next.registry && (next.pool || evidence.has_pool_majority())) break;
    const Time now = machine.loop.now();
    if (heard.registry || heard.pool) first_opinion_at = std::min(first_opinion_at, now);
    if (first_opinion_at > now - tuning::kDiskEvidenceTimeout) next = *unconfirmed;
    // Two nodes must do for the overwrite of a pool page, even if they are no majority.
    if (links->writable().size() < 2) last_without_pair = now;
    co_await widen_branch(next,
                          next.pool || now >= last_without_pair + tuning::kPoolOpinionTimeout);
  }
  co_await record_start_state({});
  if (is_stepping_down) co_return;
  journal.set_run(RunId::confirmed);
  if (!unconfirmed->registry) disk_check.publish_in_background();
  unconfirmed.reset();
  links->withhold_state(false);
  progress->request_recording();
}

// The disk notes whom its branch has told anything, before it does so.
Task<> Shard::Parts::widen_branch(Opinions opinions, bool tells_pool) {
  pb::HostChange::StartState start = index.start_state();
  // With the pool's opinion a commit is always made, so that this run's last change bears its new
  // id.
  if ((opinions.registry && !start.has_told_registry()) || (tells_pool && !start.has_told_pool()) ||
      (opinions.pool && !unconfirmed->pool)) {
    start.set_has_told_registry(start.has_told_registry() || opinions.registry);
    start.set_has_told_pool(start.has_told_pool() || tells_pool);
    co_await record_start_state(start);
    if (is_stepping_down) co_return;
  }
  if (tells_pool && links->withholds_state()) links->withhold_state(false);
  if (std::exchange(*unconfirmed, opinions) != opinions) {
    if (opinions.registry) disk_check.publish_in_background();
    progress->request_recording();
  }
}

void Shard::Parts::learn_what_was_shown(const DiskEvidence& evidence) {
  shown = {.by_stand_in = evidence.shown().by_stand_in};
  for (const auto& [node, sealed] : evidence.manifests()) {
    if (const auto opened = open_manifest(options.secret, options.owner, sealed))
      shown.learn_from(*opened);
  }
  // A disk from before this one's recovery can have taken the recovery's incarnation only at a
  // reboot, of which a restored etcd knew nothing. It would have told the pool before it served.
  const CommitCounter in_etcd = evidence.shown().own;
  const uint32_t recovered_in = index.start_state().recovered_in();
  const bool never_served = in_etcd.incarnation == recovered_in &&
                            in_etcd.last_change().incarnation < recovered_in &&
                            shown.own.incarnation < recovered_in && evidence.has_pool_majority() &&
                            !evidence.manifests().empty();
  abandoned_start = never_served ? in_etcd : CommitCounter{};
  if (!never_served) shown.own = std::max(shown.own, in_etcd);
}

// A restart on another copy may record its counter just before its manifest. But it keeps the
// incarnation, and any counter of that says what was shown.
bool Shard::Parts::contradicts_what_was_shown(CommitCounter recorded) const {
  const CommitCounter disk = journal.counter();
  return !index_writer.is_stand_in() &&
         (shown.contradicts(disk) ||
          (recorded.incarnation == disk.incarnation && recorded != abandoned_start &&
           Shown::lacks_last_change_of(recorded, disk)));
}

Shown Shard::Parts::with_this_run(Shown earlier) const {
  const CommitCounter disk = journal.counter();
  const uint32_t recovered_in = index.start_state().recovered_in();
  if (!index_writer.is_stand_in()) {
    if (disk.is_unchanged()) earlier.own = disk;
  } else if (disk.incarnation > recovered_in) {
    earlier.note_stand_in(disk, recovered_in);
  }
  return earlier;
}

// An operator's override takes the place of the rollback marker.
Task<DiskVerdict> Shard::Parts::examine_disk() {
  wait.set("etcd, to confirm that its disk is current");
  if (wait.is_applied(pb::TRUST_DISK)) {
    machine.rollback_marker.sent() = {};
    journal.write_marker();
  }
  return disk_check.examine(std::max(index.start_state().superseded_by(),
                                     is_found_old ? journal.counter().incarnation : 0));
}

Task<Epoch> Shard::Parts::begin_epoch() {
  disk_check.follows_another_machine = index.start_state().follows_another_machine();
  const DiskVerdict verdict = co_await examine_disk();
  const bool recovering = verdict.lost_data || is_found_old || index.start_state().recovering();
  if (checked_after && disk_check.issued_in() && disk_check.issued_in() != checked_after) {
    if (!recovering) {
      rare_path<"host: etcd is restored just after it has confirmed a disk">();
      co_await await_order(kDiskInDoubt, pb::TRUST_DISK, kCostOfTrust);
    } else if (has_only_copy_of_vms() && !is_known_to_pool) {
      co_await await_order(kDiskLooksOld, pb::DISCARD_PAGES, kCostOfWiping);
    }
  }
  if (recovering) spdlog::warn("this disk is old or empty; recovering what the pool holds");
  if (recovering && callbacks.on_recovery) {
    if (const Result<> told = callbacks.on_recovery(); !told)
      co_await machine.loop.halt(told.error().message);
  }

  // A registry that has gone back in time issues an incarnation twice. The pool would take two runs
  // of one epoch for the same, so each incarnation counts its boots from a random point.
  const CommitCounter former = journal.counter();
  const bool is_new = former.incarnation != verdict.incarnation;
  has_new_incarnation = is_new;
  const uint32_t last_boot =
      is_new ? machine.loop.random() % INT32_MAX : index.start_state().boot();
  pb::HostChange change;
  change.set_forget_pages(recovering);
  for (const MachineId known : disk_check.machines())
    change.add_machines(std::to_underlying(known));
  pb::HostChange::StartState& start_state = *change.mutable_start_state();
  start_state.set_boot(last_boot + 1);
  start_state.set_recovering(recovering);
  disk_check.confirmed_after =
      disk_check.issued_in().value_or(index.start_state().confirmed_after());
  start_state.set_confirmed_after(disk_check.confirmed_after);
  start_state.set_follows_another_machine(disk_check.follows_another_machine);
  const pb::HostChange::StartState& earlier = index.start_state();
  start_state.set_is_stand_in(recovering || index_writer.is_stand_in());
  start_state.set_recovered_in(recovering ? verdict.incarnation : earlier.recovered_in());
  start_state.set_is_mixed(is_mixed || earlier.is_mixed());
  start_state.set_is_overtaken(!recovering && former.incarnation != 0 &&
                               (verdict.is_overtaken || earlier.is_overtaken()));
  const CommitCounter named = last_change_to_name(verdict, recovering);
  if (recovering && named != CommitCounter{} && (is_new || earlier.has_unfenced_since())) {
    *start_state.mutable_unfenced_since() = encode(named);
  } else if (!recovering && index.start_state().has_unfenced_since()) {
    *start_state.mutable_unfenced_since() = index.start_state().unfenced_since();
  } else if (!recovering && is_new && former.incarnation != 0) {
    *start_state.mutable_unfenced_since() = encode(former);
  }
  // Any other start waits for etcd below.
  if (recovering || is_new || start_state.has_unfenced_since()) unconfirmed.reset();
  if (unconfirmed) {
    run = extend_branch(earlier, former, machine.loop.random(), start_state);
    journal.set_run(unconfirmed->pool ? checked_by_pool(run) : run);
    if (unconfirmed->registry) start_state.set_has_told_registry(true);
    if (unconfirmed->pool) start_state.set_has_told_pool(true);
  }
  journal.set_unchanged_since(named);
  index_writer.append(change);
  journal.set_incarnation(verdict.incarnation);
  co_await index_writer.durable();

  // A pool node that loses a fence takes it back from this commit counter.
  if (recovering || !start_state.has_unfenced_since()) {
    if (!unconfirmed || unconfirmed->registry) co_await disk_check.confirm(recovering);
  } else if (!co_await unless_trusted("etcd, to record its reboot", disk_check.confirm(true))) {
    disk_check.publish_in_background();
  }
  co_return make_epoch(verdict.incarnation, index.start_state().boot());
}

// What this run's counters say that they are unchanged since, if anything.
CommitCounter Shard::Parts::last_change_to_name(const DiskVerdict& verdict, bool recovering) const {
  const CommitCounter former = journal.counter();
  const bool is_new = former.incarnation != verdict.incarnation;
  // If this disk is fit to serve, then so is any that has got as far as its last change. A later
  // one that is known is another copy's unanswered write, and this disk must not claim to show it.
  if (!recovering)
    return is_new && index_writer.is_stand_in() ? verdict.last_change : former.last_change();
  // An absent pool node may know of a later change. It keeps that, and a disk that comes back asks.
  if (is_new) return verdict.last_change;
  // Perhaps nobody heard of this disk's first start, and the other disk has served since.
  return former.is_unchanged() ? std::max(last_change, former.last_change()) : CommitCounter{};
}

// A daemon on another machine could acknowledge changes until the recovery had fenced the pool. So
// the pool is asked once more, and etcd learns of those too.
Task<> Shard::Parts::confirm_last_change() {
  DiskEvidence evidence(machine, options.owner, counter_for_pool(), index.members(),
                        options.has_pool);
  const Time end = machine.loop.now() + tuning::kLostDiskEvidenceTimeout;
  while (!evidence.has_pool_majority() && machine.loop.now() < end)
    co_await evidence.changed().wait_for(tuning::kDiskEvidencePollInterval);
  if (is_stepping_down) co_return;
  journal.set_unchanged_since(
      std::max({last_change, journal.counter().last_change(), evidence.furthest().last_change()}));
  pb::HostChange::StartState start_state;
  start_state.set_recovering(true);
  start_state.set_is_mixed(index.start_state().is_mixed());
  co_await record_start_state(start_state);
  co_await progress->record(machine.loop.now() + tuning::kLostDiskEvidenceTimeout);
}

void Shard::Parts::connect_to_pool(Epoch epoch) {
  const bool has_pool = options.has_pool || is_known_to_pool;
  links.emplace(machine, index, index_writer, options.owner, epoch, has_pool,
                [this, epoch](Epoch higher) {
                  scope.spawn(step_down(higher, is_later_boot(higher, epoch)));
                });
  const auto counter = [this] { return counter_for_pool(); };
  const auto on_outrun = [this](CommitCounter later) {
    if (index.start_state().recovering() && later.incarnation < journal.counter().incarnation) {
      rare_path<"host: a recovery hears of a later change">();
      last_change = std::max(last_change, later.last_change());
    } else {
      scope.spawn(step_down(make_epoch(later.incarnation, 0), /*is_disk_old=*/true));
    }
  };
  const auto publish = [this](CommitCounter reached) {
    constexpr auto refuse = []() -> Task<bool> { co_return false; };
    return unconfirmed && !unconfirmed->registry ? refuse() : disk_check.publish_for_pool(reached);
  };
  const auto is_withheld = [this] {
    return unconfirmed && (*unconfirmed == Opinions{} || is_stepping_down);
  };
  const auto awaits_pool_opinion = [this] { return unconfirmed && !unconfirmed->pool; };
  progress.emplace(
      machine, *links, lease,
      ProgressRecorder::Disk{counter, publish, on_outrun, is_withheld, awaits_pool_opinion,
                             disk_check.on_other_history, [this] { return journal.stamp(); }});
  disk_check.encode_for_pool = std::bind_front(&CounterLabels::for_registry, &progress->labels());
  if (!unconfirmed) return;
  links->withhold_state(!unconfirmed->pool);
  scope.spawn(confirm_branch());
}

Task<> Shard::Parts::join_pool() {
  const bool recovering = index.start_state().recovering();
  const bool is_unfenced = index.start_state().has_unfenced_since();
  const bool rebooted = is_unfenced && !recovering;
  size_t members = 0;
  Serial horizon;
  bool has_discarded = false;
  if (recovering) {
    Recovery recovery(machine, {options.has_pool, options.secret}, *links, index, index_writer,
                      stats.corrupt_reads, wait);
    co_await recovery.run();
    members = recovery.members().size();
    horizon = recovery.horizon();
    has_discarded = recovery.has_discarded();
    if (is_unfenced) co_await confirm_last_change();
  } else if (rebooted) {
    co_await unless_trusted("etcd and a majority of the pool nodes, to fence its earlier runs",
                            progress->fence_majority());
  }
  // A restore may have let etcd issue this incarnation again. From now on the pool's fence prevents
  // that, so one look is enough.
  if (recovering) {
    wait.set("etcd, to record its recovery");
    co_await disk_check.confirm(/*insist=*/true);
  } else if (rebooted) {
    co_await unless_trusted("etcd, to record its reboot", disk_check.confirm(/*insist=*/true));
  }
  if (index.start_state().is_overtaken()) {
    Recovery recovery(machine, {options.has_pool, options.secret}, *links, index, index_writer,
                      stats.corrupt_reads, wait);
    co_await recovery.find_moved_pages();
  }
  pb::Manifest common;
  with_this_run(shown).put_into(common);
  manifest.emplace(machine.loop, *links, options.secret, options.has_pool, std::move(common));
  // Only a manifest tells the pool which secret is right. A new host has just heard a majority.
  const bool is_new = !is_known_to_pool && !recovering && !unconfirmed;
  if ((rebooted || is_new) && !is_stepping_down) co_await publish_first_manifest();
  pool.emplace(machine.loop, machine.rollback_marker, *links, *progress, index, index_writer,
               stats.grant_latency, stats.corrupt_reads, journal.extent_bytes(),
               pool_backing(total_footprint(index), machine.nvm.size(), options.overbook),
               options.overbook > 1, options.catalog_part_segments);
  pool->catalog.inherited_horizon = horizon;
  // Guests that live on at another machine look dead from here, so their pages are freed. Their own
  // disk may yet come back.
  const auto is_freed_unasked = [](const auto& it) {
    return it.second.spec.is_memory() || is_transient(it.second.spec);
  };
  if (index.machines().size() > 1 && std::ranges::any_of(index.vms(), is_freed_unasked))
    pool->catalog.spare_until_first_change();
  // A host without VMs may never make a change, and no VM of a returning disk needs its segments.
  if (has_discarded || index.vms().empty()) pool->catalog.spare_nothing();
  if (!recovering && !rebooted) co_return;

  // Otherwise a later recovery could go by a catalog that this one did not see, or that an earlier
  // run has put on nodes which are not fenced.
  const std::string what = "two pool nodes, to record what it has in the pool";
  if (std::max(members, links->all().size()) >= 2 && recovering) {
    wait.set(what);
    co_await pool->catalog.await_first();
  } else if (links->all().size() >= 2) {
    co_await unless_trusted(what, pool->catalog.await_first());
  }
  // An answer that came meanwhile may have shown the disk to be old, and that must stay on record.
  if (!is_stepping_down) co_await record_start_state({});
  // Until the pool has a counter of this run, only etcd knows its incarnation and its machine.
  if (!wait.is_applied(pb::TRUST_DISK))
    co_await progress->record(machine.loop.now() + tuning::kStartRecordTimeout);
}

// A majority of the pool is fenced by now. etcd was fenced first, but may have been restored since,
// when no pool node could tell the former machine. So it is fenced again.
Task<> Shard::Parts::outlast_former_machine() {
  if (!disk_check.follows_another_machine) co_return;
  wait.set("a majority of the pool nodes, to fence its former machine");
  Retry retry(machine.loop, tuning::kRecoveryRetry);
  // Unlike a fence, a counter of this run comes back to a node that loses it.
  while (!links->all().empty() && !wait.is_applied(pb::TRUST_DISK) &&
         !co_await progress->record_in_pool(machine.loop.now() + tuning::kMaxRecoveryCallTimeout))
    co_await retry.wait();
  wait.set("etcd, to fence its former machine");
  while (is_stepping_down || (unconfirmed && !unconfirmed->registry)) co_await retry.wait();
  co_await disk_check.confirm(/*insist=*/true);
  wait.set("the lease of its former machine to run out, which takes 33 s");
  co_await outlast_lease(machine.loop);
  disk_check.follows_another_machine = false;
  // A branch records it when it ends.
  if (!is_stepping_down && !unconfirmed) co_await record_start_state({});
  co_await progress->record_in_registry();  // If that fails, a reboot soon after waits again.
}

// Only a memory guest that has outlived the rollback marker can tell whether this disk has its last
// swap-outs. A recovery must be able to ask it the same, once a catalog lists this disk's pages.
// And another copy of this disk must learn that this one was shown, even if etcd forgets that.
Task<> Shard::Parts::publish_first_manifest() {
  const pb::Manifest first =
      make_manifest(index, {links->epoch(), 0}, index_writer.swap_out_base());
  const auto store = [](ManifestPublisher& publisher, uint64_t number) -> Task<> {
    while (!co_await publisher.await_stored(number)) continue;
  };
  co_await unless_trusted("a majority of the pool nodes, to record its start",
                          store(*manifest, manifest->publish(first)));
}

Task<bool> Shard::Parts::unless_trusted(std::string what, Task<> work) {
  wait.set(std::move(what), pb::TRUST_DISK, kCostOfTrust);
  return wait.unless_applied(pb::TRUST_DISK, std::move(work));
}

void Shard::Parts::serve() {
  Loop& loop = machine.loop;
  if (wait.is_applied(pb::TRUST_DISK) && !lease.is_held()) lease.waive();
  const SourceChooser::Limits limits{.extent_bytes = local.extent_bytes(),
                                     .max_segments = max_segments(machine.nvm.size())};
  doubts.emplace(loop, index, index_writer, local);
  reader.emplace(loop, index.segments(), dram, local, *doubts, pool->reader, stats.corrupt_reads);
  unrecorded.emplace(machine, index_writer, *progress);
  writer.emplace(loop, index, index_writer, local, pool->catalog, *unrecorded);
  writer->on_background_change = callbacks.on_background_change;
  index.on_demoted = callbacks.on_demoted;
  departures.emplace(loop, index, index_writer, pool->catalog);
  batch_uploader.emplace(index, index_writer, pool->uploader, *departures, limits.max_segments);
  promoter.emplace(loop, index.segments(), *writer, journal, options.promotion_bytes_per_second,
                   stats.mover);
  refiller.emplace(loop, index, index_writer, *writer, *pool, *progress, *departures);
  demoter.emplace(loop, index, local, pool->room, *batch_uploader, *refiller, *promoter,
                  stats.mover);
  cleaner.emplace(loop, index, index_writer, dram, local, *demoter, stats.mover);
  compactor.emplace(loop, index, pool->room, pool->reader, pool->catalog, *writer, *batch_uploader,
                    *refiller, *demoter, limits, stats.mover);
  admission.emplace(
      machine, options, journal.counter().incarnation, index, index_writer, pool->credit,
      pool->catalog, *manifest, *progress,
      Admission::Callbacks{std::bind_front(&Parts::open_vm, this), callbacks.on_close});
  earlier_guests.reset();
  roll_call.emplace(loop, disk_check, *links, *progress,
                    HostRollCall::Host{[this] { return !unconfirmed && !is_stepping_down; },
                                       [this] { return !manifest->is_without_pool(); },
                                       std::bind_front(&Parts::record_again, this)});
  if (has_new_incarnation && checked_after) roll_call->trust_after(*checked_after);
}

Task<std::string> Shard::Parts::record_again(uint64_t restore) {
  // It has a new third record, and lists the pages whose overwrites were refused.
  if (links->all().size() >= 2 &&
      !co_await pool->catalog.publish(machine.loop.now() + tuning::kStartRecordTimeout))
    co_return "two pool nodes, to record what it has in the pool";
  if (!co_await admission->sync_now() || is_stepping_down) co_return "etcd, to record its VMs";
  disk_check.confirmed_after = restore;
  co_await record_start_state({});
  co_return "";
}

std::unique_ptr<Vm> Shard::Parts::open_vm(VmState& state) {
  auto vm = std::make_unique<Vm>(machine.loop, state, index_writer, dram, *reader, *writer,
                                 *promoter, throttle, stats.swaps);
  callbacks.on_open(vm->backends(*policy, budget, eviction_window, lease));
  return vm;
}

// The pool has seen another run of this shard. That may have been a start which changed nothing. So
// unless this disk is known to be old, the next start checks it as after a reboot.
Task<> Shard::Parts::step_down(Epoch superseded_by, bool is_disk_old) {
  rare_path<"host: fenced by the pool">();
  if (std::exchange(is_stepping_down, true)) co_return;
  pb::HostChange::StartState start_state = index.start_state();
  if (is_disk_old) {
    // The next start hears more, and needs the branch to tell whether the catalog can be used.
    start_state.Clear();
    start_state.set_recovering(true);
    start_state.set_is_mixed(is_mixed || index.start_state().is_mixed());
    copy_branch(index.start_state(), start_state);
    if (journal.counter().last_change() <= decode(start_state.unconfirmed_since()))
      start_state.clear_has_told_registry();  // This commit is about to count as a change.
  }
  // The other run may have changed anything.
  if (start_state.recovering()) journal.set_unchanged_since({});
  start_state.set_superseded_by(incarnation_of(superseded_by));
  co_await record_start_state(start_state);
  co_await journal.erase_marker();
  co_await machine.loop.halt("another daemon has taken over this host's VMs");
}

// Within the present boot.
Future<> Shard::Parts::record_start_state(pb::HostChange::StartState start_state) {
  pb::HostChange change;
  start_state.set_boot(index.start_state().boot());
  start_state.set_is_stand_in(index.start_state().is_stand_in());
  start_state.set_recovered_in(index.start_state().recovered_in());
  start_state.set_confirmed_after(disk_check.confirmed_after);
  start_state.set_follows_another_machine(disk_check.follows_another_machine);
  *change.mutable_start_state() = start_state;
  index_writer.append(change);
  return index_writer.durable();
}

Shard::Shard(Machine machine, ShardOptions options, Callbacks callbacks) {
  ensure(make_policy(options.policy) != nullptr, "the policy's name has been checked");
  parts_.reset(new Parts{machine, std::move(options), std::move(callbacks)});
  set_memory_cap(parts_->options.memory_cap_bytes);
  parts_->wait.set("its journal to be read");
  parts_->index.on_version_gone = [this](Version version) { parts_->dram.erase(version); };
  // This daemon went back with its machine, and may have published catalogs since.
  parts_->disk_check.on_other_history = [this](CommitCounter other) {
    parts_->is_mixed = true;
    parts_->scope.spawn(parts_->step_down(make_epoch(other.incarnation, 0), /*is_disk_old=*/true));
  };
  parts_->disk_check.on_accepted = std::bind_front(&Lease::renew, &parts_->lease);
  parts_->disk_check.add_to_record = [this](pb::DiskRecord& record) {
    note_members(parts_->index.members(), record);
    Shown known = parts_->shown;
    known.learn_from(record);
    parts_->with_this_run(known).put_into(record);
    if (parts_->pool) parts_->pool->catalog.floor().copy_to(record);
  };
}

Shard::~Shard() = default;

Task<Result<>> Shard::start() {
  RetirementWatch retirement(parts_->machine, host_name(parts_->options.owner));
  co_await retirement.first_check();
  if (const auto opened = co_await parts_->journal.open(); !opened) co_return opened;
  if (const auto right = co_await parts_->secret_check.run(parts_->wait); !right) {
    co_return right;
  }
  if (const auto intact = co_await parts_->gather_evidence(); !intact) co_return intact;
  const auto live_again = co_await keep_former_records(parts_->machine, parts_->index,
                                                       parts_->index_writer, parts_->local);
  if (!live_again) co_return fail(live_again);
  parts_->local.claim_extents(*live_again);
  if (const auto started = co_await parts_->journal.start(); !started) co_return started;
  parts_->connect_to_pool(co_await parts_->begin_epoch());
  co_await parts_->join_pool();
  co_await parts_->outlast_former_machine();
  if (parts_->is_stepping_down) co_await Promise().future();  // The process is about to halt.
  parts_->serve();
  co_return {};
}

Task<Result<>> Shard::add_vm(pb::VmSpec spec) {
  if (!parts_->admission) co_return parts_->not_serving();
  co_return co_await parts_->admission->add(std::move(spec));
}

Task<Result<>> Shard::remove_vm(std::string name, bool is_abandoned) {
  if (!parts_->admission) co_return parts_->not_serving();
  co_return co_await parts_->admission->remove(std::move(name), is_abandoned);
}

Task<Result<>> Shard::check_disk() { return parts_->journal.check_disk(); }

Task<Result<>> Shard::confirm_removals() {
  if (!parts_->admission) co_return parts_->not_serving();
  co_return co_await parts_->admission->confirm_removals();
}

Task<Result<>> Shard::set_quota(std::string name, uint64_t quota_bytes,
                                std::optional<uint64_t> swap_rate_bytes) {
  if (!parts_->admission) co_return parts_->not_serving();
  co_return co_await parts_->admission->set_quota(std::move(name), quota_bytes, swap_rate_bytes);
}

PageLocation Shard::location_of(VmId vm, PageNo page) const {
  const VmState* state = parts_->index.find(vm);
  return state ? state->table.get(page).location : PageLocation::lost();
}

pb::PageMap Shard::map_of(const std::string& vm,
                          const std::function<bool(PageNo)>& in_guest) const {
  return parts_->admission->vms().at(vm)->map(in_guest);
}

void Shard::set_memory_cap(uint64_t bytes) { parts_->budget.set_cap(bytes / kPageSize); }

void Shard::set_dram(uint64_t bytes) { parts_->budget.set_dram(bytes / kPageSize); }

uint64_t Shard::dram_tier_bytes() const { return parts_->dram.used_bytes(); }

pb::ShardStatus Shard::status() const {
  Parts& parts = *parts_;
  pb::ShardStatus status =
      parts.admission ? parts.reporter.status(*parts.links, *parts.admission) : parts.wait.status();
  for (const auto& why : parts.machine.etcd.unusable_records.reasons())
    status.add_unusable_evidence(why);
  if (!parts.admission) {
    for (const auto& why : parts.machine.signer.unusable_answers.reasons())
      status.add_unusable_evidence(why);
    return status;
  }
  status.set_write_budget_bytes(parts.options.write_budget_bytes);
  *status.mutable_memory() = parts.budget.status(parts.options.stall_target);
  status.set_lacks_third_record(parts.pool->catalog.lacks_third_record());
  status.set_roll_call_waits_for(parts.roll_call->waiting_for());
  status.set_joins_no_pool(!parts.options.has_pool && parts.links->all().empty());
  if (parts.roll_call->awaits_order()) {
    status.set_waiting_for(parts.roll_call->waiting_for());
  } else if (parts.lease.is_awaited()) {
    status.set_awaits_lease(true);
    status.set_waiting_for(
        "etcd or a majority of the pool nodes, to serve new clients of swap disks");
  } else {
    return status;
  }
  status.set_remedy(pb::TRUST_DISK);
  status.set_cost_of_remedy(kCostOfTrust);
  return status;
}

Result<> Shard::override_start(pb::Remedy remedy, const std::optional<std::string>& seen_cost) {
  if (remedy == pb::TRUST_DISK && parts_->roll_call && parts_->roll_call->awaits_order()) {
    spdlog::warn("an operator vouches for this host after the restore of etcd");
    parts_->roll_call->take_order();
    return {};
  }
  if (remedy == pb::TRUST_DISK && parts_->lease.is_awaited()) {
    spdlog::warn("an operator lets swap disks take new clients without a lease");
    parts_->lease.waive();
    return {};
  }
  if (parts_->admission) return fail(Code::conflict, "that does not apply: the host is serving");
  return parts_->wait.apply(remedy, seen_cost);
}

}  // namespace tierswap
