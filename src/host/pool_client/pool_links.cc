#include "host/pool_client/pool_links.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/limits.h"
#include "base/rare_path.h"
#include "format/bitmap.h"
#include "host/pool_client/tuning.h"
#include "io/gather.h"
#include "registry/order.h"
#include "registry/retirement_watch.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

// If not, the host's ledger may soon need a member that the host has not heard of yet.
bool has_majority_to_spare(const std::vector<Link>& links) {
  const size_t responsive =
      std::ranges::count_if(links, [](const Link& link) { return link->reads.responsive(); });
  return responsive == links.size() || 2 * responsive > links.size() + 2;
}

// Other hosts may be waiting for this one to move some of its reservation to a new node.
bool is_nearly_full(const Link& link) {
  const pb::Credit& credit = link->credit;
  const uint64_t booked = credit.reservation_bytes() + credit.others_bytes();
  return credit.room_bytes() < credit.used_bytes() / 8 ||
         (credit.held_bytes() > 0 && credit.room_bytes() < credit.held_bytes() + booked / 8);
}

Task<pb::Request> signed_on_worker(Machine machine, pb::Request request) {
  const auto shared = std::make_shared<pb::Request>(std::move(request));
  co_await machine.loop.offload([&signer = machine.signer, shared] { sign(signer, *shared); });
  co_return std::move(*shared);
}

}  // namespace

PoolLink::PoolLink(Machine machine, const pb::PoolMember& member,
                   const std::function<void()>& on_change)
    : node(PoolNodeId{member.id()}),
      member(member),
      reads(machine.loop, machine.network, node_name(node), member.address(),
            [this, on_change, &loop = machine.loop] {
              reads_changed_at = loop.now();
              direct.reset();
              on_change();
            }),
      writes(machine.loop, machine.network, node_name(node), member.address(), on_change,
             Traffic::bulk),
      direct(machine.loop, machine.network, node_name(node), member.address()),
      reads_changed_at(machine.loop.now()) {}

PoolLinks::PoolLinks(Machine machine, Index& index, IndexWriter& index_writer, OwnerId owner,
                     Epoch epoch, bool has_pool, std::function<void(Epoch)> on_fenced)
    : machine_(machine),
      index_(index),
      index_writer_(index_writer),
      registry_(machine.etcd),
      owner_(owner),
      epoch_(epoch),
      has_pool_(has_pool),
      on_fenced_(std::move(on_fenced)),
      changed_(machine.loop) {
  for (const auto& member : index_.members().members()) members_[member.id()] = member;
  adopt(index_.members());
  scope_.spawn(refresh_loop());
}

std::vector<Link> PoolLinks::writable() const {
  std::vector<Link> writable;
  std::ranges::copy_if(links_, std::back_inserter(writable), &PoolLink::takes_writes);
  return writable;
}

bool PoolLinks::has_slow_call() const {
  return std::ranges::any_of(links_, [](const Link& link) {
    return link->writes.has_slow_call() || link->reads.has_slow_call();
  });
}

bool PoolLinks::is_silent_beside_others(const PoolLink& link) const {
  const auto is_sound = [](const Link& it) { return it->takes_writes() && it->reads.responsive(); };
  return !link.reads.responsive() && std::ranges::count_if(links_, is_sound) >= 2;
}

Link PoolLinks::find(PoolNodeId id) const {
  const auto found = std::ranges::find(links_, id, &PoolLink::id);
  return found == links_.end() ? nullptr : *found;
}

Task<> PoolLinks::refresh_loop() {
  for (const Time start = machine_.loop.now();;) {
    if (!co_await refresh() && !is_refreshing_from_nodes_) scope_.spawn(refresh_from_nodes());
    // Nodes that start together should find each other quickly.
    const bool eager = links_.size() < 2 || machine_.loop.now() < start + tuning::kPoolStartupTime;
    Loop& loop = machine_.loop;
    const Time due = loop.now() + (eager ? 0s : loop.jitter(tuning::kMemberRefreshInterval));
    // The wait ends early if a node becomes nearly full or too many are down, since an operator may
    // be adding another.
    do {
      co_await loop.sleep(loop.jitter(eager ? tuning::kMemberRefreshIntervalAtStart
                                            : tuning::kMemberRefreshIntervalWhenFull));
    } while (loop.now() < due && std::ranges::none_of(links_, is_nearly_full) &&
             has_majority_to_spare(links_));
  }
}

