#include "pool/manager/catch_up.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/rare_path.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

constexpr Duration kRetryEvery = 300ms;
constexpr size_t kSegmentsPerTurn = 1024;

}  // namespace

Task<Result<>> CatchUp::begin() {
  worker_.reset();  // What it has heard so far may have been lost since.
  const auto disks = co_await registry_.disks();
  if (!disks) co_return fail(disks);
  const auto members = co_await registry_.pool_members();
  if (!members) co_return fail(members);
  const uint64_t sharers = std::max<uint64_t>(
      2, std::ranges::count(*members, pb::PoolMember::ACTIVE, &pb::PoolMember::state));
  for (const auto& [name, record] : *disks) {
    // An owner fences only once its incarnation is marked. One that was merely issued may never
    // have been used, and must not cost the run before it its disk.
    if (const auto owner = owner_named(name)) {
      node_.fences.raise(*owner, make_epoch(record.incarnation(), 0));
      node_.grants.presume_reservation(*owner, divide_up(2 * record.reservation_bytes(), sharers));
    } else if (name == node_name(node_.membership.self())) {
      node_.journal.append(pool_change::complete_since(record.complete_since()));
      node_.pairings.restore(record);
    }
  }
  node_.host_counters.note_data_loss();
  node_.journal.append(pool_change::recovery_phase(pb::CATCHING_UP));
  co_return {};
}

void CatchUp::start() {
  if (node_.state.recovery_phase() != pb::WHOLE) worker_.emplace().spawn(become_whole());
}

Task<> CatchUp::become_whole() {
  if (node_.state.catching_up()) co_await hear_everyone();
  while (node_.peers.reachable().size() < node_.membership.others().size() ||
         node_.peers.single_copy_bytes() > 0) {
    co_await node_.loop.sleep(kRetryEvery);
  }
  node_.journal.append(pool_change::recovery_phase(pb::WHOLE));
}

Task<> CatchUp::hear_everyone() {
  for (const auto& [peer, member] : node_.state.members()) {
    if (peer != node_.membership.self()) unheard_.insert(peer);
  }
  for (;;) {
    for (const PoolNodeId peer : std::set(unheard_)) {
      if (co_await account_for(peer)) unheard_.erase(peer);
    }
    if (unheard_.empty()) break;
    co_await node_.peers.changed().wait_for(kRetryEvery);
  }
  co_await drop_dead_segments();
  node_.journal.append(pool_change::recovery_phase(pb::REFILLING));
  co_await node_.journal.durable();
  spdlog::info("{} has caught up", node_name(node_.membership.self()));
}

// Returns whether this node is done with the catalogs that it may have shared with the peer.
Task<bool> CatchUp::account_for(PoolNodeId peer) {
  const pb::PoolMember member = node_.state.members().at(peer);
  // A node that drained put all its catalogs on two other nodes first.
  if (member.state() == pb::PoolMember::LEFT && !member.retired()) co_return true;
  if (node_.peers.stamp_of(peer)) co_return (co_await learn_from(peer)).has_value();
  if (const uint64_t below = node_.pairings.handed_over_below(peer); below > 0) {
    const auto record = co_await registry_.disk(node_name(peer));
    if (!record) co_return false;
    if (record->term() < below) {
      rare_path<"catch-up: an absent node shared nothing that a third lacks">();
      co_return true;
    }
  }
  co_return member.retired() && co_await admit_incomplete();
}

