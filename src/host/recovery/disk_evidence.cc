#include "host/recovery/disk_evidence.h"

#include <ranges>

#include "format/furthest_counter.h"
#include "format/serial.h"
#include "format/unchecked_counters.h"
#include "host/recovery/tuning.h"
#include "registry/signatures.h"

namespace tierswap {

DiskEvidence::Node::Node(Machine machine, const pb::PoolMember& member)
    : peer(machine.loop, machine.network, node_name(PoolNodeId{member.id()}), member.address()) {}

DiskEvidence::DiskEvidence(Machine machine, OwnerId owner, CommitCounter disk,
                           const pb::HostChange::Members& remembered, bool has_pool)
    : machine_(machine), owner_(owner), disk_(disk), has_pool_(has_pool), changed_(machine.loop) {
  for (const pb::PoolMember& member : remembered.members()) note_member(member);
  scope_.spawn(registry_loop());
}

// No command leaves a pool with fewer than two members. So if only one is known, the rest have been
// forgotten, and that one may be new or have an empty disk.
bool DiskEvidence::has_forgotten_the_pool() const {
  return (has_pool_ && member_count() < 2) || unlisted_node();
}

// Nodes are numbered in the order of their adding, so new ones betray those that came before them.
// A counter in the registry names no member, and may be all that a start after a restore has left.
std::optional<PoolNodeId> DiskEvidence::unlisted_node() const {
  if (disk_ != CommitCounter{} || is_known_to_a_node_ || !once_known_.empty() || nodes_.empty())
    return {};
  for (uint32_t id = 0; id < nodes_.rbegin()->first; ++id) {
    if (!nodes_.contains(id) && !left_.contains(id)) return PoolNodeId{id};
  }
  return {};
}

size_t DiskEvidence::member_count() const {
  return nodes_.size() + std::ranges::count_if(once_known_, [this](uint32_t id) {
           return !nodes_.contains(id) && !left_.contains(id);
         });
}

bool DiskEvidence::has_pool_majority() const {
  if (has_forgotten_the_pool()) return false;
  const size_t members = member_count();
  if (members == 0) return !has_pool_;
  const size_t answered =
      std::ranges::count_if(nodes_, [](const auto& entry) { return entry.second.has_answered; });
  size_t quorum_base = members;
  for (const auto& [id, node] : nodes_) quorum_base = std::max(quorum_base, node.quorum_base);
  return answered == members || 2 * answered > quorum_base;
}

bool DiskEvidence::has_all_but_one() const {
  if (has_forgotten_the_pool()) return false;
  const size_t members = member_count();
  if (members == 0) return !has_pool_;
  const size_t heard = std::ranges::count_if(nodes_, [](const auto& entry) {
    return entry.second.is_caught_up && entry.second.peer.responsive();
  });
  return heard > 0 && heard + 1 >= members;
}

std::vector<PoolNodeId> DiskEvidence::unheard() const {
  std::set<uint32_t> members = once_known_;
  for (const auto& [id, node] : nodes_) members.insert(id);
  std::vector<PoolNodeId> absent;
  std::vector<PoolNodeId> catching_up;
  for (const uint32_t id : members) {
    const auto node = nodes_.find(id);
    if (left_.contains(id) || (node != nodes_.end() && node->second.has_answered)) continue;
    const bool is_up = node != nodes_.end() && node->second.peer.responsive();
    (is_up ? catching_up : absent).push_back(PoolNodeId{id});
  }
  return absent.empty() ? catching_up : absent;
}

bool DiskEvidence::may_have_forgotten(uint64_t confirmed_after) const {
  if (!has_registry()) return false;  // The era is unknown, and every caller then waits for it.
  const bool is_new_host = std::max(disk_, furthest_) == CommitCounter{};
  if (is_new_host && era_.is_new_cluster()) return false;
  // A disk that lacks a known change is old, whatever else was forgotten.
  const bool looks_current = disk_ != CommitCounter{} && disk_ >= furthest_.last_change();
  return is_restored_since(roll_call_, era_) ||
         (looks_current && confirmed_after != era_.restore());
}

std::vector<CommitCounter> DiskEvidence::changes() const {
  const auto latest = std::views::values(latest_changes_);
  return {latest.begin(), latest.end()};
}

void DiskEvidence::note_changes(std::initializer_list<CommitCounter> counters) {
  for (const CommitCounter counter : counters) {
    CommitCounter& latest = latest_changes_[counter.changed_in];
    latest = std::max(latest, counter.last_change());
  }
}

// A run of a later incarnation may repeat a change, so the signature's epoch counts too.
void DiskEvidence::note_label(const pb::CommitCounter& counter) {
  const CommitCounter change = decode(counter);
  if (!change.is_unchanged() &&
      incarnation_of(Epoch{counter.signature().epoch()}) == change.incarnation)
    labelled_changes_.emplace(change, counter.label(), counter.stamp());
}

// A host that has never used the pool took its incarnation without asking there. So what the pool
// has copied from the registry may be from an earlier disk that had the same one.
bool DiskEvidence::contradicts(const SentNote& note) const {
  const auto is_foreign = [&](const auto& it) {
    const auto& [change, label, stamp] = it;
    return denies_sending(note, change, label, stamp);
  };
  return denies_publishing(note, published_, published_stamp_) ||
         (!manifests_.empty() && std::ranges::any_of(labelled_changes_, is_foreign));
}

// The list of members is read again and again, since an operator may retire the nodes that are
// down.
Task<> DiskEvidence::registry_loop() {
  Registry registry(machine_.etcd);
  for (Retry retry(machine_.loop, tuning::kRecoveryRetry);; co_await retry.wait()) {
    const auto record = co_await registry.disk(host_name(owner_));
    if (!record || !verified_own(machine_, owner_, *record)) continue;
    const pb::DiskRecord& own = *record;
    furthest_ = furthest_of(furthest_, counter_in(own));
    note_changes({counter_in(own), decode(own.other_branch())});
    // A start that takes an incarnation records what the pool has, too.
    if (own.issued() == own.incarnation()) {
      published_ = counter_in(own);
      published_stamp_ = own.stamp();
    }
    shown_.learn_from(own);
    once_known_.insert(own.pool_members().begin(), own.pool_members().end());
    const auto members = co_await registry.pool_members();
    if (!members) continue;
    for (const pb::PoolMember& member : *members) note_member(member);
    const auto era = co_await registry.era();  // Last, since a restore may come at any time.
    if (!era) continue;
    era_ = *era;
    roll_call_ = own.roll_call();
    has_registry_ = true;
    changed_.notify();
  }
}

void DiskEvidence::note_member(const pb::PoolMember& member) {
  if (member.state() == pb::PoolMember::LEFT) left_.insert(member.id());
  const auto known = nodes_.find(member.id());
  if (known != nodes_.end() &&
      (left_.contains(member.id()) || known->second.peer.address() != member.address())) {
    nodes_.erase(known);
  }
  if (left_.contains(member.id())) return;
  const auto [entry, is_new] = nodes_.try_emplace(member.id(), machine_, member);
  if (is_new) entry->second.scope.spawn(ask(PoolNodeId{member.id()}, entry->second));
}

Task<> DiskEvidence::ask(PoolNodeId id, Node& node) {
  pb::Request request;
  request.set_owner(std::to_underlying(owner_));
  *request.mutable_record_progress() = encode(disk_);
  for (Retry retry(machine_.loop, tuning::kRecoveryRetry);; co_await retry.wait()) {
    // No other node's answer waits for this one.
    const pb::Reply reply =
        co_await node.peer.call_patiently(request, tuning::kMaxRecoveryCallTimeout);
    const auto counter = signed_counter_from(machine_.signer, owner_, id, reply.progress());
    if (!counter) continue;
    furthest_ = furthest_of(furthest_, *counter);
    if (const pb::Progress& held = reply.progress(); held.has_counter())
      note_changes(
          {decode(held.counter()), decode(held.last_changed()), decode(held.other_branch())});
    for (const auto& kept :
         reply.progress().unchecked() | std::views::take(kMaxUncheckedCounters)) {
      note_changes({decode(kept)});
      note_label(kept);
    }
    is_known_to_a_node_ |= *counter != CommitCounter{};
    // A node that lies must not use up the incarnations.
    if (const uint32_t fenced = reply.progress().fenced_incarnation();
        fenced <= std::max(disk_, furthest_).incarnation + tuning::kMaxUnrecordedStarts)
      fenced_incarnation_ = std::max(fenced_incarnation_, fenced);
    for (const pb::PoolMember& member : reply.progress().members()) {
      if (!nodes_.contains(member.id()) && member.state() != pb::PoolMember::LEFT &&
          is_signed(machine_.signer, member))
        note_member(member);
    }
    if (reply.progress().manifest().has_number()) manifests_[id] = reply.progress().manifest();
    node.is_caught_up = reply.has_progress() && !reply.progress().catching_up();
    if (reply.has_progress() && !reply.progress().may_lack_counters()) {
      node.has_answered = true;
      node.quorum_base = reply.progress().quorum_base();
    }
    changed_.notify();
  }
}

}  // namespace tierswap