Task<bool> PoolLinks::refresh() {
  const Result<Roster> roster = co_await registry_.roster();
  if (!roster) co_return false;
  const std::string host = host_name(owner_);
  if (roster->retired.contains(host)) co_await halt_as_retired(machine_, host);
  if (!has_pool_ && members_.empty()) {
    if (!roster->pool_members.empty() && !std::exchange(has_warned_of_pool_, true))
      spdlog::warn(
          "the pool is not used: once it has two nodes, remove `has_pool = false` from this host's "
          "config, and restart it");
    co_return true;
  }
  // A member is dropped only when it is marked as having left. One that is merely missing from a
  // restored etcd may still hold pages. One that has left does not come back with that etcd.
  for (const auto& member : roster->pool_members) {
    pb::PoolMember& known = members_[member.id()];
    if (known.state() != pb::PoolMember::LEFT || member.retired()) known = member;
    known.clear_signature();
  }
  co_await save_members();
  co_return true;
}

Task<> PoolLinks::refresh_from_nodes() {
  is_refreshing_from_nodes_ = true;
  co_await ask_for_members();
  is_refreshing_from_nodes_ = false;
}

Task<bool> PoolLinks::ask_for_members() {
  std::vector<Task<bool>> calls;
  for (const Link& link : links_) calls.push_back(ask_for_members(link));
  const std::vector<bool> answered = co_await gather(std::move(calls));
  co_return std::ranges::count(answered, false) == 0;
}

// Only the registry changes or removes a member.
Task<bool> PoolLinks::ask_for_members(Link link) {
  if (!link->reads.responsive()) co_return false;
  pb::Request request;  // Without an epoch, it waits for no sync.
  request.set_owner(std::to_underlying(owner_));
  request.mutable_read_ledger();
  const pb::Reply reply = co_await link->reads.call(request, tuning::kPoolReadTimeout);
  bool is_complete = reply.has_ledger_copy();
  for (const auto& named : reply.ledger_copy().members()) {
    if (members_.contains(named.id())) continue;
    is_complete = is_signed(signer(), named);
    if (!is_complete) break;
    rare_path<"host: a pool node names a new member">();
    pb::PoolMember& member = members_[named.id()];
    member.set_id(named.id());
    member.set_address(named.address());
    if (named.state() == pb::PoolMember::DRAINING) member.set_state(named.state());
  }
  co_await save_members();
  co_return is_complete;
}

Task<> PoolLinks::save_members() {
  pb::HostChange change;
  for (const auto& [id, member] : members_) *change.mutable_members()->add_members() = member;
  if (change.members().SerializeAsString() != index_.members().SerializeAsString()) {
    index_writer_.append(change);
    co_await index_writer_.durable();
  }
  adopt(index_.members());
}

void PoolLinks::adopt(const pb::HostChange::Members& members) {
  std::vector<Link> links;
  std::vector<Link> moved;
  for (const auto& member : members.members()) {
    if (member.state() == pb::PoolMember::LEFT) continue;
    Link link = find(PoolNodeId{member.id()});
    if (!link || link->member.address() != member.address()) {
      if (link) moved.push_back(link);
      link = std::make_shared<PoolLink>(machine_, member, [this] { changed_.notify(); });
    }
    link->member = member;
    links.push_back(link);
  }
  leavers_ = members.members_size() - links.size();
  changed_.notify();
  {
    const std::scoped_lock lock(mutex_);
    links_.swap(links);
  }
  // A call to a former address would keep the next head or inventory from that node until it
  // times out.
  for (const Link& link : moved) {
    link->reads.abandon_calls();
    link->writes.abandon_calls();
  }
}

