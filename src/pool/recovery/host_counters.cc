#include "pool/recovery/host_counters.h"

#include <algorithm>

#include "base/rare_path.h"
#include "format/furthest_counter.h"
#include "format/manifest.h"
#include "format/unchecked_counters.h"
#include "io/gather.h"
#include "pool/recovery/tuning.h"
#include "pool/store/changes.h"
#include "registry/signatures.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

// An earlier incarnation than the disk's may be a superseded daemon, whose fence this node lost.
bool has_heard(const pb::CounterSync& sync, OwnerId owner, uint32_t incarnation) {
  const auto heard = sync.heard_directly().find(std::to_underlying(owner));
  return heard != sync.heard_directly().end() && heard->second >= incarnation;
}

}  // namespace

void HostCounters::note_new_incarnation() {
  if (sync_.heard_directly().empty()) return;
  sync_.clear_heard_directly();
  journal_.append(pool_change::counter_sync(sync_));
}

void HostCounters::note_data_loss() {
  ++losses_;
  members_seen_.clear();
  sync_.set_lost(true);
  journal_.append(pool_change::counter_sync(sync_));
}

Task<pb::Reply> HostCounters::record(OwnerId owner, Epoch epoch, const pb::CommitCounter& counter) {
  if (is_news(owner, counter)) journal_.append(pool_change::progress(owner, counter));
  // A recovery that has not fenced the pool yet only repeats what it has heard of another disk.
  const bool is_hearsay = counter.incarnation() < incarnation_of(epoch) &&
                          MachineId{counter.machine()} == MachineId::unknown;
  if (may_lack_counters() && !is_hearsay && !has_heard(sync_, owner, incarnation_of(epoch))) {
    (*sync_.mutable_heard_directly())[std::to_underlying(owner)] = incarnation_of(epoch);
    journal_.append(pool_change::counter_sync(sync_));
  }
  return report(owner, decode(counter));
}

// Waiting for the commit also makes the caller's fence durable, and any counter accepted before it.
Task<pb::Reply> HostCounters::report(OwnerId owner, CommitCounter disk) {
  bool knows_owner = has_heard(sync_, owner, disk.incarnation);
  co_await journal_.durable();
  // A recovery may not have heard of the last change, which this node may have lost. So the host's
  // own word proves nothing to a disk that passes only because that run says "unchanged since".
  const CommitCounter known = state_.progress_of(owner);
  if (disk.incarnation < known.incarnation && disk >= known.last_change()) knows_owner = false;
  pb::Reply reply;
  pb::Progress& progress = *reply.mutable_progress();
  const auto held = state_.progress().find(owner);
  if (held != state_.progress().end() && held->second.has_counter()) {
    *progress.mutable_counter() = held->second.counter();
    if (held->second.has_last_changed())
      *progress.mutable_last_changed() = held->second.last_changed();
    if (held->second.has_other_branch())
      *progress.mutable_other_branch() = held->second.other_branch();
    *progress.mutable_unchecked() = held->second.unchecked();
  }
  if (const auto fence = state_.fences().find(owner); fence != state_.fences().end())
    progress.set_fenced_incarnation(incarnation_of(fence->second));
  progress.set_catching_up(state_.catching_up());
  progress.set_may_lack_counters(may_lack_counters() && !knows_owner);
  progress.set_may_miss_successor(may_lack_counters());
  progress.set_quorum_base(state_.quorum_base());
  for (const auto& [id, member] : state_.members()) {
    if (member.state() == pb::PoolMember::LEFT) continue;
    pb::PoolMember& listed = *progress.add_members();
    listed.set_id(member.id());
    listed.set_address(member.address());
    listed.set_state(member.state());
  }
  co_return reply;
}

Task<pb::Reply> HostCounters::put_manifest(OwnerId owner, pb::SealedManifest manifest) {
  if (is_news(owner, manifest)) journal_.append(pool_change::manifest(owner, manifest));
  co_return with_manifest(owner, co_await report(owner, {}));
}

Result<> HostCounters::record_floor(OwnerId owner, const pb::CatalogFloor& floor) {
  if (!is_news(owner, floor)) return {};
  if (!is_signed(peers_.signer(), owner, floor))
    return fail(Code::invalid, "the floor lacks its host's signature");
  journal_.append(pool_change::floor(owner, floor));
  return {};
}

