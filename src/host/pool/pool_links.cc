#include "host/pool/pool_links.h"

#include <algorithm>

#include "base/rare_path.h"
#include "io/gather.h"
#include "rpc/both_copies.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

constexpr Duration kRefreshPeriod = 5s;
constexpr Duration kCrowdedRefreshPeriod = 1s;
constexpr Duration kEagerRefreshPeriod = 300ms;
constexpr Duration kPairTimeout = 10s;
constexpr Duration kPartnerCheckPeriod = 100ms;

std::string name_for(Design design, PoolNodeId node) {
  if (design.forwarding == Design::Forwarding::central) return "relay/0";
  if (design.forwarding != Design::Forwarding::apart) return node_name(node);
  return "relay/" + std::to_string(std::to_underlying(node));
}

std::string address_for(Design design, const pb::PoolMember& node) {
  const bool relayed = name_for(design, PoolNodeId{node.id()}).starts_with("relay/");
  return relayed ? "relay/" + std::to_string(node.id()) : node.address();
}

}  // namespace

PoolLink::PoolLink(Machine machine, Design design, const pb::PoolMember& node,
                   const std::function<void()>& on_change)
    : member(node),
      reads(machine.loop, machine.network, name_for(design, id()), address_for(design, node),
            on_change),
      writes(machine.loop, machine.network, name_for(design, id()), address_for(design, node),
             on_change) {}

PoolLinks::PoolLinks(Machine machine, Index& index, Stage& stage, OwnerId owner, Epoch epoch,
                     Design design, std::function<void(Epoch)> on_fenced)
    : machine_(machine),
      index_(index),
      stage_(stage),
      registry_(machine.etcd),
      owner_(owner),
      epoch_(epoch),
      design_(design),
      on_fenced_(std::move(on_fenced)),
      changed_(machine.loop) {
  adopt(index_.members());
  scope_.spawn(follow_registry());
}

std::vector<Link> PoolLinks::writable() const {
  std::vector<Link> writable;
  std::ranges::copy_if(links_, std::back_inserter(writable), &PoolLink::takes_writes);
  return writable;
}

Link PoolLinks::find(PoolNodeId id) const {
  const auto found = std::ranges::find(links_, id, &PoolLink::id);
  return found == links_.end() ? nullptr : *found;
}

Task<> PoolLinks::follow_registry() {
  for (const Time start = machine_.loop.now();;) {
    co_await refresh();
    // Nodes that start together find each other quickly.
    const bool eager = links_.size() < 2 || machine_.loop.now() < start + 3s;
    // Beside full nodes, a new one is awaited.
    const bool crowded = std::ranges::any_of(links_, [](const Link& link) {
      return link->credit.room_bytes() < link->credit.used_bytes() / 8;
    });
    const Duration usual = crowded ? kCrowdedRefreshPeriod : kRefreshPeriod;
    co_await machine_.loop.sleep(machine_.loop.jitter(eager ? kEagerRefreshPeriod : usual));
  }
}

Task<bool> PoolLinks::refresh() {
  const auto listed = co_await registry_.pool_members();
  if (!listed) co_return false;
  // A node leaves by saying so. One that the registry has forgotten may still hold pages.
  std::map<uint32_t, pb::PoolMember> known;
  for (const auto& member : index_.members().members()) known[member.id()] = member;
  for (const auto& member : *listed) known[member.id()] = member;

  pb::HostChange change;
  for (const auto& [id, member] : known) *change.mutable_members()->add_members() = member;
  if (change.members().SerializeAsString() != index_.members().SerializeAsString()) {
    stage_.append(change);
    co_await stage_.durable();
  }
  adopt(index_.members());
  co_return true;
}

void PoolLinks::adopt(const pb::HostChange::Members& members) {
  std::vector<Link> links;
  for (const auto& member : members.members()) {
    if (member.state() == pb::PoolMember::LEFT) continue;
    Link link = find(PoolNodeId{member.id()});
    if (!link || link->member.address() != member.address()) {
      link = std::make_shared<PoolLink>(machine_, design_, member, [this] { changed_.notify(); });
    }
    link->member = member;
    links.push_back(link);
  }
  links_ = std::move(links);
  changed_.notify();
}

Task<pb::Reply> PoolLinks::call(Link link, Peer PoolLink::* lane, pb::Request request,
                                Duration timeout) {
  request.set_owner(std::to_underlying(owner_));
  request.set_epoch(std::to_underlying(epoch_));
  pb::Reply reply = co_await ((*link).*lane).call(std::move(request), timeout);
  if (Code(reply.error_code()) == Code::fenced) on_fenced_(Epoch{reply.highest_epoch()});
  if (reply.has_credit()) link->credit = reply.credit();
  // The registry has the last word, but is asked only every few seconds.
  if (reply.credit().leaving()) link->member.set_state(pb::PoolMember::DRAINING);
  note_incarnation(link->member.id(),
                   std::max(reply.credit().incarnation(), reply.fence().incarnation()));
  co_return reply;
}

void PoolLinks::note_incarnation(uint32_t node, uint32_t incarnation) {
  if (incarnation == 0 || incarnation <= incarnations_[node]) return;
  incarnations_[node] = incarnation;
  pb::HostChange change;
  (*change.mutable_incarnations())[node] = incarnation;
  stage_.append(change);
  changed_.notify();
}

Task<pb::Reply> PoolLinks::call_pair(Link primary, Link partner, pb::Request request) {
  if (design_.forwarding == Design::Forwarding::by_hosts) {
    std::vector<Task<pb::Reply>> calls;
    for (const auto& [to, other] : {std::pair(primary, partner), std::pair(partner, primary)}) {
      calls.push_back(
          call(to, &PoolLink::writes, direct_copy(request, other->member.id()), kPairTimeout));
    }
    const std::vector<pb::Reply> replies = co_await gather(std::move(calls));
    co_return replies[outcome(replies[0]) ? 1 : 0];
  }
  std::optional<pb::Reply> reply;
  Signal answered(machine_.loop);
  Scope in_flight;
  in_flight.spawn(call_into(reply, answered, primary, std::move(request)));
  for (bool late = false; !reply; late = true) {
    if (!primary->writes.responsive() || !partner->writes.responsive()) {
      rare_path<"host: a pool node falls silent during a write">();
      co_return error_reply({Code::unreachable, "a pool node stopped responding"});
    }
    if (late) {
      pb::Request ping;
      ping.mutable_ping();
      std::ignore = partner->writes.call(std::move(ping), kPairTimeout);
    }
    co_await answered.wait_for(kPartnerCheckPeriod);
  }
  co_return std::move(*reply);
}

Task<> PoolLinks::call_into(std::optional<pb::Reply>& reply, Signal& answered, Link link,
                            pb::Request request) {
  reply = co_await call(std::move(link), &PoolLink::writes, std::move(request), kPairTimeout);
  answered.notify();
}

}  // namespace tierswap