// A link must be destroyed on the loop, so this holds the lock instead of a reference to it.
// Holders that have left will never answer, and must not keep a page cut off for ever. If all have,
// any member will do.
bool PoolLinks::can_read(std::span<const PoolNodeId> holders) const {
  const auto holds = [&](const Link& link) { return std::ranges::count(holders, link->node) > 0; };
  const std::shared_lock lock(mutex_);
  const bool all_have_left = std::ranges::none_of(links_, holds);
  return std::ranges::any_of(links_, [&](const Link& link) {
    return (all_have_left || holds(link)) && link->reads.responsive();
  });
}

size_t PoolLinks::count_steady(std::span<const PoolNodeId> nodes, Time since) const {
  return std::ranges::count_if(nodes, [&](PoolNodeId id) {
    const Link link = find(id);
    return link && link->reads.responsive() && link->reads_changed_at < since;
  });
}

DirectPeer::Wait PoolLinks::start_direct_call(std::span<const PoolNodeId> nodes,
                                              pb::Request request) const {
  request.set_owner(std::to_underlying(owner_));
  request.set_epoch(std::to_underlying(epoch_));
  const std::shared_lock lock(mutex_);
  for (const PoolNodeId node : nodes) {
    const auto link = std::ranges::find(links_, node, &PoolLink::node);
    if (link == links_.end()) continue;
    if (DirectPeer::Wait wait = (*link)->direct.start(request)) return wait;
  }
  return nullptr;
}

Task<pb::Reply> PoolLinks::call(Link link, Peer PoolLink::* connection, pb::Request request,
                                Duration timeout) {
  request.set_owner(std::to_underlying(owner_));
  request.set_epoch(std::to_underlying(epoch_));
  if (!request.has_signature() && !request.has_read_segment() && !request.has_record_ledger())
    *request.mutable_signature() = epoch_signature_;
  // After a short timeout the caller tries other nodes, which a refill cannot.
  const bool is_patient = timeout >= tuning::kMinPatientTimeout || request.has_refill_segment();
  const auto send = is_patient ? &Peer::call_patiently : &Peer::call;
  pb::Reply reply = co_await std::invoke(send, (*link).*connection, std::move(request), timeout);
  if (Code(reply.error_code()) == Code::retired) {
    if (retires(machine_.etcd.operator_key(), reply.retirement(), host_name(owner_)))
      co_await halt_as_retired(machine_, host_name(owner_));
    co_return error_reply({Code::unreachable, node_name(link->node) + " refuses this host"});
  }
  if (Code(reply.error_code()) == Code::fenced) {
    const pb::HostSignature& proof = reply.fence_proof();
    if (Epoch{proof.epoch()} <= epoch_ || !proves_epoch(signer(), owner_, proof))
      co_return error_reply({Code::unreachable, "a pool node claims a later epoch without proof"});
    on_fenced_(Epoch{proof.epoch()});
  }
  if (reply.has_credit()) link->credit = reply.credit();
  for (const pb::Credit::Damaged& damaged : reply.credit().damaged()) {
    Segment* segment = index_.segments().find(decode(damaged.name()));
    if (!segment) continue;
    segment->was_called_damaged = true;
    index_.segments().set_holder(*segment, link->id(), HeldCopy::partial);
    for (uint32_t block = 0; block < divide_up(segment->bytes, kBlockSize); ++block) {
      if (test_bit(damaged.holes(), block)) set_bit(segment->holes, block);
    }
  }
  for (const pb::Serial& name : reply.credit().packed()) {
    if (Segment* segment = index_.segments().find(decode(name))) segment->refill_after = kNever;
  }
  // etcd decides a member's state, but the node's own answer brings the news seconds sooner.
  if (reply.credit().leaving()) link->member.set_state(pb::PoolMember::DRAINING);
  co_return reply;
}