pb::Reply HostCounters::with_manifest(OwnerId owner, pb::Reply reply) const {
  if (state_.manifests().contains(owner))
    *reply.mutable_progress()->mutable_manifest() = state_.manifest_of(owner);
  for (pb::PoolMember& listed : *reply.mutable_progress()->mutable_members())
    listed.set_signature(state_.members().at(PoolNodeId{listed.id()}).signature());
  return reply;
}

// A new member gets the counters only once this node knows of it. So every counter that is recorded
// here is either in the list, or its host is told of the new member.
Task<pb::Reply> HostCounters::list(PoolNodeId caller) {
  co_await journal_.durable();
  if (!state_.members().contains(caller)) {
    co_return error_reply({Code::unreachable, "this pool node has not heard of the caller yet"});
  }
  pb::Reply reply;
  pb::CounterList& list = *reply.mutable_counter_list();
  const auto add = [&list](uint32_t owner, const pb::CommitCounter& counter) {
    auto& entry = *list.add_entries();
    entry.set_owner(owner);
    *entry.mutable_counter() = counter;
  };
  for (const auto& [owner, held] : state_.progress()) {
    add(held.owner(), held.counter());
    if (held.has_last_changed()) add(held.owner(), held.last_changed());
    if (held.has_other_branch()) add(held.owner(), held.other_branch());
    for (const pb::CommitCounter& kept : held.unchecked()) {
      if (kept.signature().digest() != held.counter().signature().digest()) add(held.owner(), kept);
    }
    if (!held.has_floor()) continue;
    auto& entry = *list.add_floors();
    entry.set_owner(held.owner());
    *entry.mutable_floor() = held.floor();
  }
  for (const auto& [owner, manifest] : state_.manifests()) {
    auto& entry = *list.add_manifests();
    entry.set_owner(std::to_underlying(owner));
    *entry.mutable_manifest() = manifest;
  }
  list.set_is_partial(may_lack_counters());
  list.set_leavers_covered(state_.counter_sync().leavers_covered());
  co_return reply;
}

Task<bool> HostCounters::copy_from(PoolNodeId peer) {
  pb::Request request;
  request.mutable_list_counters();
  const pb::Reply reply = co_await peers_.call(peer, request);
  take(reply.counter_list());
  co_return reply.has_counter_list();
}

Task<> HostCounters::copy_loop() {
  for (;; co_await peers_.changed().wait_for(tuning::kHostCounterCopyInterval)) {
    std::vector<pb::PoolMember::State> members;
    for (const auto& [id, member] : state_.members()) members.push_back(member.state());
    if (std::exchange(members_seen_, members) != members) copied_.clear();
    co_await copy_round();
    co_await spread();
  }
}

// A recovery may go on without a majority, once the catalogs of absent nodes have been handed over.
// So the manifests must spread too, also to a node that their host could not reach.
Task<> HostCounters::spread() {
  const std::vector<PoolNodeId> reachable = peers_.reachable();
  met_.insert(reachable.begin(), reachable.end());
  std::vector<PoolNodeId> away;
  std::ranges::set_difference(met_, reachable, std::back_inserter(away));
  if (std::exchange(away_, away) != away) to_ask_again_ = met_;
  // A node that was cut off from another does not notice when that one goes away for everybody.
  const bool misses_any = reachable.size() + 1 < state_.members().size() - state_.leavers();
  rounds_with_absent_ = misses_any ? rounds_with_absent_ + 1 : 0;
  if (rounds_with_absent_ >= tuning::kRoundsBeforeCounterRefresh && !reachable.empty() &&
      rounds_with_absent_ % tuning::kRoundsPerCounterRefresh == 0) {
    const size_t turn = rounds_with_absent_ / tuning::kRoundsPerCounterRefresh;
    to_ask_again_.insert(reachable[turn % reachable.size()]);
  }
  for (const PoolNodeId peer : reachable) {
    if (to_ask_again_.contains(peer) && co_await copy_from(peer)) to_ask_again_.erase(peer);
  }
}

