#include "host/recovery/verdict.h"

#include "format/bequest.h"
#include "format/serial.h"
#include "host/ledger/timeline.h"
#include "host/ledger/tuning.h"
#include "registry/era.h"

namespace tierswap {
namespace {

using Action = Verdict::Action;

// Every disk has a later change than this one.
constexpr CommitCounter kUnknownChange{.incarnation = 1};

// What the evidence comes to, apart from the disk's own counter.
struct Findings {
  pb::LedgerHead top;
  std::optional<Epoch> fork;  // See host/ledger/timeline.h.
  Epoch last_own_epoch{};     // Of the heads on the disk's side of that.
  Epoch fence{};
  Serial catalog;
  Serial floor;
  Serial forgotten_catalog;  // Of a root that etcd has lost, together with its drops.
  uint32_t last_incarnation = 0;
  bool has_manifest = false;
  bool is_known_to_pool = false;
  bool has_later_set = false;    // Than the root.
  bool is_root_current = false;  // Its set is the last that there was.
  std::vector<PoolNodeId> silent_members;
  // Of the root's set.
  std::vector<PoolNodeId> silent_witnesses;
  size_t witnesses = 0;
  bool is_pool_of_two = false;
  size_t vouching = 0;
  size_t lost = 0;
  size_t left = 0;        // These are among the lost.
  size_t bequeathed = 0;  // And these among those that have left.

