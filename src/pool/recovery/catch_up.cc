#include "pool/recovery/catch_up.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare_path.h"
#include "pool/recovery/tuning.h"
#include "rpc/server.h"

namespace tierswap {

Task<Result<>> CatchUp::begin() {
  lacks_only_room_ = false;
  worker_.reset();  // What it has heard so far may have been lost since.
  known_.clear();
  const auto disks = co_await registry_.disks();
  if (!disks) co_return fail(disks);
  const auto members = co_await registry_.pool_members();
  if (!members) co_return fail(members);
  const uint64_t sharers = std::max<uint64_t>(
      2, std::ranges::count(*members, pb::PoolMember::ACTIVE, &pb::PoolMember::state));
  for (const auto& [name, record] : *disks) {
    // This uses the incarnation of the owner's recorded commit counter. One that was merely issued
    // may never
    // have been used, and fencing the one before it would stop a healthy host.
    if (const auto owner = host_named(name).transform([](auto id) { return OwnerId{id}; })) {
      // One host's bad record must not hold up the whole pool. The peers have its fence too.
      const auto own = verified(peers_.signer(), *owner, record).value_or(pb::DiskRecord());
      fences_.raise(*owner, make_epoch(own.incarnation(), 0), own.signature());
      grants_.presume_reservation(*owner, divide_up(2 * record.reservation_bytes(), sharers));
    } else if (name == node_name(membership_.self())) {
      journal_.append(pool_change::complete_since(record.complete_since()));
      pairings_.restore(record);
    }
  }
  host_counters_.note_data_loss();
  journal_.append(pool_change::recovery_phase(pb::CATCHING_UP));
  co_return {};
}

void CatchUp::start() {
  if (state_.recovery_phase() != pb::WHOLE) worker_.emplace().spawn(recover());
}

Task<> CatchUp::recover() {
  if (state_.catching_up()) co_await copy_from_all_peers();
  while (peers_.reachable().size() < membership_.others().size() ||
         peers_.single_copy_bytes() > 0) {
    co_await loop_.sleep(tuning::kCatchUpRetryDelay);
  }
  journal_.append(pool_change::recovery_phase(pb::WHOLE));
}

Task<> CatchUp::copy_from_all_peers() {
  // A restored registry may lack members, which the peers then name. It may even lack them all.
  known_ = {membership_.self()};
  const auto note_members = [&] {
    for (const auto& [peer, member] : state_.members()) {
      if (known_.insert(peer).second) unheard_.insert(peer);
    }
  };
  for (note_members();; co_await peers_.changed().wait_for(tuning::kCatchUpRetryDelay)) {
    for (const PoolNodeId peer : std::set(unheard_)) {
      if (co_await account_for(peer)) unheard_.erase(peer);
    }
    note_members();
    if (unheard_.empty() && !membership_.others().empty()) break;
  }
  journal_.append(pool_change::complete_since(
      std::min(witnesses_.own_complete_since(), journal_.counter().incarnation)));
  co_await drop_dead_segments();
  journal_.append(pool_change::recovery_phase(pb::REFILLING));
  co_await journal_.durable();
  spdlog::info("{} has caught up", node_name(membership_.self()));
}

// Returns whether this node is done with the catalogs that it may have shared with the peer.
Task<bool> CatchUp::account_for(PoolNodeId peer) {
  const pb::PoolMember member = state_.members().at(peer);
  // A node that drained put all its catalogs on two other nodes first.
  if (member.state() == pb::PoolMember::LEFT && !member.retired()) co_return true;
  if (has_drained_before(peer)) co_return true;
  if (peers_.version_of(peer)) co_return witnesses_.has_reported(peer) && co_await learn_from(peer);
  const auto handed_over = co_await was_handed_over(peer, pairings_.lost_term());
  if (!handed_over) co_return false;
  if (*handed_over) {
    rare_path<"catch-up: an absent node shared nothing that a third lacks">();
    co_return true;
  }
  co_return member.retired() && witnesses_.vouch_for_terms(peer) && co_await admit_incomplete();
}

// A restored registry can forget the end of a drain before the node itself has read it. Whatever
// it shared with such a peer was handed over then. A peer that lies could as well show no catalog.
bool CatchUp::has_drained_before(PoolNodeId witness) const {
  return membership_.leaving() && peers_.has_seen_us_leave(witness);
}

// A hand-over by either node will do, as in list_catalogs(). The registry speaks for the peer, but
// it may have forgotten that either node has returned since.
Task<Result<bool>> CatchUp::was_handed_over(PoolNodeId peer, uint64_t own_term) {
  if (pairings_.handed_over_below(peer) == Pairings::kEveryTerm) co_return true;
  const bool is_vouched_for = witnesses_.vouch_for_terms(peer);
  const auto record = co_await registry_.disk(node_name(peer));
  if (!record) co_return fail(record);
  const uint64_t term = std::max(record->term(), witnesses_.term_of(peer));
  if (pairings_.handed_over_below(peer) <= term &&
      handed_over_below(*record, membership_.self()) <= own_term) {
    co_return false;
  }
  if (!is_vouched_for) co_return fail(Code::unreachable, "a witness has yet to answer");
  co_return true;
}

Task<Result<>> CatchUp::learn_from(PoolNodeId peer) {
  pb::Request request;
  pb::ListCatalogs& list = *request.mutable_list_catalogs();
  list.set_catching_up(unheard_.contains(peer));
  list.set_lost_term(pairings_.lost_term());
  list.set_doubts_lost_term(!witnesses_.vouch_for_terms(peer));
  list.set_handed_over_below(pairings_.handed_over_below(peer));
  const pb::Reply reply = co_await peers_.call(peer, request);
  if (const auto listed = outcome(reply); !listed) co_return listed;
  if (reply.catalog_list().lost_too()) {
    if (const auto admitted = co_await admit_incomplete(); !admitted) co_return admitted;
  }
  if (unheard_.contains(peer)) presume_reservations(reply.catalog_list());
  for (const auto& entry : reply.catalog_list().entries()) {
    if (const auto fetched = co_await fetch_if_higher(peer, entry); !fetched) co_return fetched;
  }
  co_await journal_.durable();
  co_return {};
}

// Each takes room in the journal, so a peer may name only real hosts, and each only once.
void CatchUp::presume_reservations(const pb::CatalogList& list) {
  std::set<OwnerId> named;
  size_t forged = 0;
  for (const auto& entry : list.entries()) {
    const OwnerId owner{entry.owner()};
    if (entry.reservation_bytes() == 0 || !named.insert(owner).second) continue;
    if (fences_.highest(owner) != Epoch{} || proves_epoch(peers_.signer(), owner, entry.proof())) {
      grants_.presume_reservation(owner, entry.reservation_bytes());
    } else if (++forged == tuning::kMaxForgeriesPerList) {
      return;
    }
  }
}

Task<Result<>> CatchUp::learn_before_leaving(PoolNodeId peer) {
  pb::Request request;
  request.mutable_list_catalogs();
  const pb::Reply reply = co_await peers_.call(peer, request);
  if (const auto listed = outcome(reply); !listed) co_return listed;
  for (const auto& entry : reply.catalog_list().entries()) {
    if (const auto fetched = co_await fetch_if_higher(peer, entry); !fetched) co_return fetched;
  }
  co_await journal_.durable();
  if (!reply.catalog_list().is_partial()) co_return {};
  co_return fail(Code::conflict, node_name(peer) + " is catching up");
}

Task<Result<>> CatchUp::learn_after_reboot(PoolNodeId peer) {
  pb::Request request;
  request.mutable_list_catalogs()->set_after_reboot(true);
  const pb::Reply reply = co_await peers_.call(peer, request);
  if (const auto listed = outcome(reply); !listed) co_return listed;
  std::map<OwnerId, Serial> lacked;
  for (const auto& entry : reply.catalog_list().entries()) {
    const Result<> fetched = co_await fetch_if_higher(peer, entry);
    if (!fetched && !failed_with(fetched, Code::no_space)) co_return fetched;
    if (!fetched) lacked[OwnerId{entry.owner()}] = decode(entry.number());
  }
  co_await journal_.durable();
  if (!reply.catalog_list().is_partial()) gave_whole_list_.insert(peer);
  without_room_.erase(peer);
  if (lacked.empty()) co_return {};
  without_room_[peer] = std::move(lacked);
  co_return fail(Code::no_space, "there is no room for a catalog of " + node_name(peer));
}

Task<bool> CatchUp::learn_whole_list(PoolNodeId peer) {
  if (!gave_whole_list_.contains(peer) && peers_.version_of(peer))
    std::ignore = co_await learn_after_reboot(peer);
  co_return gave_whole_list_.contains(peer);
}

Serial CatchUp::lacked_catalog(OwnerId owner) const {
  Serial highest;
  for (const auto& [peer, lacked] : without_room_) {
    if (state_.has_yet_to_hear(peer) && lacked.contains(owner))
      highest = std::max(highest, lacked.at(owner));
  }
  return highest;
}

Task<Result<>> CatchUp::fetch_if_higher(PoolNodeId peer, pb::CatalogList::Entry entry) {
  const OwnerId owner{entry.owner()};
  if (decode(entry.number()) <= catalogs_.highest(owner)) co_return {};
  if (const auto fetched = co_await fetch(peer, owner); !fetched) co_return fetched;
  if (decode(entry.number()) > catalogs_.highest(owner))
    co_return fail(Code::conflict, node_name(peer) + " has not got the catalog that it listed");
  co_return {};
}

Task<Result<>> CatchUp::fetch(PoolNodeId peer, OwnerId owner) {
  pb::Request request;
  request.set_owner(std::to_underlying(owner));
  for (CatalogCursor cursor;; co_await journal_.durable()) {
    *request.mutable_get_catalog() = encode(cursor);
    const pb::Reply reply = co_await peers_.call(peer, request);
    if (const auto got = outcome(reply); !got) co_return got;
    rare_path<"catch-up: a catalog was taken back">();
    const Result<> added = catalogs_.add_from_peer(owner, reply.catalog_part());
    cursor = cursor_after(reply.catalog_part());
    if (!added || cursor.after == Serial{} || cursor.base <= catalogs_.highest(owner))
      co_return added;
  }
}

// Of two nodes that have both lost data, the first to finish would look whole to the other. So the
// one that is asked admits the loss for itself too, durably, before it answers.
Task<pb::Reply> CatchUp::list_catalogs(PoolNodeId caller, pb::ListCatalogs request) {
  // A peer that has yet to be heard may still show that this disk is old, or that it is not new.
  if ((state_.is_unconfirmed() && !request.after_reboot()) ||
      (has_unknown_gaps() && request.catching_up())) {
    co_return error_reply({Code::conflict, node_name(membership_.self()) +
                                               " does not know yet whether it has lost data"});
  }
  // A restored registry may lack the caller. It is then missing from `unheard_`, but not heard.
  if (request.catching_up() && is_unknown(caller)) {
    co_return error_reply({Code::conflict, node_name(membership_.self()) +
                                               " has lost data too, and has yet to learn of " +
                                               node_name(caller)});
  }
  pb::Reply reply;
  pb::CatalogList& list = *reply.mutable_catalog_list();
  const bool handed_over = pairings_.handed_over_below(caller) > request.lost_term() ||
                           request.handed_over_below() > pairings_.lost_term();
  const bool both_lost_data = request.catching_up() && unheard_.contains(caller);
  if (both_lost_data && (request.doubts_lost_term() || !witnesses_.vouch_for_terms(caller))) {
    co_return error_reply({Code::conflict, "a third node has yet to tell the past of these two"});
  }
  list.set_lost_too(both_lost_data && !handed_over);
  if (list.lost_too()) {
    const auto admitted = co_await admit_incomplete();
    if (!admitted) co_return error_reply(admitted.error());
  }
  co_await journal_.durable();
  list.set_is_partial(state_.catching_up() || state_.has_open_gaps());
  for (const OwnerId owner : owners()) {
    auto& entry = *list.add_entries();
    entry.set_owner(std::to_underlying(owner));
    // A caller that has lost data may have been this node's partner for one that it lacks.
    const Serial lacked = request.catching_up() ? lacked_catalog(owner) : Serial{};
    const HeldCatalog& held = state_.catalog_of(owner);
    const Serial offered = is_authentic(peers_.signer(), owner, held) ? held.number() : Serial{};
    *entry.mutable_number() = encode(std::max(offered, lacked));
    entry.set_reservation_bytes(grants_.reservation_due(owner));
    *entry.mutable_proof() = fences_.proof_of(owner);
  }
  co_return reply;
}

// A segment that repair has brought here comes with no fence.
std::set<OwnerId> CatchUp::owners() const {
  std::set<OwnerId> owners;
  for (const auto& [owner, epoch] : state_.fences()) owners.insert(owner);
  for (const auto& [peer, lacked] : without_room_) {
    for (const auto& [owner, number] : lacked) {
      if (!state_.is_retired(owner)) owners.insert(owner);
    }
  }
  for (const OwnerId owner : store_.owners()) {
    if (!state_.is_retired(owner)) owners.insert(owner);
  }
  return owners;
}

Task<Result<std::set<OwnerId>>> CatchUp::owners_in_pool() {
  std::set<OwnerId> found = owners();
  pb::Request request;
  request.mutable_list_catalogs();
  for (const auto& [peer, address] : membership_.others()) {
    const pb::Reply reply = co_await peers_.call(peer, request);
    if (!outcome(reply)) co_return fail(Code::unreachable, node_name(peer) + " to list its hosts");
    for (const auto& entry : reply.catalog_list().entries()) found.insert(OwnerId{entry.owner()});
  }
  co_return found;
}

// Every third node must have reported, and so accepted this incarnation. A catalog may name one of
// the same number from before a restore, and would then seem to be later than the loss.
//
// The registry hears first, so that another loss of the disk cannot undo the admission.
Task<Result<>> CatchUp::admit_incomplete() {
  const uint32_t incarnation = journal_.counter().incarnation;
  if (state_.complete_since() == incarnation) co_return co_await have_admission_witnessed();
  const std::string name = node_name(membership_.self());
  const auto recorded = co_await registry_.update_disk(name, [incarnation](pb::DiskRecord& record) {
    record.set_complete_since(std::max(incarnation, record.complete_since()));
  });
  if (!recorded) co_return recorded;
  rare_path<"catch-up: two nodes lost data together">();
  spdlog::warn("{} and another pool node lost data at the same time", name);
  journal_.append(pool_change::complete_since(incarnation));
  co_await journal_.durable();
  co_return co_await have_admission_witnessed();
}

// The registry may be restored just as this disk is lost again. The partner would look whole by
// then, and only a peer's record could tell this node of its admission.
Task<Result<>> CatchUp::have_admission_witnessed() {
  pb::Request request;
  pb::RecordCounter& own = *request.mutable_record_counter();
  *own.mutable_counter() = encode(journal_.counter());
  *own.mutable_gaps() = state_.reboot_gaps();
  own.mutable_gaps()->clear_heard();
  own.set_complete_since(state_.complete_since());
  const std::vector<pb::Reply> replies = co_await peers_.call_all(peers_.reachable(), request);
  const size_t recorded = std::ranges::count_if(replies, [](const pb::Reply& reply) {
    return reply.has_counter_verdict() && reply.counter_verdict() != pb::DISK_IS_OLD;
  });
  if (recorded >= std::min<size_t>(2, membership_.others().size())) co_return {};
  co_return fail(Code::unreachable, "two peers have yet to record the loss");
}

Task<> CatchUp::drop_dead_segments() {
  size_t seen = 0;
  for (auto key = store_.first_after({}); key; key = store_.first_after(key)) {
    if (state_.proves_dead(*key)) store_.drop(*key);
    if (++seen % tuning::kCatchUpSegmentsPerYield == 0) co_await loop_.yield();
  }
}

}  // namespace tierswap
