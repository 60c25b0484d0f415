#include "pool/membership/membership.h"

#include <algorithm>

#include "pool/membership/tuning.h"
#include "pool/store/changes.h"
#include "registry/retirement_watch.h"
#include "registry/signatures.h"

namespace tierswap {

Membership::Membership(Machine machine, Journal& journal, const PoolState& state, PoolNodeId self,
                       std::string address)
    : machine_(machine),
      loop_(machine.loop),
      journal_(journal),
      state_(state),
      registry_(machine.etcd),
      self_(self),
      address_(std::move(address)) {}

bool Membership::has_joined() const {
  const auto own = state_.members().find(self_);
  return own != state_.members().end() && own->second.address() == address_;
}

Task<Result<>> Membership::refresh() {
  Result<Roster> roster = co_await registry_.roster();
  if (!roster) co_return fail(roster);
  auto& [members, retired, orders, seen_departures] = *roster;
  if (retired.contains(node_name(self_))) co_await halt_as_retired(machine_, node_name(self_));
  const auto own = std::ranges::find(members, std::to_underlying(self_), &pb::PoolMember::id);
  const bool is_missing = own == members.end() || own->address() != address_;
  listed_as_draining_.clear();
  listed_as_left_.clear();
  for (const pb::PoolMember& member : members) {
    const PoolNodeId id{member.id()};
    if (member.state() == pb::PoolMember::DRAINING) listed_as_draining_.insert(id);
    if (member.state() == pb::PoolMember::LEFT) listed_as_left_.insert(id);
  }
  co_await restore_retirements(retired);
  if (is_missing || has_forgotten_a_drain(members)) {
    if (const auto announced = co_await announce(own_state()); !announced) co_return announced;
    if (is_missing) co_return co_await refresh();
  }
  for (const pb::Order& order : orders) {
    if (state_.orders().contains(PoolState::key_of(order))) continue;
    journal_.append(pool_change::order(order));
    has_changed_ = true;
  }
  choose_departures(*roster);
  // Nothing that was learnt is forgotten, so a registry that went backwards can neither hide a node
  // that holds data nor bring back one that has left, for which hosts would wait for ever.
  for (pb::PoolMember& member : members) {
    if (const auto known = state_.members().find(PoolNodeId{member.id()});
        known != state_.members().end()) {
      member.set_state(std::max(member.state(), known->second.state()));
      member.set_retired(member.retired() || known->second.retired());
      if (known->second.SerializeAsString() == member.SerializeAsString()) continue;
    }
    journal_.append(pool_change::member(member));
    has_changed_ = true;
  }
  for (const std::string& node : retired) {
    const std::optional<uint32_t> host = host_named(node);
    if (!host || state_.retired_hosts().contains(*host)) continue;
    journal_.append(pool_change::retired_host(*host));
    has_changed_ = true;
  }
  co_return {};
}

// Gives each member that has left its latest departure, of those that it has really signed.
void Membership::choose_departures(Roster& roster) const {
  for (pb::PoolMember& member : roster.pool_members) {
    std::vector<pb::SignedIncarnation> offered = roster.seen_departures;
    offered.push_back(member.departure());
    member.clear_departure();
    const PoolNodeId id{member.id()};
    if (has_left(id) && state_.members().at(id).has_departure())
      *member.mutable_departure() = state_.members().at(id).departure();
    if (!has_left(id) && member.state() != pb::PoolMember::LEFT) continue;
    for (const pb::SignedIncarnation& departure : offered) {
      if (departure.node() == member.id() && departure.number() > member.departure().number() &&
          is_signed(machine_.signer, departure)) {
        *member.mutable_departure() = departure;
      }
    }
  }
}

bool Membership::has_forgotten_a_drain(const std::vector<pb::PoolMember>& listed) const {
  return std::ranges::any_of(state_.members(), [&](const auto& entry) {
    const auto& [id, known] = entry;
    const auto found = std::ranges::find(listed, known.id(), &pb::PoolMember::id);
    const auto state = found == listed.end() ? pb::PoolMember::ACTIVE : found->state();
    return known.state() > state && (id == self_ || known.state() == pb::PoolMember::LEFT);
  });
}

// One that fails is tried again at the next refresh.
Task<> Membership::restore_retirements(std::set<std::string> listed) {
  std::vector<pb::Order> forgotten;
  for (const auto& [key, order] : state_.orders()) {
    if (order.kind() != pb::Order::DRAIN && !listed.contains(order.node()))
      forgotten.push_back(order);
  }
  for (const pb::Order& order : forgotten) {
    if (!co_await registry_.restore_retirement(order)) co_return;
  }
}

bool Membership::has_left(PoolNodeId node) const {
  const auto member = state_.members().find(node);
  return member != state_.members().end() && member->second.state() == pb::PoolMember::LEFT;
}

void Membership::follow(std::function<void()> on_change) {
  scope_.spawn(refresh_loop(std::move(on_change)));
}

Task<> Membership::refresh_loop(std::function<void()> on_change) {
  for (Duration pause = tuning::kFirstRosterRefreshDelay;;
       pause = std::min(pause * 3 / 2, tuning::kRosterRefreshInterval)) {
    co_await loop_.sleep(pause);
    std::ignore = co_await refresh();
    if (!std::exchange(has_changed_, false)) continue;
    co_await journal_.durable();
    on_change();
  }
}

Task<Result<>> Membership::leave() { return announce(pb::PoolMember::LEFT); }

Task<Result<>> Membership::announce(pb::PoolMember::State state) {
  Bytes starts;
  if (state == pb::PoolMember::LEFT) {
    const auto record = co_await registry_.disk(node_name(self_));
    if (!record) co_return fail(record);
    starts = record->starts();
  }
  pb::PoolMember member;
  member.set_id(std::to_underlying(self_));
  member.set_address(address_);
  member.set_state(state);
  sign(machine_.signer, member);
  if (state == pb::PoolMember::LEFT) {
    pb::SignedIncarnation& departure = *member.mutable_departure();
    departure.set_node(member.id());
    departure.set_number(journal_.counter().incarnation);
    departure.set_starts(starts);
    sign(machine_.signer, departure);
  }
  const auto add_order_for = [&](PoolNodeId id) {
    const auto order = state_.orders().find({node_name(id), false});
    if (order != state_.orders().end()) *member.add_drain_orders() = order->second;
  };
  add_order_for(self_);
  for (const auto& [id, known] : state_.members()) {
    if (!has_left(id) || state_.retirement_of(node_name(id))) continue;
    member.add_has_seen_leave(known.id());
    if (id != self_ && member.drain_orders_size() + 1 < kMaxDrainOrders) add_order_for(id);
  }
  // Each report needs its incarnation and starts. There is room for only a few signatures.
  for (const auto& [id, known] : state_.members()) {
    if (id == self_ || !known.has_departure() || state_.retirement_of(node_name(id)) ||
        member.seen_departures_size() == kMaxDrainOrders) {
      continue;
    }
    pb::SignedIncarnation& seen = *member.add_seen_departures();
    seen.set_node(known.id());
    seen.set_number(known.departure().number());
    if (member.ByteSizeLong() + kMaxStartsBytes <= tuning::kMaxMemberRecordBytes)
      seen.set_starts(known.departure().starts());
  }
  int signatures = 0;
  for (pb::SignedIncarnation& seen : *member.mutable_seen_departures()) {
    const PoolNodeId id{seen.node()};
    const pb::SignedIncarnation& whole = state_.members().at(id).departure();
    if (!listed_as_left_.contains(id) && ++signatures <= kMaxSeenDepartures &&
        member.ByteSizeLong() + whole.ByteSizeLong() <= tuning::kMaxMemberRecordBytes) {
      seen = whole;
    }
  }
  co_return co_await registry_.put_pool_member(std::move(member));
}

pb::PoolMember::State Membership::own_state() const {
  const auto own = state_.members().find(self_);
  return own == state_.members().end() ? pb::PoolMember::ACTIVE : own->second.state();
}

std::map<PoolNodeId, std::string> Membership::others() const {
  std::map<PoolNodeId, std::string> addresses;
  for (const auto& [id, member] : state_.members()) {
    if (id != self_ && member.state() != pb::PoolMember::LEFT) addresses[id] = member.address();
  }
  return addresses;
}

}  // namespace tierswap