  size_t lost_heads() const { return lost - bequeathed; }
  size_t majority() const { return witnesses / 2 + 1; }
};

void add_head(Findings& found, const Evidence::Disk& disk, const pb::LedgerHead& head,
              HeadPlace place) {
  if (const auto fork = fork_from(head, place, disk.state, disk.counter)) {
    found.fork = std::min(*fork, found.fork.value_or(*fork));
  } else if (Epoch{head.number().epoch()} <=
             make_epoch(disk.counter.incarnation, disk.state.boot())) {
    found.last_own_epoch = std::max(found.last_own_epoch, Epoch{head.number().epoch()});
  }
  const auto rank = [](const pb::LedgerHead& it) {
    return std::pair(decode(it.counter()), decode(it.number()));
  };
  if (is_legacy(head) && is_legacy(found.top)) {
    add_legacy_counter(found.top, decode(head.counter()));
  } else if (rank(head) > rank(found.top)) {
    found.top = head;
  }
  found.floor = std::max(found.floor, decode(head.catalog_floor()));
  found.last_incarnation = std::max(found.last_incarnation, head.counter().incarnation());
}

void count_witnesses(Findings& found, const Evidence& evidence, const pb::WitnessSet& set) {
  found.is_pool_of_two = set.is_pool_of_two();
  for (const pb::Witness& named : set.witnesses()) {
    const PoolNodeId node{named.node()};
    const auto member = evidence.members.find(node);
    const std::optional answer = member == evidence.members.end() ? std::nullopt : member->second;
    ++found.witnesses;
    if (answer) {
      found.vouching += answer->witness.boot() == named.boot();
      found.lost += answer->witness.disk() != named.disk();
    } else if (evidence.left.contains(node)) {
      ++found.lost;
      ++found.left;
      found.bequeathed += std::ranges::any_of(evidence.members, [&](const auto& heir) {
        return heir.second && speaks_for(heir.second->bequest, named);
      });
    } else {
      found.silent_witnesses.push_back(node);
    }
  }
}

Findings sum_up(const Evidence& evidence) {
  Findings found;
  const pb::LedgerRoot& root =
      evidence.etcd ? evidence.etcd->root : pb::LedgerRoot::default_instance();
  add_head(found, evidence.disk, root.head(), {.is_root = true});
  Serial last_set = evidence.disk.witness_set;
  const auto add_heads = [&](const Evidence::Answer& answer) {
    add_head(found, evidence.disk, answer.head, {.node = PoolNodeId{answer.witness.node()}});
    last_set = std::max(last_set, decode(answer.head.witness_set()));
    add_head(found, evidence.disk, answer.bequeathed_head, {});
    last_set = std::max(last_set, decode(answer.bequeathed_head.witness_set()));
    for (const pb::LedgerHead& head : answer.root_heads) {
      add_head(found, evidence.disk, head, {.is_root = true});
      last_set = std::max(last_set, decode(head.witness_set()));
      if (decode(head.number()) > decode(root.head().number()))
        found.forgotten_catalog = std::max(found.forgotten_catalog, decode(head.catalog()));
    }
  };
  std::ranges::for_each(evidence.drained, add_heads);
  for (const auto& [node, answer] : evidence.members) {
    if (!answer) {
      found.silent_members.push_back(node);
      continue;
    }
    add_heads(*answer);
    found.catalog = std::max(found.catalog, answer->catalog);
    found.fence = std::max(found.fence, answer->fence);
    found.has_manifest |= answer->has_manifest;
    found.is_known_to_pool |= answer->has_manifest || answer->has_segments;
  }
  found.last_incarnation =
      std::max(found.last_incarnation, incarnation_of(std::max(found.fence, Epoch{root.epoch()})));
  found.has_later_set = last_set > decode(root.set().number());
  found.is_root_current = evidence.etcd &&
                          is_of_era(evidence.etcd->record.roll_call(), evidence.etcd->era) &&
                          root.head().has_witness_set() && !found.has_later_set;
  count_witnesses(found, evidence, root.set());
  return found;
}

// A start that was cut short is made again from its beginning. All but the first are from 0.1.0.
bool is_unfinished(const pb::HostChange::StartState& state) {
  return state.is_starting() || state.recovering() || state.is_overtaken() ||
         state.has_unfenced_since() || state.superseded_by() != 0;
}

// A start that was cut short may have heard an etcd that lacked this change. The witnesses' heads
// do not count here, since a former daemon may have sent them after it was fenced.
bool has_missed_a_counted_change(const Evidence& evidence) {
  return evidence.etcd && evidence.disk.state.is_starting() &&
         evidence.disk.counter.is_unchanged() &&
         evidence.disk.counter.last_change() <
             decode(evidence.etcd->root.head().counter()).last_change();
}

// Nodes are numbered in the order of their adding, so new ones betray those that came before them.
std::vector<PoolNodeId> unlisted_nodes(const Evidence& evidence) {
  std::vector<PoolNodeId> unlisted;
  const PoolNodeId last =
      evidence.members.empty() ? PoolNodeId{} : evidence.members.rbegin()->first;
  for (uint32_t id = 0; PoolNodeId{id} < last && id < kMaxPoolNodeNumbers; ++id) {
    if (!evidence.members.contains(PoolNodeId{id}) && !evidence.left.contains(PoolNodeId{id}))
      unlisted.push_back(PoolNodeId{id});
  }
  return unlisted;
}

// Nothing, once enough of the pool has answered. No command leaves a pool with fewer than two
// members, so if only one is known, the rest have been forgotten.
std::optional<std::vector<PoolNodeId>> awaited_nodes(const Evidence& evidence,
                                                     const Findings& found, bool is_new_host,
                                                     bool is_restored) {
  const size_t members = evidence.members.size();
  const size_t answered = members - found.silent_members.size();
  if (found.is_root_current && !is_restored) {
    // An external etcd may have forgotten that it stood in for a majority.
    const bool is_enough = !evidence.has_external_etcd &&
                           found.vouching + found.majority() > found.witnesses && answered >= 2 &&
                           !found.is_pool_of_two;  // FENCE_ON_TWO
    // START_FINDS_THE_HANDED_HEAD
    const auto& silent =
        found.left > found.bequeathed ? found.silent_members : found.silent_witnesses;
    if (is_enough || silent.empty()) return {};
    return silent;
  }
  if (evidence.has_pool && members < 2) return std::vector<PoolNodeId>();
  // Segments alone may have come from a peer that their node does not list.
  if (!found.has_manifest && evidence.disk.counter == CommitCounter{}) {
    if (auto unlisted = unlisted_nodes(evidence); !unlisted.empty()) return unlisted;
  }
  // An etcd without eras would not say if it had been emptied.
  const bool is_surely_new =
      is_new_host && !is_restored && evidence.etcd && evidence.etcd->era.id() != 0;
  if (answered == members || (is_surely_new && 2 * answered > members)) return {};
  return found.silent_members;
}

// Whether this machine's list shows that it did not run the host in `boot`. A list that came with a
// copy of another machine has that one's last boot too, which may then have outlasted later ones.
bool is_foreign_boot(const HostMachine& own, const pb::LedgerRoot& root, BootId boot) {
  if (own.earlier_boots.empty() || boot == BootId::unknown) return false;
  const auto listed = std::ranges::find(own.earlier_boots, boot);
  const auto was_outlasted = [&](BootId later) { return is_former_boot(root, later); };
  return listed == own.earlier_boots.end() ||
         (boot == BootId{root.boot()} &&
          std::any_of(listed, own.earlier_boots.end(), was_outlasted));
}

// A start that has taken an epoch may serve at any moment, so it counts as the host's last place.
// But one in a backup has ended with its era, unless it had fenced the pool by then.
// No boot recurs, so one that came between two starts in this boot was a clone's.
// Other hardware or a foreign boot may be a repaired machine's, which gives nothing up if its disk
// is current.
bool ran_elsewhere(const Evidence& evidence, const pb::LedgerRoot& root, const Findings& found,
                   bool is_disk_current) {
  const HostMachine& own = evidence.machine;
  const pb::LedgerHead& top = found.top;
  const bool has_ended = evidence.etcd && root.issued_in() != evidence.etcd->era.restore() &&
                         found.is_known_to_pool && found.fence < Epoch{root.epoch()};
  const bool is_root_later =
      (incarnation_of(Epoch{root.epoch()}) > top.counter().incarnation() && !has_ended) ||
      top.counter().machine() == 0;
  const MachineId last{is_root_later ? root.machine() : top.counter().machine()};
  const HardwareId hardware{is_root_later ? root.hardware() : top.hardware()};
  const BootId boot{is_root_later ? root.boot() : top.boot()};
  const bool was_on_a_clone = boot != own.boot && (are_different(hardware, evidence.hardware) ||
                                                   is_foreign_boot(own, root, boot));
  return (last != own.id && last != MachineId::unknown) || is_former_boot(root, own.boot) ||
         (was_on_a_clone && !is_disk_current);
}

// Without a pool, only etcd records a move, and its disks may go back. A revocation outlasts that,
// but an external etcd knows nothing of it.
bool must_revoke_key(const Evidence& evidence, const pb::LedgerRoot& root, const Findings& found) {
  return !evidence.has_pool && !found.is_known_to_pool && !evidence.has_external_etcd &&
         evidence.key != KeyId::unknown && evidence.key == KeyId{root.key()} &&
         ran_elsewhere(evidence, root, found, /*is_disk_current=*/false);
}

// A clone may look just like this machine in an earlier boot, down to its hardware.
bool may_hold_lease(const HostMachine& own, const pb::LedgerHead& head) {
  const auto differs = [](uint64_t named, auto id) {
    return named != 0 && named != std::to_underlying(id);
  };
  return differs(head.counter().machine(), own.id) || differs(head.boot(), own.boot);
}

// Whether each node outside the set has run without a break since before the root was written. One
// that has left may have done so since.
bool do_bystanders_vouch(const Evidence& evidence) {
  if (!evidence.etcd) return false;
  const pb::LedgerRoot& root = evidence.etcd->root;
  std::set<PoolNodeId> named;
  for (const pb::Witness& witness : root.set().witnesses())
    named.emplace(PoolNodeId{witness.node()});
  for (const pb::Witness& bystander : root.bystanders()) {
    const auto member = evidence.members.find(PoolNodeId{bystander.node()});
    if (member == evidence.members.end()) return false;
    const std::optional<Evidence::Answer>& answer = member->second;
    if (!answer || answer->witness.boot() != bystander.boot()) return false;
    named.insert(member->first);
  }
  return std::ranges::includes(named, evidence.left) &&
         std::ranges::includes(named, evidence.members | std::views::keys);
}

// If the root is not believed, the newest catalog may have been on any two nodes. A set that the
// host has kept for long shows in its witnesses' heads, so the nodes outside it count as one.
bool may_have_lost_a_pair(const Evidence& evidence, const Findings& found) {
  const size_t others = evidence.members.size() - (found.witnesses - found.left);
  const bool is_set_old = found.has_later_set || found.witnesses == 0;
  return found.witnesses - found.vouching +
             (is_set_old ? others : others > 0 && !do_bystanders_vouch(evidence)) >=
         2;
}

Verdict::Doubt doubt_about_catalog(const Findings& found, bool is_restored) {
  using enum Verdict::Doubt;
  if (found.catalog < found.floor) return lost;
  // Its set may be so old that its losses mean nothing.
  if (is_restored || found.catalog < found.forgotten_catalog) return restore;
  if (found.lost + !found.is_root_current >= tuning::kWitnessesPerDrop) return lost;
  // ORDER_BESIDE_A_LOST_MAJORITY
  if (found.lost_heads() >= found.majority() &&
      found.witnesses - found.vouching >= tuning::kWitnessesPerDrop)
    return lost;
  return is_legacy(found.top) ? upgrade : none;
}

// A guest of release 0.1.0 learns its pages' versions only from a later daemon, and changes none
// before that. So a catalog of such a daemon has no stale page that a guest would take. Only those
// choose witnesses.
bool can_guests_settle(Verdict::Doubt doubt, const Findings& found) {
  const Epoch chosen_in{found.top.witness_set().epoch()};
  return (doubt == Verdict::Doubt::restore || doubt == Verdict::Doubt::unannounced_restore) &&
         chosen_in != Epoch{} && found.catalog.epoch >= chosen_in;
}

}  // namespace

Verdict judge(const Evidence& evidence) {
  const Evidence::Disk& disk = evidence.disk;
  const Findings found = sum_up(evidence);
  Verdict verdict{.last_incarnation = std::max({found.last_incarnation, disk.counter.incarnation,
                                                disk.marker.value_or(disk.counter).incarnation}),
                  .catalog_floor = found.floor,
                  .recovered_from = origin_of(found.top)};
  const auto is_blocked_by = [&](Obstacle obstacle, bool holds) {
    if (holds && !evidence.overruled.contains(obstacle)) verdict.obstacle = obstacle;
    return verdict.obstacle != Obstacle::none;
  };

  // How far the host has got, and where that leaves this disk.
  CommitCounter reached = decode(found.top.counter());
  bool is_open_ended = found.top.is_open_ended() || !reached.is_unchanged();
  Epoch last_served{found.top.stands_in_for() != 0 ? found.top.stands_in_for()
                                                   : found.top.number().epoch()};
  if (disk.marker && *disk.marker > reached) {
    if (disk.marker->incarnation != reached.incarnation) last_served = {};
    reached = *disk.marker;
    is_open_ended |= !reached.is_unchanged();
  }
  const bool is_blank = disk.counter == CommitCounter{};
  const bool has_lower_counter = disk.counter < reached;
  // A start's first commit raises the counter above all others, before it has caught up.
  const bool is_behind = has_lower_counter || disk.state.is_overtaken();  // DISK_NOTES_THE_CATCH_UP
  const bool is_recovered = disk.state.is_stand_in() && disk.counter.is_unchanged();
  const bool is_old =
      disk.state.recovering() || found.fork || (is_blank && found.is_known_to_pool) ||
      has_missed_a_counted_change(evidence) ||
      (has_lower_counter && (is_recovered || disk.counter.last_change() < reached.last_change()));
  verdict.action = is_old ? Action::recover : is_behind ? Action::catch_up : Action::reboot;
  verdict.last_change = is_old ? reached.last_change() : disk.counter.last_change();
  verdict.is_open_ended = is_old ? is_open_ended : is_recovered && disk.state.is_open_ended();
  if (is_old ? !is_open_ended && !found.fork : is_recovered)
    verdict.stands_in_for = is_old ? last_served : Epoch{disk.state.stands_in_for()};

  verdict.is_mixed = found.fork ? found.last_own_epoch > found.fork : disk.state.is_mixed();

  const bool is_new_host = is_blank && !is_old;
  const pb::Era& era = evidence.etcd ? evidence.etcd->era : pb::Era::default_instance();
  // A disk that lacks a known change is old, whatever else a restore has taken.
  const bool is_restored =
      evidence.etcd && !(is_new_host && era.is_new_cluster()) &&
      (is_restored_since(evidence.etcd->record.roll_call(), era) ||
       (!is_blank && !is_old && disk.state.confirmed_after() != era.restore()));
  auto awaited = awaited_nodes(evidence, found, is_new_host, is_restored);

  const bool marker_vouches = disk.is_own_marker && !is_behind && !is_old &&
                              !is_unfinished(disk.state) &&
                              found.last_incarnation <= disk.counter.incarnation;
  if (marker_vouches) {
    verdict.action = Action::resume;
    is_blocked_by(Obstacle::objections, (!evidence.etcd || awaited) && !evidence.is_late);
    return verdict;
  }

  // START_HEARS_EVERY_NODE: any of them may have seen a root that an external etcd has forgotten.
  if (evidence.has_external_etcd && !is_new_host && !found.silent_members.empty())
    awaited = found.silent_members;
  // A disk that is behind would delete the pages that were moved, unless it catches up first.
  const bool is_trusted =
      !is_old && !is_blank && !is_behind && evidence.is_late &&
      (evidence.overruled.contains(Obstacle::etcd) || evidence.overruled.contains(Obstacle::pool));
  if (!is_trusted && (!evidence.etcd || awaited)) {
    verdict.obstacle = evidence.etcd ? Obstacle::pool : Obstacle::etcd;
    verdict.awaited = awaited.value_or(std::vector<PoolNodeId>());
    return verdict;
  }

  const pb::LedgerRoot& root =
      evidence.etcd ? evidence.etcd->root : pb::LedgerRoot::default_instance();
  verdict.follows_other_boot =
      may_hold_lease(evidence.machine, found.top) || may_hold_lease(evidence.machine, root.head());
  // A start on another machine leaves its traces only in etcd and on two nodes.
  verdict.outlasts_lease = verdict.follows_other_boot ||
                           (is_restored && !is_new_host && may_have_lost_a_pair(evidence, found));
  const bool is_current = verdict.action == Action::reboot;
  verdict.lacks_root = is_restored && !root.head().has_counter() &&
                       (era.is_new_cluster() || (root.epoch() == 0 && !is_blank &&
                                                 disk.state.confirmed_after() == era.restore()));
  if (is_blocked_by(
          Obstacle::other_machine,
          !evidence.machine.takes_over && ran_elsewhere(evidence, root, found, is_current)) ||
      is_blocked_by(Obstacle::shared_key,
                    evidence.machine.takes_over && must_revoke_key(evidence, root, found)))
    return verdict;
  if (!evidence.etcd) {
    verdict.action = Action::resume;
    return verdict;
  }

  const bool has_pool = evidence.has_pool || found.is_known_to_pool;
  // A supervisor cannot tell a cold start from one on old disks.
  const bool may_have_gone_back =
      evidence.has_external_etcd || !is_of_era(evidence.etcd->record.roll_call(), era);
  // It may be a clone that was replaced, or etcd may have lost the only record of a move.
  verdict.may_have_rival = !evidence.machine.takes_over && !is_new_host &&
                           ((has_lower_counter && may_hold_lease(evidence.machine, root.head())) ||
                            (!has_pool && !is_of_era(evidence.etcd->record.roll_call(), era)));
  const bool has_lost_majority = found.lost_heads() >= found.majority();
  if (verdict.action != Action::reboot && has_pool) {
    verdict.doubt =
        verdict.is_mixed ? Verdict::Doubt::mixed : doubt_about_catalog(found, is_restored);
    const bool distrusts_root = is_old && may_have_gone_back;
    const bool has_doubt = verdict.doubt != Verdict::Doubt::none;
    if ((has_doubt || distrusts_root) && !found.silent_members.empty() && !is_trusted) {
      verdict.obstacle = Obstacle::pool;
      verdict.awaited = found.silent_members;
      return verdict;
    }
    if (!has_doubt && distrusts_root && may_have_lost_a_pair(evidence, found))
      verdict.doubt = Verdict::Doubt::unannounced_restore;
    verdict.guests_can_settle_doubt = can_guests_settle(verdict.doubt, found);
  }
  if (is_old) {
    if (is_restored && !has_pool) verdict.doubt = Verdict::Doubt::restore;
    // A recovery's first commit replaces the timeline that showed the fork.
    const bool is_blind =
        found.fork || (disk.state.recovering() && disk.counter.last_change() == kUnknownChange);
    if (has_lost_majority || (is_blind && disk.counter >= reached)) {
      verdict.last_change = kUnknownChange;
      verdict.is_open_ended = false;
      verdict.stands_in_for = {};
    }
    // Without a pool, nothing keeps a restored etcd from issuing an incarnation again. So a backup
    // from before that can outrank the disk that has served since.
    is_blocked_by(Obstacle::old_by_a_backup,
                  is_restored && !has_pool && disk.has_vms && !disk.state.recovering());
    return verdict;
  }

  const bool has_later_writes = disk.counter.last_change() > reached.last_change();
  // Only disks without local pages have served since this one made them.
  is_open_ended |= found.top.stands_in_for() != 0 &&
                   last_served == make_epoch(disk.counter.incarnation, disk.state.boot());
  const bool is_catalog_unsure =
      verdict.doubt != Verdict::Doubt::none || found.catalog > decode(found.top.catalog());
  if (is_trusted || is_blocked_by(Obstacle::restore, is_restored && !is_blank) ||
      evidence.overruled.contains(Obstacle::restore) ||
      is_blocked_by(Obstacle::maybe_not_new,
                    is_restored && !has_pool && evidence.members.size() < 2) ||
      // ORDER_FOR_A_FORGOTTEN_SET
      is_blocked_by(Obstacle::forgotten_set,
                    !has_pool && evidence.members.empty() && found.has_later_set) ||
      is_blocked_by(Obstacle::lost_witnesses,
                    has_lost_majority || (may_have_gone_back && found.lost_heads() >= 2) ||
                        (is_behind && reached.last_change() == kUnknownChange)))
    return verdict;
  is_blocked_by(Obstacle::other_last_writes, is_behind && ((has_later_writes && !is_open_ended) ||
                                                           (disk.has_drops && is_catalog_unsure)));
  return verdict;
}

}  // namespace tierswap