Task<Result<>> CatchUp::learn_from(PoolNodeId peer) {
  pb::Request request;
  pb::ListCatalogs& list = *request.mutable_list_catalogs();
  list.set_catching_up(unheard_.contains(peer));
  list.set_lost_term(node_.pairings.lost_term());
  list.set_handed_over_below(node_.pairings.handed_over_below(peer));
  const pb::Reply reply = co_await node_.peers.call(peer, request);
  if (const auto listed = outcome(reply); !listed) co_return listed;
  if (reply.catalog_list().lost_too()) {
    if (const auto admitted = co_await admit_incomplete(); !admitted) co_return admitted;
  }
  for (const auto& entry : reply.catalog_list().entries()) {
    if (unheard_.contains(peer))
      node_.grants.presume_reservation(OwnerId{entry.owner()}, entry.reservation_bytes());
  }

  for (const auto& entry : reply.catalog_list().entries()) {
    const OwnerId owner{entry.owner()};
    if (decode(entry.number()) <= node_.catalogs.highest(owner)) continue;
    if (const auto fetched = co_await fetch(peer, owner); !fetched) co_return fetched;
    if (decode(entry.number()) > node_.catalogs.highest(owner)) {
      co_return fail(Code::conflict, node_name(peer) + " lost data meanwhile");
    }
  }
  co_await node_.journal.durable();
  co_return {};
}

Task<Result<>> CatchUp::fetch(PoolNodeId peer, OwnerId owner) {
  pb::Request request;
  request.set_owner(std::to_underlying(owner));
  request.mutable_get_catalog();
  pb::Reply reply = co_await node_.peers.call(peer, request);
  if (const auto got = outcome(reply); !got) co_return got;
  rare_path<"catch-up: a catalog was taken back">();
  pb::CatalogUpdate update;
  update.mutable_catalog()->Swap(reply.mutable_catalog());
  co_return node_.catalogs.stage(owner, update);
}

// Of two nodes that have both lost data, the first to finish would look whole to the other. So the
// one that is asked admits the loss for itself too, durably, before it answers.
Task<pb::Reply> CatchUp::list_catalogs(PoolNodeId caller, pb::ListCatalogs request) {
  if (node_.state.is_unconfirmed()) {
    co_return error_reply({Code::conflict, node_name(node_.membership.self()) +
                                               " does not know yet whether it has lost data"});
  }
  pb::Reply reply;
  pb::CatalogList& list = *reply.mutable_catalog_list();
  const bool handed_over = node_.pairings.handed_over_below(caller) > request.lost_term() ||
                           request.handed_over_below() > node_.pairings.lost_term();
  list.set_lost_too(request.catching_up() && unheard_.contains(caller) && !handed_over);
  if (list.lost_too()) {
    const auto admitted = co_await admit_incomplete();
    if (!admitted) co_return error_reply(admitted.error());
  }
  co_await node_.journal.durable();
  for (const auto& [owner, epoch] : node_.state.fences()) {
    auto& entry = *list.add_entries();
    entry.set_owner(std::to_underlying(owner));
    *entry.mutable_number() = encode(node_.state.catalog_of(owner).number());
    entry.set_reservation_bytes(node_.grants.reservation_due(owner));
  }
  co_return reply;
}

// The registry hears first, so that another loss of the disk cannot undo the admission.
Task<Result<>> CatchUp::admit_incomplete() {
  const uint32_t incarnation = node_.journal.counter().incarnation;
  if (node_.state.complete_since() == incarnation) co_return {};
  const std::string name = node_name(node_.membership.self());
  const auto recorded = co_await registry_.update_disk(name, [incarnation](pb::DiskRecord& record) {
    record.set_complete_since(std::max(incarnation, record.complete_since()));
  });
  if (!recorded) co_return recorded;
  rare_path<"catch-up: two nodes lost data together">();
  spdlog::warn("{} and another pool node lost data at the same time", name);
  node_.journal.append(pool_change::complete_since(incarnation));
  co_await node_.journal.durable();
  co_return {};
}

Task<> CatchUp::drop_dead_segments() {
  size_t seen = 0;
  for (auto key = node_.store.first_after({}); key; key = node_.store.first_after(key)) {
    if (node_.state.proves_dead(*key)) node_.store.drop(*key);
    if (++seen % kSegmentsPerTurn == 0) co_await node_.loop.yield();
  }
}

}  // namespace tierswap
