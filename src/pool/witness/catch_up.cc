#include "pool/witness/catch_up.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "pool/witness/tuning.h"

namespace tierswap {

Task<Result<>> CatchUp::begin() {
  const auto disks = co_await registry_.disks();
  if (!disks) co_return fail(disks);
  const auto members = co_await registry_.pool_members();
  if (!members) co_return fail(members);
  const uint64_t sharers = std::max<uint64_t>(
      2, std::ranges::count(*members, pb::PoolMember::ACTIVE, &pb::PoolMember::state));
  for (const auto& [name, record] : *disks) {
    if (const std::optional<uint32_t> host = host_named(name))
      grants_.presume_reservation(OwnerId{*host},
                                  divide_up(2 * record.reservation_bytes(), sharers));
  }
  journal_.append(pool_change::recovery_phase(pb::CATCHING_UP));
  co_return {};
}

void CatchUp::start() {
  if (state_.recovery_phase() != pb::WHOLE) scope_.spawn(recover());
  grants_.on_first_overbooking = [this] { scope_.spawn(learn_of_absent_hosts()); };
}

// A host that is down cannot move its reservation from a node that drains to a new one. Nor can a
// node tell that it has lost its disk, once etcd has forgotten it. A host that overbooks would fill
// that room for good.
Task<> CatchUp::learn_of_absent_hosts() {
  pb::Request request;
  request.mutable_list_reservations();
  for (std::set<PoolNodeId> heard;;) {
    for (const PoolNodeId peer : peers_.reachable()) {
      if (heard.contains(peer)) continue;
      const pb::Reply reply = co_await peers_.call(peer, request);
      presume(reply.reservation_list(), /*may_raise=*/false);
      if (reply.has_reservation_list()) heard.insert(peer);
    }
    const bool has_heard_all = std::ranges::includes(heard, peers_.reachable());
    co_await peers_.changed().wait(has_heard_all ? kNever
                                                 : loop_.now() + tuning::kCatchUpRetryDelay);
  }
}

Task<> CatchUp::recover() {
  if (state_.catching_up()) {
    co_await hear_peers();
    co_await drop_dead_segments();
    journal_.append(pool_change::recovery_phase(pb::REFILLING));
    co_await journal_.durable();
    spdlog::info("{} has caught up", node_name(PoolNodeId{state_.witness().node()}));
  }
  while (peers_.reachable().size() < peers_.all().size() || peers_.single_copy_bytes() > 0)
    co_await loop_.sleep(tuning::kCatchUpRetryDelay);
  journal_.append(pool_change::recovery_phase(pb::WHOLE));
}

Task<> CatchUp::hear_peers() {
  pb::Request request;
  request.mutable_list_reservations();
  for (std::set<PoolNodeId> heard; !std::ranges::includes(heard, peers_.present());) {
    co_await peers_.changed().wait_for(tuning::kCatchUpRetryDelay);
    for (const PoolNodeId peer : co_await ledger_repair_.take_back()) {
      if (heard.contains(peer)) continue;
      const pb::Reply reply = co_await peers_.call(peer, request);
      presume(reply.reservation_list(), /*may_raise=*/true);
      if (reply.has_reservation_list()) heard.insert(peer);
    }
  }
}

pb::ReservationList CatchUp::reservations() const {
  pb::ReservationList list;
  for (const auto& [owner, reservation] : state_.reservations()) {
    if (grants_.reservation_due(owner) == 0) continue;
    pb::ReservationList::Entry& entry = *list.add_entries();
    entry.set_owner(std::to_underlying(owner));
    entry.set_bytes(grants_.reservation_due(owner));
    *entry.mutable_proof() = state_.fence_proof_of(owner);
  }
  return list;
}

// Each takes room in the journal, so a peer may name only real hosts, and each only once.
void CatchUp::presume(const pb::ReservationList& list, bool may_raise) {
  std::set<OwnerId> named;
  for (const auto& entry : list.entries() | std::views::take(tuning::kMaxListedHosts)) {
    const OwnerId owner{entry.owner()};
    if (!may_raise && state_.reservations().contains(owner)) continue;
    if (named.insert(owner).second && entry.bytes() > grants_.reservation_due(owner) &&
        proves_epoch(peers_.signer(), owner, entry.proof()))
      grants_.presume_reservation(owner, entry.bytes());
  }
}

Task<> CatchUp::drop_dead_segments() {
  size_t seen = 0;
  for (auto key = store_.first_after({}); key; key = store_.first_after(key)) {
    if (state_.proves_dead(*key)) store_.drop(*key);
    if (++seen % tuning::kCatchUpSegmentsPerYield == 0) co_await loop_.yield();
  }
}

}  // namespace tierswap
