#include "manager/membership.h"

#include <algorithm>

#include "base/rare_path.h"
#include "pool/changes.h"

namespace tierswap {
namespace {

constexpr Duration kRefreshEvery = 1s;
// The nodes of a new cluster start together, and cannot store anything until they know each other.
constexpr Duration kFirstRefreshAfter = 50ms;

}  // namespace

Membership::Membership(Machine machine, Journal& journal, const PoolState& state, PoolNodeId self,
                       std::string address)
    : loop_(machine.loop),
      journal_(journal),
      state_(state),
      registry_(machine.etcd),
      self_(self),
      address_(std::move(address)) {}

bool Membership::has_joined() const {
  const auto own = state_.members().find(self_);
  return own != state_.members().end() && own->second.address() == address_;
}

Task<bool> Membership::is_listed() {
  for (;; co_await loop_.sleep(kFirstRefreshAfter)) {
    if (const auto members = co_await registry_.pool_members()) {
      co_return std::ranges::count(*members, std::to_underlying(self_), &pb::PoolMember::id) > 0;
    }
  }
}

Task<Result<>> Membership::refresh() {
  auto members = co_await registry_.pool_members();
  if (!members) co_return fail(members);
  if (const auto record = correction_of(*members)) {
    if (const auto put = co_await registry_.put_pool_member(*record); !put) co_return put;
    co_return co_await refresh();
  }
  // Nobody is forgotten, so a registry that went backwards cannot hide a node that holds data.
  for (const pb::PoolMember& member : *members) {
    const auto known = state_.members().find(PoolNodeId{member.id()});
    if (known != state_.members().end() && known->second.address() == member.address() &&
        known->second.state() == member.state()) {
      continue;
    }
    journal_.append(pool_change::member(member));
    staged_ = true;
  }
  co_return {};
}

// A registry that went back in time may also list a node that has since left and been destroyed.
// Every catch-up would wait for that node for ever, so whoever knows better says so.
std::optional<pb::PoolMember> Membership::correction_of(
    const std::vector<pb::PoolMember>& listed) const {
  const auto own = std::ranges::find(listed, std::to_underlying(self_), &pb::PoolMember::id);
  if (own == listed.end() || own->address() != address_) return own_record(own_state());
  for (const auto& [id, known] : state_.members()) {
    const auto found = std::ranges::find(listed, known.id(), &pb::PoolMember::id);
    if (known.state() > (found == listed.end() ? pb::PoolMember::ACTIVE : found->state())) {
      rare_path<"membership: the registry is reminded of a drain">();
      return known;
    }
  }
  return {};
}

void Membership::follow(std::function<void()> on_change) {
  scope_.spawn(keep_refreshing(std::move(on_change)));
}

Task<> Membership::keep_refreshing(std::function<void()> on_change) {
  for (Duration pause = kFirstRefreshAfter;; pause = std::min(pause * 3 / 2, kRefreshEvery)) {
    co_await loop_.sleep(pause);
    if (!co_await refresh() || !std::exchange(staged_, false)) continue;
    co_await journal_.durable();
    on_change();
  }
}

Task<Result<>> Membership::leave() {
  return registry_.put_pool_member(own_record(pb::PoolMember::LEFT));
}

pb::PoolMember Membership::own_record(pb::PoolMember::State state) const {
  pb::PoolMember member;
  member.set_id(std::to_underlying(self_));
  member.set_address(address_);
  member.set_state(state);
  return member;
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
