#include "host/recovery/start.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "format/manifest.h"
#include "host/ledger/named_swap_disks.h"
#include "host/ledger/timeline.h"
#include "host/ledger/tuning.h"
#include "host/recovery/tuning.h"
#include "registry/era.h"

namespace tierswap {

const char* const kCostOfTrust =
    "If this disk was restored from a copy, or the host has since run on another disk or machine, "
    "or does so before this one is in reach again, guests will read stale pages without any "
    "error. Otherwise nothing is lost.";

namespace {

using Action = Verdict::Action;
using Doubt = Verdict::Doubt;

constexpr auto kWasReplaced =
    "this machine was replaced: its host has since been started on another, so this disk is old. "
    "Nothing was changed elsewhere. Disable this service. To move the host here instead, stop its "
    "other daemon and start this one once with --take-over, which gives up every page that is not "
    "in the pool if anything was written on the other machine";
constexpr auto kRanElsewhere =
    "this host last ran on another machine, or this one has a new name, and nothing shows that its "
    "daemon has stopped. Nothing was changed elsewhere. Perhaps this machine was replaced by that "
    "one. Disable this service if so. Otherwise stop that daemon or switch its machine off, and "
    "start this one once with --take-over, which gives up every page that is neither on this disk "
    "nor in the pool";
constexpr auto kMoveWithoutPool =
    ". If the host has no pool, only etcd knows of the move, so revoke the other machine's key "
    "first, or wipe its disk if etcd is external: it could serve old pages if etcd ever goes back";
constexpr auto kMayBeAClone =
    "this disk is old or empty, and the host last ran in another boot. This machine is virtual, or "
    "shows no hardware id of that boot, so it may be a clone of one that still has the host's "
    "pages. Nothing was changed elsewhere. If this is the wrong drive, mount the right one. If "
    "this is a clone, disable this service. Otherwise start this daemon once with --take-over, "
    "which gives up every page that is not in the pool";
constexpr auto kSharesKey =
    "the machine that {0} last ran on has this same key, and there is no pool, or a pool node that "
    "it knew has been removed. So that machine could serve old pages if etcd's disks ever go back. "
    "Nothing was changed elsewhere. Run `tierswap keys revoke {0} --force`, copy the new key and "
    "certificate to this machine alone, and start it with --take-over again";

struct Offer {
  std::string what;
  pb::Remedy remedy = pb::NO_REMEDY;
  std::string cost;
};

// A root that was deleted may have been the only record of a write, just as one that a restore
// took.
const char* what_befell_etcd(const Verdict& verdict) {
  return verdict.lacks_root ? "etcd has lost this host's record" : "etcd was restored";
}

Offer offer_at(const Verdict& verdict, const Evidence::Disk& disk) {
  const bool is_blank = disk.counter == CommitCounter{};
  switch (verdict.obstacle) {
    case Obstacle::restore:
      return {fmt::format("an operator: {}, and may have forgotten that this disk is out of date",
                          what_befell_etcd(verdict)),
              pb::TRUST_DISK, kCostOfTrust};
    case Obstacle::maybe_not_new:
      return {
          "an operator: its disk is empty, etcd was restored, and only its config says that it "
          "has no pool",
          pb::TRUST_DISK,
          "If this host has ever used a pool, the VMs and pages that it has there, or the "
          "writes that it takes from now on, will be lost. Remove `has_pool = false` from its "
          "config instead. Otherwise nothing is lost."};
    case Obstacle::forgotten_set:
      return {
          "an operator: it has no pool, and if etcd has gone back in a reboot or a restore, it may "
          "have forgotten that the host has run on another machine or disk since",
          pb::TRUST_DISK, kCostOfTrust};
    case Obstacle::lost_witnesses:
      return {
          "an operator: too many pool nodes that could confirm its disk have left, or have "
          "lost their own",
          pb::TRUST_DISK, kCostOfTrust};
    case Obstacle::other_last_writes:
      return {"an operator: it has since served from a copy of this disk with other last writes",
              pb::TRUST_DISK,
              "Writes that were never answered may appear or vanish, though guests have read or "
              "freed those pages since. Nothing else is lost. To avoid that, start the host on the "
              "other copy instead."};
    case Obstacle::old_by_a_backup:
      return {"an operator: its disk looks old, but only to an etcd that was restored",
              pb::DISCARD_PAGES,
              "Every page on this disk is deleted. If etcd was restored from a backup that is not "
              "the host's latest, this disk may be the current one; restore the latest instead."};
    case Obstacle::etcd:
    case Obstacle::pool: {
      const std::string who = verdict.obstacle == Obstacle::etcd ? "etcd"
                              : verdict.awaited.empty()
                                  ? "the pool nodes to start"
                                  : node_names(verdict.awaited) + " to answer or be retired";
      if (verdict.action == Action::recover) return {who + ", to recover after losing its disk"};
      if (verdict.action == Action::catch_up)
        return {who + ", to find the pages that it moved while it ran on another disk"};
      // A blank disk has nothing to trust. It may be an empty folder where the real one is missing.
      return {who + ", to confirm that its disk is current",
              is_blank ? pb::NO_REMEDY : pb::TRUST_DISK, is_blank ? "" : kCostOfTrust};
    }
    default:
      return {"etcd and the pool, to confirm that its disk is current"};
  }
}

std::string reason_for(const Verdict& verdict) {
  switch (verdict.doubt) {
    case Doubt::restore:
      return fmt::format(
          "an operator: it has lost its disk, and since {}, nothing shows that "
          "the pool still has its newest lists of pages and VMs",
          what_befell_etcd(verdict));
    case Doubt::unannounced_restore:
      return "an operator: it has lost its disk, and only etcd shows that the pool still has "
             "its newest list of pages. Unless etcd was restored, emptied or put on old disks, "
             "trust-catalog is safe";
    case Doubt::upgrade:
      return "an operator: it lost its disk before it was upgraded, and nothing shows that the "
             "pool still has its newest list of pages";
    case Doubt::mixed:
      return "an operator: it has served from an old copy of its disk, so its newest list of pool "
             "pages may name stale ones";
    default:
      return "an operator: it has lost its disk, and its newest list of pool pages may have been "
             "lost with the disks of pool nodes";
  }
}

const char* risk_of_trust(Doubt doubt) {
  switch (doubt) {
    case Doubt::restore:
      return " So will a swap disk that overwrote or freed a page just as this host lost the pool, "
             "since only etcd recorded that. Guests with paged RAM check their pages themselves, "
             "unless release 0.1.0 started them.";
    case Doubt::unannounced_restore:
      return " That cannot be, unless etcd was restored, emptied or put on old disks.";
    default:
      return "";
  }
}

}  // namespace

std::string other_process(OwnerId host) {
  return fmt::format(
      "another process has served as {} since this disk did, or has started on another disk; run "
      "only one of them",
      host_name(host));
}

Start::Start(Machine machine, const LedgerOwner& owner, Journal& journal, Index& index,
             StartWait& wait, CheckSecret check_secret)
    : machine_(machine),
      owner_(owner),
      journal_(journal),
      index_(index),
      wait_(wait),
      check_secret_(std::move(check_secret)),
      survey_(machine, owner, index.members()) {}

// The verdict is reached twice: before the start changes anything, and once it has fenced the pool.
Task<Result<StartPlan>> Start::run() {
  for (bool has_warned = false;; co_await survey_.changed().wait_for(tuning::kStartPollInterval)) {
    // With the wrong secret no head opens, so the verdict would wait for ever.
    if (check_secret_ && !survey_.manifests().empty()) {
      const Result<> right = co_await std::exchange(check_secret_, {})(survey_.manifests());
      if (!right) co_return fail(right);
    }
    const Result<Evidence> evidence = gather();
    if (!evidence) co_return fail(evidence);
    const std::optional<StoredRoot>& etcd = evidence->etcd;
    if (has_lost_epoch(*evidence)) {
      if (etcd && etcd->era.id() == era_.id() && Epoch{etcd->root.epoch()} > epoch_)
        co_await machine_.loop.halt(other_process(owner_.id));
      rare_path<"host: a start takes a second epoch">();
      survey_.begin_again(epoch_ = {});
      continue;
    }
    if (epoch_ && etcd && calls_for_rival(etcd->root, *epoch_, owner_.machine)) {
      co_await claim_root(machine_, owner_, *etcd);
      continue;
    }

    StartPlan plan{.verdict = judge(*evidence)};
    const Verdict& verdict = plan.verdict;
    if (verdict.action == Action::recover && !std::exchange(has_warned, true))
      spdlog::warn("this disk is old or empty; if it is the wrong one, stop this daemon now");
    if (verdict.action == Action::recover)
      missed_change_ = std::max(missed_change_, verdict.last_change);
    if (verdict.obstacle != Obstacle::none) {
      co_await wait_at(verdict, *evidence);
      continue;
    }
    if (awaits_stragglers(*evidence)) continue;
    if (check_secret_) {
      const Result<> right = co_await std::exchange(check_secret_, {})({});
      if (!right) co_return fail(right);
    }

    plan.is_trusted = verdict.action != Action::recover &&
                      (overruled_.contains(Obstacle::etcd) || overruled_.contains(Obstacle::pool));
    plan.is_known_to_pool = !survey_.manifests().empty();
    for (const auto& [node, answer] : evidence->members) {
      if (answer && answer->witness.boot() != 0) plan.heard.push_back(answer->witness);
    }
    if (verdict.action == Action::resume && !epoch_) {
      // Another copy of this disk that restarts must not get the same epoch.
      const uint32_t step = 1 + machine_.loop.random() % tuning::kMaxEpochStep;
      plan.epoch = make_epoch(journal_.counter().incarnation, index_.start_state().boot() + step);
    } else if (!etcd) {
      continue;
    } else if (!epoch_ && verdict.may_have_rival && called_in_era_ != era_.id()) {
      co_await call_for_rival(*etcd);
      continue;
    } else if (!epoch_) {
      const bool is_blank = journal_.counter() == CommitCounter{};
      co_await take_epoch(*etcd, verdict.last_incarnation,
                          is_blank && verdict.action == Action::reboot);
      continue;
    } else {
      plan.epoch = *epoch_;
      plan.era = era_;
      plan.witness_set = decode(etcd->root.set().number());
      plan.members = survey_.members();
      if (verdict.action != Action::reboot && !co_await inherit(*evidence, plan)) continue;
      // All that it has read is then of one era, in which the pool was fenced.
      const Result<pb::Era> era = co_await Registry(machine_.etcd).era();
      if (!era || era->id() != era_.id()) continue;
    }
    wait_.set("its start to go on");
    co_return plan;
  }
}

Result<Evidence> Start::gather() {
  Evidence evidence{.machine = owner_.machine,
                    .hardware = owner_.hardware,
                    .looks_like_its_clones = owner_.looks_like_its_clones,
                    .is_standalone = owner_.is_standalone,
                    .key = machine_.signer.key(),
                    .has_pool = owner_.has_pool,
                    .has_external_etcd = machine_.etcd.is_external};
  survey_.add_to(evidence);
  const std::optional<CommitCounter> marker = machine_.rollback_marker.read();

  // A commit that anybody has heard of was synced, even if the replay has taken it for torn.
  std::set<CommitCounter> synced;
  const auto note = [&](CommitCounter counter) { synced.insert({counter, counter.last_change()}); };
  if (marker) note(*marker);
  if (evidence.etcd) note(decode(evidence.etcd->root.head().counter()));
  const auto note_heads = [&](const Evidence::Answer& answer) {
    note(decode(answer.head.counter()));
    note(decode(answer.bequeathed_head.counter()));
    for (const pb::LedgerHead& head : answer.root_heads) note(decode(head.counter()));
  };
  std::ranges::for_each(evidence.drained, note_heads);
  for (const auto& [node, answer] : evidence.members) {
    if (answer) note_heads(*answer);
  }
  for (const CommitCounter counter : synced) {
    if (const Result<> intact = journal_.note_synced(counter); !intact) return fail(intact);
  }

  // An order covers only the restore that its operator knew of.
  if (evidence.etcd && !epoch_) {
    if (era_.restore() != evidence.etcd->era.restore()) {
      std::erase_if(overruled_, [](Obstacle it) { return it != Obstacle::etcd; });
      missed_change_ = {};
    }
    era_ = evidence.etcd->era;
  }
  evidence.overruled = overruled_;
  evidence.disk = {
      .counter = journal_.counter(),
      .state = index_.start_state(),
      .witness_set = decode(index_.witness_sets().current().number()),
      .has_vms = !index_.vms().empty(),
      .has_swap_disks = has_named_swap_disks(index_),
      .has_drops = index_.drops().committed() > index_.drops().settled(),
      .marker = missed_change_ > marker.value_or(CommitCounter{}) ? missed_change_ : marker,
      .is_own_marker = journal_.has_own_marker()};
  add_silence(index_.last_silence(), evidence.disk.state);
  return evidence;
}

// An order ends only the wait that it was offered for.
Task<> Start::wait_at(const Verdict& verdict, const Evidence& evidence) {
  const bool is_blank = evidence.disk.counter == CommitCounter{};
  if (verdict.obstacle == Obstacle::other_machine || verdict.obstacle == Obstacle::maybe_a_clone) {
    // The advice would be wrong for a retired host, which its RetirementWatch is about to stop.
    const Result<Roster> roster = co_await Registry(machine_.etcd).roster();
    if (roster && roster->retired.contains(host_name(owner_.id))) co_return;
    if (verdict.obstacle == Obstacle::maybe_a_clone) co_await machine_.loop.halt(kMayBeAClone);
    const bool was_replaced = !is_blank && verdict.action != Action::reboot;
    co_await machine_.loop.halt(std::string(was_replaced ? kWasReplaced : kRanElsewhere) +
                                kMoveWithoutPool);
  }
  if (verdict.obstacle == Obstacle::shared_key)
    co_await machine_.loop.halt(fmt::format(kSharesKey, host_name(owner_.id)));
  if (wait_.take(pb::TRUST_DISK) ||
      (offered_ == Obstacle::old_by_a_backup && wait_.take(pb::DISCARD_PAGES))) {
    overruled_.insert(offered_);
    co_return;
  }
  offered_ = verdict.obstacle;
  auto [what, remedy, cost] = offer_at(verdict, evidence.disk);
  if (cost == kCostOfTrust && journal_.drops_last_commit()) {
    cost.insert(0,
                "The last write to this disk is incomplete, as a power cut leaves it. If damage "
                "did that instead, the pages of that write go back to their earlier contents. ");
  }
  wait_.set(std::move(what), remedy, std::move(cost));
}

// Names this machine in the root, but fences nobody. A daemon that still runs puts its own back,
// and the next verdict then finds that the host has run elsewhere.
Task<> Start::call_for_rival(StoredRoot stored) {
  wait_.set("a daemon that may run this host on another machine to say so, which takes 5 s");
  if (co_await claim_root(machine_, owner_, std::move(stored))) {
    co_await machine_.loop.sleep(tuning::kRivalAnswerTime);
    called_in_era_ = era_.id();
  }
  survey_.begin_again({});
}

// A restored etcd can issue an incarnation twice, so each counts its boots from a random point.
Task<> Start::take_epoch(StoredRoot stored, uint32_t above, bool is_new_host) {
  ensure(!epoch_, "a start gives up one epoch before it takes the next");
  last_tried_ = std::max(last_tried_, above) + 1;
  const Epoch epoch = make_epoch(last_tried_, machine_.loop.random() % INT32_MAX + 1);
  pb::LedgerRoot root = stored.root;
  root.set_epoch(std::to_underlying(epoch));
  name_machine(root, stored.root, owner_);
  root.set_key(std::to_underlying(machine_.signer.key()));
  root.set_issued_in(era_.restore());
  // etcd has forgotten nothing of a new host. After a restore, every pool node has said that it is.
  pb::RollCall roll_call = is_new_host ? roll_call_in(era_) : stored.record.roll_call();
  wait_.set("etcd, to record its start");
  if (co_await swap_root(machine_, owner_, std::move(stored), std::move(root),
                         std::move(roll_call)))
    epoch_ = epoch;
  survey_.begin_again(epoch_);
}

// Rules 14 and 15: any node may have a head that etcd or the witnesses have forgotten.
bool Start::awaits_stragglers(const Evidence& evidence) const {
  return epoch_ && !evidence.is_late && !survey_.has_heard_every_node();
}

bool Start::has_lost_epoch(const Evidence& evidence) const {
  const auto has_later_fence = [this](const auto& member) {
    return member.second && member.second->fence > epoch_;
  };
  const std::optional<StoredRoot>& etcd = evidence.etcd;
  return epoch_ && (std::ranges::any_of(evidence.members, has_later_fence) ||
                    (etcd && (etcd->era.id() != era_.id() || Epoch{etcd->root.epoch()} != epoch_)));
}

// Reads what the host is to take over from the ledger. False if it must look again.
Task<bool> Start::inherit(const Evidence& evidence, StartPlan& plan) {
  Inheritance& heir = plan.inheritance;
  std::optional<pb::Catalog> catalog = co_await survey_.read_highest_catalog();
  const auto is_higher = [&](const auto& member) {
    return member.second && member.second->catalog > decode(catalog->number());
  };
  if (!catalog || !evidence.etcd || std::ranges::any_of(evidence.members, is_higher))
    co_return false;
  heir.catalog = std::move(*catalog);
  const pb::LedgerRoot& root = evidence.etcd->root;
  if (decode(heir.catalog.number()) <= decode(root.head().catalog())) {
    for (const uint64_t version : root.dropped_versions()) heir.dropped.insert(Version{version});
  }
  heir.is_newest = plan.verdict.doubt == Doubt::none;
  if (plan.verdict.action != Action::recover) co_return true;

  heir.has_living_guests = plan.verdict.has_living_guests;
  for (const auto& [node, sealed] : survey_.manifests()) {
    auto manifest = open_manifest(owner_.secret, owner_.id, sealed);
    if (!manifest || decode(sealed.number()) <= heir.manifest_number) continue;
    heir.manifest_number = decode(sealed.number());
    heir.manifest = std::move(*manifest);
  }
  auto vms = co_await find_vms(Registry(machine_.etcd), owner_.id, heir.manifest);
  if (!vms) {
    wait_.set("etcd, to list its VMs after losing its disk" +
              (failed_with(vms, Code::corrupt) ? ": " + vms.error().message : ""));
    co_return false;
  }
  heir.vms = std::move(*vms);
  co_return heir.is_newest || settle_doubt(evidence, plan);
}

// What a recovery does not adopt is deleted afterwards, so either way needs an order. The status
// names trust-catalog first only where a forgotten drop cannot give a guest a stale page.
bool Start::settle_doubt(const Evidence& evidence, StartPlan& plan) {
  Inheritance& heir = plan.inheritance;
  const Doubt doubt = plan.verdict.doubt;
  const bool is_restored =
      evidence.etcd && is_restored_since(evidence.etcd->record.roll_call(), era_);
  const bool has_segments = std::ranges::any_of(
      evidence.members, [](const auto& it) { return it.second && it.second->has_segments; });
  const auto has_vm = [&](bool is_memory) {
    return std::ranges::any_of(heir.vms, [=](const pb::VmSpec& vm) {
      return vm.is_memory() == is_memory && !vm.is_removed();
    });
  };
  const bool has_swap_disk = has_vm(/*is_memory=*/false);
  // Without a swap disk, trust-catalog does the same.
  const bool keeps_memory =
      plan.verdict.guests_can_settle_doubt && has_swap_disk && has_vm(/*is_memory=*/true);
  heir.is_newest = wait_.take(pb::TRUST_CATALOG);
  heir.is_discarded = wait_.take(pb::DISCARD_PAGES);
  if (heir.is_newest || (heir.is_discarded && keeps_memory)) return true;
  if (heir.is_discarded || (!has_segments && (!is_restored || heir.vms.empty()))) {
    heir.catalog.Clear();
    return true;
  }

  rare_path<"recovery: the newest catalog may be gone">();
  const std::string size = size_of_pages(heir.catalog);
  const std::string forgotten =
      std::string(doubt == Doubt::upgrade ? " A page whose overwrite was refused may be lost."
                                          : "") +
      (is_restored
           ? " VMs that were removed may come back, new ones may be missing, and quotas may be old."
           : "");
  std::array orders = {
      std::pair(pb::TRUST_CATALOG,
                fmt::format("The {} of pool pages in the newest list that survives come back, and "
                            "any others are deleted. If a newer list was lost, guests will read "
                            "stale pages without any error.{}{}",
                            size, risk_of_trust(doubt), forgotten)),
      std::pair(pb::DISCARD_PAGES,
                fmt::format("All of its pages in the pool are deleted ({} by the newest list that "
                            "survives), and read as errors until they are written again.{}",
                            size, forgotten))};
  if (keeps_memory) {
    orders[1].second =
        "The pool pages of its swap disks are deleted, and read as errors until they are written "
        "again. Guests with paged RAM keep theirs, since they check each page themselves." +
        forgotten;
  }
  if (doubt == Doubt::lost || doubt == Doubt::mixed || (doubt != Doubt::upgrade && has_swap_disk))
    std::swap(orders[0], orders[1]);
  offered_ = Obstacle::none;
  wait_.set(reason_for(plan.verdict), orders[0].first, orders[0].second, orders[1].first,
            orders[1].second);
  return false;
}

}  // namespace tierswap
