#include "host/recovery/verdict.h"

#include "format/bequest.h"
#include "format/serial.h"
#include "host/ledger/timeline.h"
#include "host/ledger/tuning.h"
#include "registry/era.h"

namespace tierswap {
namespace {

using Action = Verdict::Action;
using Doubt = Verdict::Doubt;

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
      found.vouching += answer->witness.boot() == named.boot();  // ONLY_THE_SAME_BOOT_VOUCHES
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
    // START_HEARS_THE_SET: an external etcd may have forgotten that it stood in for a majority.
    const bool is_enough = !evidence.has_external_etcd &&
                           found.vouching + found.majority() > found.witnesses && answered >= 2 &&
                           !found.is_pool_of_two;  // FENCE_ON_TWO
    // START_FINDS_THE_HANDED_HEAD
    const auto& silent =
        found.left > found.bequeathed ? found.silent_members : found.silent_witnesses;
    if (is_enough || silent.empty()) return {};
    return silent;
  }
  // START_HEARS_ALL_IN_A_NEW_ERA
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

struct Place {
  MachineId machine;
  HardwareId hardware;
  BootId boot;
};

// A start that has taken an epoch may serve at any moment, so it counts as the host's last place.
// But one in a backup has ended with its era, unless it had fenced the pool by then.
Place last_place(const Evidence& evidence, const pb::LedgerRoot& root, const Findings& found) {
  const pb::LedgerHead& top = found.top;
  const bool has_ended = evidence.etcd && root.issued_in() != evidence.etcd->era.restore() &&
                         found.is_known_to_pool && found.fence < Epoch{root.epoch()};
  const bool is_root_later =
      (incarnation_of(Epoch{root.epoch()}) > top.counter().incarnation() && !has_ended) ||
      top.counter().machine() == 0;
  if (is_root_later)
    return {MachineId{root.machine()}, HardwareId{root.hardware()}, BootId{root.boot()}};
  return {MachineId{top.counter().machine()}, HardwareId{top.hardware()}, BootId{top.boot()}};
}

// No boot recurs, so one that came between two starts in this boot was a clone's.
// Other hardware or a foreign boot may be a repaired machine's, which gives nothing up if its disk
// is current.
bool ran_elsewhere(const Evidence& evidence, const pb::LedgerRoot& root, const Findings& found,
                   bool is_disk_current) {
  const HostMachine& own = evidence.machine;
  const auto [last, hardware, boot] = last_place(evidence, root, found);
  // No other machine reaches its etcd, so this is the same one, whatever it is called now.
  if (evidence.is_standalone && boot != own.boot) return false;
  const bool was_on_a_clone = boot != own.boot && (are_different(hardware, evidence.hardware) ||
                                                   is_foreign_boot(own, root, boot));
  return (last != own.id && last != MachineId::unknown) || is_former_boot(root, own.boot) ||
         (was_on_a_clone && !is_disk_current);
}

// A clone with an old or empty disk has just the files that the original would have after losing
// its drive in a reboot. Only hardware that cannot be copied tells the two apart.
bool may_be_a_clone(const Evidence& evidence, const pb::LedgerRoot& root, const Findings& found) {
  const Place last = last_place(evidence, root, found);
  return !evidence.is_standalone && last.boot != BootId::unknown &&
         last.boot != evidence.machine.boot &&
         may_be_clone_of(last.hardware, evidence.hardware, evidence.looks_like_its_clones);
}

// A witness that has left cannot be fenced, and may still answer the former machine.
bool can_pool_fence(const Evidence& evidence, const Findings& found) {
  const bool may_miss_a_witness =
      found.is_root_current ? found.left > found.bequeathed : !evidence.left.empty();
  return (evidence.has_pool || found.is_known_to_pool) && !may_miss_a_witness;
}

// Otherwise only etcd records a move, and its disks may go back. A revocation outlasts that, but an
// external etcd knows nothing of it.
bool must_revoke_key(const Evidence& evidence, const pb::LedgerRoot& root, const Findings& found) {
  return !can_pool_fence(evidence, found) && !evidence.has_external_etcd &&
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
  if (found.catalog < found.floor) return lost;  // CATALOG_REACHES_THE_FLOOR
  // Its set may be so old that its losses mean nothing.
  if (is_restored || found.catalog < found.forgotten_catalog) return restore;
  // ORDER_AFTER_THREE_LOSSES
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

// How far the host has got, by the highest head and the rollback marker.
struct Progress {
  CommitCounter reached;
  bool is_open_ended = false;
  Epoch last_served{};
};

Progress progress_of(const Evidence::Disk& disk, const pb::LedgerHead& top) {
  Progress it{
      .reached = decode(top.counter()),
      .last_served = Epoch{top.stands_in_for() != 0 ? top.stands_in_for() : top.number().epoch()}};
  auto& [reached, is_open_ended, last_served] = it;
  is_open_ended = top.is_open_ended() || !reached.is_unchanged();
  if (disk.marker && *disk.marker > reached) {
    if (disk.marker->incarnation != reached.incarnation) last_served = {};
    reached = *disk.marker;
    is_open_ended |= !reached.is_unchanged();
  }
  return it;
}

// The terms in which the cases are written. Each depends only on those above it.
struct Facts {
  const Evidence& evidence;
  const Evidence::Disk& disk = evidence.disk;
  const pb::LedgerRoot& root =
      evidence.etcd ? evidence.etcd->root : pb::LedgerRoot::default_instance();
  const pb::Era& era = evidence.etcd ? evidence.etcd->era : pb::Era::default_instance();
  Findings found = sum_up(evidence);
  Progress host = progress_of(disk, found.top);

  // The disk: rule 8.
  bool is_blank = disk.counter == CommitCounter{};
  bool has_lower_counter = disk.counter < host.reached;
  // DISK_NOTES_THE_CATCH_UP: a start's first commit raises the counter above all others.
  bool is_behind = has_lower_counter || disk.state.is_overtaken();
  // RETURNING_RECOVERED_DISK_IS_OLD
  bool is_recovered = disk.state.is_stand_in() && disk.counter.is_unchanged();
  bool is_old = disk.state.recovering() || found.fork || (is_blank && found.is_known_to_pool) ||
                has_missed_a_counted_change(evidence) ||
                (has_lower_counter &&
                 (is_recovered || disk.counter.last_change() < host.reached.last_change()));
  bool is_current = !is_old && !is_behind;
  bool is_new_host = is_blank && !is_old;
  bool is_mixed = found.fork ? found.last_own_epoch > found.fork : disk.state.is_mixed();
  // A disk that is behind would delete the pages that were moved, unless it catches up first.
  bool is_trusted =
      is_current && !is_blank && evidence.is_late &&
      (evidence.overruled.contains(Obstacle::etcd) || evidence.overruled.contains(Obstacle::pool));

  // etcd: rules 12 and 13. A disk that lacks a known change is old, whatever else a restore has
  // taken.
  bool is_restored = evidence.etcd && !(is_new_host && era.is_new_cluster()) &&
                     (is_restored_since(evidence.etcd->record.roll_call(), era) ||
                      (!is_blank && !is_old && disk.state.confirmed_after() != era.restore()));
  // A supervisor cannot tell a cold start from one on old disks.
  bool is_new_era = evidence.etcd && !is_of_era(evidence.etcd->record.roll_call(), era);
  bool may_have_gone_back = evidence.has_external_etcd || is_new_era;
  bool distrusts_root = is_old && may_have_gone_back;

  // The pool: rule 7.
  bool has_pool = evidence.has_pool || found.is_known_to_pool;
  bool has_lost_majority = found.lost_heads() >= found.majority();
  std::optional<std::vector<PoolNodeId>> awaited =
      awaited_nodes(evidence, found, is_new_host, is_restored);
  bool needs_catalog = !is_current && has_pool;  // RETURNING_DISK_TAKES_THE_CATALOG
  Doubt doubt = !needs_catalog ? Doubt::none
                : is_mixed     ? Doubt::mixed
                               : doubt_about_catalog(found, is_restored);
  bool has_doubt = doubt != Doubt::none;
  // ORDER_FOR_AN_UNSURE_PAIR
  bool has_unsure_pair =
      needs_catalog && !has_doubt && distrusts_root && may_have_lost_a_pair(evidence, found);
};

bool marker_vouches(const Facts& it) {
  return it.disk.is_own_marker && it.is_current && !is_unfinished(it.disk.state) &&
         it.found.last_incarnation <= it.disk.counter.incarnation;
}

// START_HEARS_EVERY_NODE: any of them may have seen a root that an external etcd has forgotten.
bool awaits_every_node(const Facts& it) {
  return it.evidence.has_external_etcd && !it.is_new_host && !it.found.silent_members.empty();
}

// ORDER_AFTER_A_COLD_START: without a pool, nobody can say whether etcd's disks are from before a
// move. A restore has orders of its own. An old disk may not know of the host's swap disks.
bool may_have_forgotten_a_move(const Facts& it) {
  return !it.has_pool && it.is_new_era && !it.evidence.is_standalone && !it.is_restored &&
         !it.is_new_host && !it.is_trusted && (it.is_old || it.disk.has_swap_disks);
}

// ORDER_AFTER_A_LOST_MAJORITY and ORDER_AFTER_A_LOST_PAIR.
bool has_lost_witnesses(const Facts& it) {
  return it.has_lost_majority || (it.may_have_gone_back && it.found.lost_heads() >= 2) ||
         (it.is_behind && it.host.reached.last_change() == kUnknownChange);
}

// ORDER_FOR_OTHER_LAST_WRITES and ORDER_FOR_AN_UNNAMED_CATALOG.
bool has_other_last_writes(const Facts& it) {
  const bool has_later_writes = it.disk.counter.last_change() > it.host.reached.last_change();
  // Only disks without local pages have served since this one made them.
  const bool is_open_ended =
      it.host.is_open_ended ||
      (it.found.top.stands_in_for() != 0 &&
       it.host.last_served == make_epoch(it.disk.counter.incarnation, it.disk.state.boot()));
  const bool is_catalog_unsure = it.has_doubt || it.found.catalog > decode(it.found.top.catalog());
  return it.is_behind &&
         ((has_later_writes && !is_open_ended) || (it.disk.has_drops && is_catalog_unsure));
}

// In the order of the table, so each case knows that none before it holds.
enum class Case : uint8_t {
  unopposed_so_far,
  vouched_for,
  etcd_unheard,
  every_node_unheard,
  witnesses_unheard,
  ran_elsewhere,
  maybe_a_clone,
  shares_its_key,
  trusted_without_etcd,
  catalog_unheard,
  forgotten_move,
  old_by_a_backup,
  old,
  trusted,
  restored,
  maybe_not_new,
  forgotten_set,
  lost_witnesses,
  other_last_writes,
  confirmed,
};

struct Row {
  Case name;
  std::optional<Obstacle> outcome;  // Nothing if the case does not hold.
};

Row first_case(const Facts& it) {
  const Evidence& evidence = it.evidence;
  const bool has_etcd = evidence.etcd.has_value();
  const bool is_restored = it.is_restored;
  const bool takes_over = evidence.machine.takes_over;
  const auto waits_for = [](Obstacle obstacle, bool holds) {
    return holds ? std::optional(obstacle) : std::nullopt;
  };
  const auto goes_on = std::bind_front(waits_for, Obstacle::none);
  const auto is_blocked_by = [&](Obstacle obstacle, bool holds) {
    return waits_for(obstacle, holds && !evidence.overruled.contains(obstacle));
  };
  const std::initializer_list<Row> table = {
      // A restart.
      {Case::unopposed_so_far,
       is_blocked_by(Obstacle::objections,
                     marker_vouches(it) && (!has_etcd || it.awaited) && !evidence.is_late)},
      {Case::vouched_for, goes_on(marker_vouches(it))},
      // Rule 7: who must be heard.
      {Case::etcd_unheard, waits_for(Obstacle::etcd, !it.is_trusted && !has_etcd)},
      {Case::every_node_unheard,
       waits_for(Obstacle::pool, !it.is_trusted && awaits_every_node(it))},
      {Case::witnesses_unheard, waits_for(Obstacle::pool, !it.is_trusted && it.awaited)},
      // Rule 9: whose host it is.
      {Case::ran_elsewhere,
       is_blocked_by(Obstacle::other_machine,
                     !takes_over && ran_elsewhere(evidence, it.root, it.found, it.is_current))},
      {Case::maybe_a_clone,
       is_blocked_by(Obstacle::maybe_a_clone,
                     !takes_over && it.is_old && may_be_a_clone(evidence, it.root, it.found))},
      {Case::shares_its_key,
       is_blocked_by(Obstacle::shared_key,
                     takes_over && must_revoke_key(evidence, it.root, it.found))},
      {Case::trusted_without_etcd, goes_on(!has_etcd)},
      // RECOVERY_HEARS_ALL
      {Case::catalog_unheard,
       waits_for(Obstacle::pool, it.needs_catalog && (it.has_doubt || it.distrusts_root) &&
                                     !it.found.silent_members.empty())},
      {Case::forgotten_move, is_blocked_by(Obstacle::forgotten_set, may_have_forgotten_a_move(it))},
      // Without a pool, nothing keeps a restored etcd from issuing an incarnation again. So a
      // backup from before that can outrank the disk that has served since.
      {Case::old_by_a_backup, is_blocked_by(Obstacle::old_by_a_backup,
                                            it.is_old && is_restored && !it.has_pool &&
                                                it.disk.has_vms && !it.disk.state.recovering())},
      {Case::old, goes_on(it.is_old)},
      // Nothing shows the disk to be old. But that evidence may have been lost.
      {Case::trusted, goes_on(it.is_trusted || evidence.overruled.contains(Obstacle::restore))},
      // ORDER_AFTER_A_RESTORE
      {Case::restored, is_blocked_by(Obstacle::restore, is_restored && !it.is_blank)},
      {Case::maybe_not_new,
       is_blocked_by(Obstacle::maybe_not_new,
                     is_restored && !it.has_pool && evidence.members.size() < 2)},
      // ORDER_FOR_A_FORGOTTEN_SET
      {Case::forgotten_set,
       is_blocked_by(Obstacle::forgotten_set,
                     !it.has_pool && evidence.members.empty() && it.found.has_later_set)},
      {Case::lost_witnesses, is_blocked_by(Obstacle::lost_witnesses, has_lost_witnesses(it))},
      {Case::other_last_writes,
       is_blocked_by(Obstacle::other_last_writes, has_other_last_writes(it))},
      {Case::confirmed, goes_on(true)}};
  return *std::ranges::find_if(table, [](const Row& row) { return row.outcome.has_value(); });
}

// What is to be done with the disk, and what the run's first head says of it.
Verdict judge_disk(const Facts& it) {
  const Evidence::Disk& disk = it.disk;
  Verdict verdict{.action = it.is_old      ? Action::recover
                            : it.is_behind ? Action::catch_up
                                           : Action::reboot,
                  .is_mixed = it.is_mixed,
                  .last_incarnation = std::max({it.found.last_incarnation, disk.counter.incarnation,
                                                disk.marker.value_or(disk.counter).incarnation}),
                  .last_change = (it.is_old ? it.host.reached : disk.counter).last_change(),
                  .catalog_floor = it.found.floor,
                  .recovered_from = origin_of(it.found.top)};
  if (it.is_old) {
    verdict.is_open_ended = it.host.is_open_ended;
    if (!it.host.is_open_ended && !it.found.fork) verdict.stands_in_for = it.host.last_served;
  } else if (it.is_recovered) {
    verdict.is_open_ended = disk.state.is_open_ended();
    verdict.stands_in_for = Epoch{disk.state.stands_in_for()};
  }
  return verdict;
}

// LEASE_ENDS_BEFORE_THE_FIRST_HEAD
void add_last_run(const Facts& it, Verdict& verdict) {
  const HostMachine& own = it.evidence.machine;
  // A restored root may be from before the last reboot, which says nothing of today's guests.
  verdict.has_living_guests = !may_hold_lease(own, it.found.top);
  // A start on another machine leaves its traces only in etcd and on two nodes.
  verdict.outlasts_lease =
      may_hold_lease(own, it.found.top) || may_hold_lease(own, it.root.head()) ||
      (it.is_restored && !it.is_new_host && may_have_lost_a_pair(it.evidence, it.found));
  verdict.lacks_root =
      it.is_restored && !it.root.head().has_counter() &&
      (it.era.is_new_cluster() || (it.root.epoch() == 0 && !it.is_blank &&
                                   it.disk.state.confirmed_after() == it.era.restore()));
}

// It may be a clone that was replaced, or etcd may have lost the only record of a move.
bool may_have_rival(const Facts& it) {
  const HostMachine& own = it.evidence.machine;
  return !own.takes_over && !it.is_new_host &&
         ((it.has_lower_counter && may_hold_lease(own, it.root.head())) ||
          (!it.has_pool && it.is_new_era));
}

// For a start that has heard all the nodes that it needs.
void add_doubts(const Facts& it, Verdict& verdict) {
  if (it.has_unsure_pair) verdict.doubt = Doubt::unannounced_restore;
  verdict.guests_can_settle_doubt = can_guests_settle(verdict.doubt, it.found);
  if (!it.is_old) return;
  if (it.is_restored && !it.has_pool) verdict.doubt = Doubt::restore;
  // BLIND_RECOVERY_NAMES_NO_CHANGE. A recovery's first commit replaces the timeline that showed the
  // fork.
  const bool is_blind = it.found.fork || (it.disk.state.recovering() &&
                                          it.disk.counter.last_change() == kUnknownChange);
  if (it.has_lost_majority || (is_blind && it.disk.counter >= it.host.reached)) {
    verdict.last_change = kUnknownChange;
    verdict.is_open_ended = false;
    verdict.stands_in_for = {};
  }
}

}  // namespace

// The further down the table a start has come, the more of its verdict is known.
Verdict judge(const Evidence& evidence) {
  const Facts facts{evidence};
  const auto [name, outcome] = first_case(facts);
  Verdict verdict = judge_disk(facts);
  verdict.obstacle = outcome.value_or(Obstacle::none);
  if (name <= Case::vouched_for || name == Case::trusted_without_etcd)
    verdict.action = Action::resume;
  if (name == Case::every_node_unheard || name == Case::catalog_unheard)
    verdict.awaited = facts.found.silent_members;
  if (name == Case::witnesses_unheard) verdict.awaited = facts.awaited.value_or(verdict.awaited);
  if (name >= Case::ran_elsewhere) add_last_run(facts, verdict);
  if (name >= Case::catalog_unheard) {
    verdict.may_have_rival = may_have_rival(facts);
    verdict.doubt = facts.doubt;
  }
  if (name > Case::catalog_unheard) add_doubts(facts, verdict);
  ensure(verdict.action != Action::resume || facts.is_current, "only a current disk resumes");
  ensure(verdict.obstacle != Obstacle::none || verdict.action == Action::resume || evidence.etcd,
         "only a start that resumes does without etcd");
  return verdict;
}

}  // namespace tierswap
