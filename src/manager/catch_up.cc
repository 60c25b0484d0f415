#include "manager/catch_up.h"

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
      node_.grants.presume_floor(*owner, divide_up(2 * record.floor_bytes(), sharers));
    } else if (name == node_name(node_.membership.self())) {
      node_.journal.append(pool_change::complete_since(record.complete_since()));
    }
  }
  node_.journal.append(pool_change::standing(pb::CATCHING_UP));
  co_return {};
}

void CatchUp::start() {
  if (node_.state.standing() != pb::WHOLE) scope_.spawn(become_whole());
}

Task<> CatchUp::become_whole() {
  if (node_.state.catching_up()) co_await hear_everyone();
  while (node_.peers.reachable().size() < node_.membership.others().size() ||
         node_.peers.single_copy_bytes() > 0) {
    co_await node_.loop.sleep(kRetryEvery);
  }
  node_.journal.append(pool_change::standing(pb::WHOLE));
}

Task<> CatchUp::hear_everyone() {
  for (const auto& [peer, address] : node_.membership.others()) unheard_.insert(peer);
  for (;;) {
    for (const PoolNodeId peer : std::set(unheard_)) {
      // One that has left put all its catalogs on two other nodes first.
      const bool has_left = !node_.membership.others().contains(peer);
      if (has_left || (node_.peers.stamp_of(peer) && co_await learn_from(peer))) {
        unheard_.erase(peer);
      }
    }
    if (unheard_.empty()) break;
    co_await node_.peers.changed().wait_for(kRetryEvery);
  }
  co_await drop_dead_segments();
  node_.journal.append(pool_change::standing(pb::REFILLING));
  co_await node_.journal.durable();
  spdlog::info("{} has caught up", node_name(node_.membership.self()));
}

Task<Result<>> CatchUp::learn_from(PoolNodeId peer) {
  pb::Request request;
  request.mutable_list_catalogs()->set_catching_up(unheard_.contains(peer));
  const pb::Reply reply = co_await node_.peers.call(peer, request);
  if (const auto listed = outcome(reply); !listed) co_return listed;
  if (reply.catalog_list().lost_too()) {
    if (const auto admitted = co_await admit_incomplete(); !admitted) co_return admitted;
  }
  for (const auto& entry : reply.catalog_list().entries()) {
    if (unheard_.contains(peer))
      node_.grants.presume_floor(OwnerId{entry.owner()}, entry.floor_bytes());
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
  pb::Reply reply;
  pb::CatalogList& list = *reply.mutable_catalog_list();
  list.set_lost_too(request.catching_up() && unheard_.contains(caller));
  if (list.lost_too()) {
    const auto admitted = co_await admit_incomplete();
    if (!admitted) co_return error_reply(admitted.error());
  }
  co_await node_.journal.durable();
  for (const auto& [owner, epoch] : node_.state.fences()) {
    auto& entry = *list.add_entries();
    entry.set_owner(std::to_underlying(owner));
    *entry.mutable_number() = encode(node_.state.catalog_of(owner).number());
    entry.set_floor_bytes(node_.grants.floor_due(owner));
  }
  co_return reply;
}

// The registry hears first, so that another loss of the disk cannot undo the admission.
Task<Result<>> CatchUp::admit_incomplete() {
  const uint32_t incarnation = node_.journal.mark().incarnation;
  if (node_.state.complete_since() == incarnation) co_return {};
  const std::string name = node_name(node_.membership.self());
  const auto record = co_await registry_.disk(name);
  if (!record) co_return fail(record);
  pb::DiskRecord desired = *record;
  desired.set_complete_since(std::max(incarnation, record->complete_since()));
  const auto swapped = co_await registry_.swap_disk(name, *record, desired);
  if (!swapped) co_return swapped;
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