// A peer whose list may be partial is asked again in every round.
Task<> HostCounters::copy_round() {
  const uint64_t losses = losses_;
  const uint32_t leavers = state_.leavers();
  const uint32_t quorum_base = state_.quorum_base();
  const size_t peer_count = state_.members().size() - leavers - 1;
  std::vector<PoolNodeId> asked = peers_.reachable();
  std::erase_if(asked, [this](PoolNodeId peer) {
    return copied_.contains(peer) || state_.members().at(peer).state() == pb::PoolMember::LEFT;
  });
  pb::Request request;
  request.mutable_list_counters();
  const std::vector<pb::Reply> replies = co_await peers_.call_all(asked, request);
  if (losses != losses_) co_return;

  pb::CounterSync sync = sync_;
  size_t partial_lists = 0;
  for (size_t i = 0; i < asked.size(); ++i) {
    if (!replies[i].has_counter_list()) continue;
    const pb::CounterList& list = replies[i].counter_list();
    take(list);
    if (list.is_partial()) {
      ++partial_lists;
      continue;
    }
    copied_.insert(asked[i]);
    sync.set_leavers_covered(
        std::max(sync.leavers_covered(), std::min(list.leavers_covered(), leavers)));
  }
  const size_t whole_lists = copied_.size() + (may_lack_counters() ? 0 : 1);
  // Nodes that may all have lost their lists of members too cannot tell that they are all.
  const bool has_heard_all = copied_.size() + partial_lists >= peer_count &&
                             !(sync.lost() && copied_.empty() && state_.may_lack_members());
  if (2 * whole_lists >= quorum_base || has_heard_all) {
    if (sync.lost()) rare_path<"host counters: copied back after a loss">();
    sync.set_lost(false);
    sync.set_leavers_covered(leavers);
  }
  if (sync.lost() == sync_.lost() && sync.leavers_covered() == sync_.leavers_covered()) co_return;
  sync_ = sync;
  journal_.append(pool_change::counter_sync(sync_));
}

bool HostCounters::is_news(OwnerId owner, const pb::CommitCounter& counter) const {
  const CommitCounter known = state_.progress_of(owner);
  const CommitCounter told = decode(counter);
  if (counter.ByteSizeLong() > 2 * kMaxHostSignatureBytes) return false;
  if (told > known || told.last_change() > known.last_change()) return true;
  const auto held = state_.progress().find(owner);
  if (held == state_.progress().end()) return false;
  return adds_to(held->second.unchecked(), counter) ||
         (is_other_branch(known, told) &&
          told.last_change() > decode(held->second.other_branch()).last_change());
}

bool HostCounters::is_news(OwnerId owner, const pb::SealedManifest& manifest) const {
  return manifest.ByteSizeLong() <= kMaxManifestBytes + kMaxHostSignatureBytes &&
         decode(manifest.number()) > decode(state_.manifest_of(owner).number());
}

bool HostCounters::is_news(OwnerId owner, const pb::CatalogFloor& floor) const {
  return floor.ByteSizeLong() <= 2 * kMaxHostSignatureBytes &&
         decode(floor.number()) > decode(state_.floor_of(owner).number());
}

// No honest list has more than three counters, the unchecked ones, a manifest and a floor of a
// host. More, although all signed, could outgrow the log, and each takes a check.
void HostCounters::take(const pb::CounterList& list) {
  std::map<OwnerId, size_t> checked;
  size_t forged = 0;
  const auto is_wanted = [&](OwnerId owner, const auto& statement) {
    if (forged == tuning::kMaxForgeriesPerList || !is_news(owner, statement) ||
        ++checked[owner] > 5 + kMaxUncheckedCounters)
      return false;
    const bool is_real = is_signed(peers_.signer(), owner, statement);
    forged += is_real ? 0 : 1;
    return is_real;
  };
  for (const auto& entry : list.floors()) {
    if (is_wanted(OwnerId{entry.owner()}, entry.floor()))
      journal_.append(pool_change::floor(OwnerId{entry.owner()}, entry.floor()));
  }
  for (const auto& entry : list.entries()) {
    if (is_wanted(OwnerId{entry.owner()}, entry.counter()))
      journal_.append(pool_change::progress(OwnerId{entry.owner()}, entry.counter()));
  }
  for (const auto& entry : list.manifests()) {
    if (is_wanted(OwnerId{entry.owner()}, entry.manifest()))
      journal_.append(pool_change::manifest(OwnerId{entry.owner()}, entry.manifest()));
  }
}

bool HostCounters::may_lack_counters() const {
  return sync_.lost() || state_.counter_sync().lost() || state_.is_unconfirmed();
}

}  // namespace tierswap