Task<pb::Reply> PoolLinks::call_pair(Link primary, Link partner, pb::Request request,
                                     Duration timeout) {
  request.set_owner(std::to_underlying(owner_));
  request.set_epoch(std::to_underlying(epoch_));
  request = co_await signed_on_worker(machine_, std::move(request));
  const pb::HostSignature signature = request.signature();
  Scope watch;
  watch.spawn(ping_loop(partner));
  const std::array pair = {primary, partner};
  const std::set ids = {primary->id(), partner->id()};
  const auto failing = failing_since_.find(ids);
  if (failing != failing_since_.end() &&
      machine_.loop.now() >= failing->second + tuning::kCarryPutsAfter) {
    const std::vector<pb::Reply> said = co_await introduce(pair, timeout);
    for (const pb::Reply& reply : said) {
      if (!outcome(reply)) co_return reply;
    }
    if (!said[0].relay().reaches_other() || !said[1].relay().reaches_other()) {
      const PairVersions versions = {said[0].relay().version(), said[1].relay().version()};
      co_return co_await carry(pair, versions, std::move(request), timeout);
    }
    failing_since_.erase(ids);
  }
  pb::Reply reply =
      co_await call(std::move(primary), &PoolLink::writes, std::move(request), timeout);
  if (outcome(reply) && !is_receipt(signer(), node_name(partner->id()), signature, reply.receipt()))
    co_return error_reply({Code::unreachable, "the second pool node has not confirmed its copy"});
  // A reply without an id was made here, because the first node did not answer.
  if (reply.id() != 0 && failed_with(outcome(reply), Code::unreachable))
    failing_since_.try_emplace(ids, machine_.loop.now());
  if (outcome(reply)) failing_since_.erase(ids);
  co_return reply;
}

Task<std::vector<pb::Reply>> PoolLinks::introduce(std::array<Link, 2> pair, Duration timeout) {
  std::vector<Task<pb::Reply>> calls;
  for (const size_t i : {0, 1}) {
    pb::Request request;
    request.mutable_relay()->set_other(pair[1 - i]->member.id());
    calls.push_back(call(pair[i], &PoolLink::writes, std::move(request), timeout));
  }
  return gather(std::move(calls));
}

// Each node checks the other as that was introduced, so it must be the same process that stores.
Task<pb::Reply> PoolLinks::carry_to(std::array<Link, 2> pair, PairVersions versions, size_t node,
                                    pb::Request request, Duration timeout) {
  request.mutable_relay()->set_other(pair[1 - node]->member.id());
  *request.mutable_relay()->mutable_others_version() = versions[1 - node];
  request.mutable_relay()->set_is_first(node == 0);
  pb::Reply reply = co_await call(pair[node], &PoolLink::writes, std::move(request), timeout);
  if (outcome(reply) && reply.relay().version().run() != versions[node].run())
    co_return error_reply({Code::unreachable, node_name(pair[node]->id()) + " has restarted"});
  co_return reply;
}

Task<pb::Reply> PoolLinks::carry(std::array<Link, 2> pair, PairVersions versions,
                                 pb::Request request, Duration timeout) {
  pb::Reply reply = co_await carry_to(pair, versions, 0, request, timeout);
  if (outcome(reply)) reply = co_await carry_to(pair, versions, 1, request, timeout);
  // Otherwise the first node may make another copy, for fear that the second has missed the refill.
  if (outcome(reply) && request.has_refill_segment()) {
    pb::Request news;
    pb::Relay& relay = *news.mutable_relay();
    relay.set_other(pair[1]->member.id());
    *relay.mutable_others_version() = versions[1];
    *relay.mutable_refilled_name() = request.refill_segment().name();
    *relay.mutable_refilled_generation() = request.refill_segment().generation();
    co_await call(pair[0], &PoolLink::writes, std::move(news), timeout);
  }
  co_return reply;
}

Task<> PoolLinks::ping_loop(Link link) {
  pb::Request ping;
  ping.mutable_ping();
  for (;;) {
    co_await machine_.loop.sleep(tuning::kPartnerPingInterval);
    co_await link->writes.call(ping, tuning::kPoolWriteTimeout);
  }
}

}  // namespace tierswap
