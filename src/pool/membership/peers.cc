#include "pool/membership/peers.h"

#include <algorithm>

#include "io/gather.h"
#include "pool/membership/tuning.h"
#include "registry/order.h"
#include "registry/retirement_watch.h"
#include "rpc/server.h"

namespace tierswap {

Peers::Link::Link(Machine machine, PoolNodeId node, const std::string& address)
    : heard_at(machine.loop.now()),
      wake(machine.loop),
      peer(
          machine.loop, machine.network, node_name(node), address, [this] { wake.notify(); },
          Traffic::bulk) {}

Peers::Peers(Machine machine, PoolNodeId self, Duration absent_after,
             std::function<uint64_t()> own_room)
    : machine_(machine),
      self_(self),
      absent_after_(absent_after),
      own_room_(std::move(own_room)),
      changed_(machine.loop) {
  own_version_.set_run(machine.loop.random() | 1);
}

void Peers::set_members(const std::map<PoolNodeId, std::string>& addresses) {
  std::erase_if(links_, [&](const auto& entry) {
    const auto wanted = addresses.find(entry.first);
    return wanted == addresses.end() || wanted->second != entry.second.peer.address();
  });
  for (const auto& [node, address] : addresses) {
    const auto [link, is_new] = links_.try_emplace(node, machine_, node, address);
    if (is_new) link->second.scope.spawn(heartbeat_loop(node, link->second));
  }
  changed_.notify();
}

// A heartbeat is a replica query about no segment. Its answer has the peer's version and load.
Task<> Peers::heartbeat_loop(PoolNodeId node, Link& link) {
  pb::Request heartbeat;
  for (;;) {
    heartbeat.mutable_replica_query()->set_wants_reached(reachable().size() < links_.size());
    const auto reply = co_await exchange(node, heartbeat, tuning::kPeerHeartbeatTimeout);
    if (!reply.has_inventory_version() && !link.peer.responsive()) link.peer.abandon_calls();
    co_await link.wake.wait_for(tuning::kPeerHeartbeatInterval);
  }
}

Task<pb::Reply> Peers::call(PoolNodeId node, pb::Request request) {
  const auto began = std::make_shared<const Time>(machine_.loop.now());
  std::erase_if(commit_calls_, [](const auto& call) { return call.expired(); });
  // Two nodes that mend their copies may wait for each other's reads, which only a timeout ends.
  if (!request.has_replica_query() && !request.has_read_segment()) commit_calls_.push_back(began);
  co_return co_await exchange(node, std::move(request), tuning::kPeerCallTimeout);
}

bool Peers::awaits_slow_commit() const {
  for (const auto& call : commit_calls_) {
    if (const auto began = call.lock())
      return *began < machine_.loop.now() - tuning::kSlowPeerCommitTime;
  }
  return false;
}

Task<std::vector<pb::Reply>> Peers::call_all(const std::vector<PoolNodeId>& nodes,
                                             const pb::Request& request) {
  std::vector<Task<pb::Reply>> calls;
  for (const PoolNodeId node : nodes) calls.push_back(call(node, request));
  return gather(std::move(calls));
}

Task<pb::Reply> Peers::exchange(PoolNodeId node, pb::Request request, Duration timeout) {
  auto found = links_.find(node);
  if (found == links_.end()) {
    co_return error_reply({Code::unreachable, node_name(node) + " is not a member of the pool"});
  }
  *request.mutable_inventory_version() = own_version_;
  const bool wants_reached = request.replica_query().wants_reached();
  pb::Reply reply = co_await found->second.peer.call_patiently(std::move(request), timeout);
  if (Code(reply.error_code()) == Code::retired) {
    if (retires(machine_.etcd.operator_key(), reply.retirement(), node_name(self_)))
      co_await halt_as_retired(machine_, node_name(self_));
    // The reply may be passed on to a host, which must not take it to mean itself.
    co_return error_reply({Code::unreachable, reply.error_message()});
  }
  found = links_.find(node);
  note_start(node, reply.inventory_version());
  if (is_replaced(node, reply.inventory_version())) {
    found->second.version_connection = 0;
    co_return error_reply({Code::unreachable, "another process serves as " + node_name(node)});
  }
  // If its disk has failed, it says so on the connection on which it last gave its version.
  if (found != links_.end() && reply.is_starting()) found->second.version_connection = 0;
  if (found == links_.end() || !reply.has_inventory_version()) co_return reply;

  Link& link = found->second;
  const InventoryVersion version = decode(node, reply.inventory_version());
  if (is_absent(link) || link.version.run == 0) last_return_ = machine_.loop.now();
  if (is_absent(link)) has_waited_in_earlier_runs_ = false;
  link.forgiven = {};
  link.hearsay = {};
  if (version_of(node) != version) changed_.notify();
  link.version = version;
  link.stated = reply.inventory_version();
  link.version_connection = link.peer.connections();
  link.heard_at = machine_.loop.now();
  if (reply.has_replica_query()) {
    const pb::ReplicaQueryReply& said = reply.replica_query();
    link.load = {said.used_bytes(), said.room_bytes(), said.single_copy_bytes(),
                 said.overdue_bytes(), said.refilling()};
    link.room_ratio = static_cast<double>(said.room_bytes()) / static_cast<double>(own_room_() + 1);
    if (wants_reached) note_hearsay(node, said);
  }
  co_return reply;
}

void Peers::set_own_boot(uint64_t incarnation, uint64_t boot) {
  own_version_.set_incarnation(incarnation);
  own_version_.set_boot(boot);
}

// The last record counts, and not the highest, since a restored etcd issues lower incarnations.
void Peers::note_disk_records(const std::map<std::string, pb::DiskRecord>& records) {
  for (auto& [node, link] : links_) {
    const auto found = records.find(node_name(node));
    link.issued = found == records.end() ? 0 : found->second.issued();
    link.boot = found == records.end() ? 0 : found->second.boot();
  }
}

void Peers::note_start(PoolNodeId node, const pb::InventoryVersion& version) {
  const auto found = links_.find(node);
  if (found == links_.end() || version.incarnation() <= found->second.issued) return;
  found->second.issued = version.incarnation();
  found->second.boot = version.boot();
}

bool Peers::is_replaced(PoolNodeId node, const pb::InventoryVersion& version) const {
  const auto found = links_.find(node);
  if (found == links_.end() || version.boot() == 0) return false;
  const Link& link = found->second;
  return link.issued > version.incarnation() ||
         (link.issued == version.incarnation() && link.boot != 0 && link.boot != version.boot());
}

void Peers::note_hearsay(PoolNodeId from, const pb::ReplicaQueryReply& said) {
  const Time now = machine_.loop.now();
  for (auto& [node, link] : links_) link.hearsay.is_withdrawn |= link.hearsay.from == from;
  for (const auto& reached : said.reached()) {
    const auto found = links_.find(PoolNodeId{reached.node()});
    if (found == links_.end() || now < found->second.alive_at() + tuning::kSilenceBeforeHearsay)
      continue;
    found->second.hearsay = {decode(found->first, reached.version()), from, now};
  }
}

std::optional<Peers::Hearsay> Peers::hearsay_of(PoolNodeId node) const {
  const auto found = links_.find(node);
  if (found == links_.end() || machine_.loop.now() > found->second.hearsay.at + absent_after_)
    return {};
  return found->second.hearsay;
}

bool Peers::is_vouched_for(PoolNodeId node) const {
  const std::optional<Hearsay> hearsay = hearsay_of(node);
  return hearsay && !hearsay->is_withdrawn && version_of(hearsay->from);
}

std::map<PoolNodeId, Peers::Hearsay> Peers::distant() const {
  std::map<PoolNodeId, Hearsay> nodes;
  for (const auto& [node, link] : links_) {
    if (is_absent(link) && hearsay_of(node)) nodes[node] = link.hearsay;
  }
  return nodes;
}

bool Peers::is_absent(const Link& link) const {
  return machine_.loop.now() > link.alive_at() + tuning::kPeerHeartbeatInterval + absent_after_;
}

Duration Peers::silence_of(PoolNodeId node) const {
  const Link& link = links_.at(node);
  const Duration counted = std::min(machine_.loop.now() - link.alive_at(), absent_after_);
  return std::min(counted + link.forgiven, longest_silence());
}

Duration Peers::longest_silence() const { return absent_after_ + tuning::kMaxForgivenSilence; }

void Peers::resume_silence(PoolNodeId node, Duration silence) {
  const auto found = links_.find(node);
  if (found == links_.end() || absent_after_ < tuning::kMinSilenceAfterRestart) return;
  // A node that never lives through the time that it grants would grant it for ever.
  const bool is_final = silence >= longest_silence();
  has_waited_in_earlier_runs_ |= is_final;
  const Duration counted =
      is_final ? silence : std::min(silence, absent_after_ - tuning::kMinSilenceAfterRestart);
  found->second.heard_at -= counted;
  found->second.forgiven = silence - std::min(counted, absent_after_);
}

std::optional<InventoryVersion> Peers::version_of(PoolNodeId node) const {
  const auto found = links_.find(node);
  if (found == links_.end()) return {};
  const Link& link = found->second;
  if (!link.peer.responsive() || link.peer.connections() != link.version_connection) return {};
  return is_absent(link) ? std::nullopt : std::optional(link.version);
}

pb::InventoryVersion Peers::last_stated_version(PoolNodeId node) const {
  const auto found = links_.find(node);
  return found == links_.end() ? pb::InventoryVersion() : found->second.stated;
}

std::vector<PoolNodeId> Peers::all() const {
  std::vector<PoolNodeId> nodes;
  for (const auto& [node, link] : links_) nodes.push_back(node);
  return nodes;
}

std::vector<PoolNodeId> Peers::reachable() const {
  std::vector<PoolNodeId> nodes;
  for (const auto& [node, link] : links_) {
    if (version_of(node)) nodes.push_back(node);
  }
  return nodes;
}

std::set<PoolNodeId> Peers::present() const {
  std::set<PoolNodeId> nodes;
  for (const auto& [node, link] : links_) {
    if (!is_absent(link)) nodes.insert(node);
  }
  return nodes;
}

bool Peers::takes_packed_copies(PoolNodeId node) const {
  return !version_of(node) || links_.at(node).peer.protocol() != 6U;
}

bool Peers::has_slow_call() const {
  return std::ranges::any_of(links_, [](const auto& it) { return it.second.peer.has_slow_call(); });
}

uint64_t Peers::single_copy_bytes() const {
  uint64_t sum = 0;
  for (const auto& [node, link] : links_) sum += link.load.single_copy_bytes;
  return sum;
}

// A node's missing copies may go to any node but itself. Each keeps room for them in proportion to
// what it has, so none refuses new data until the pool as a whole would be short. The proportions
// are those of the last heartbeats: beside this node's present room, the others' old figures would
// let each node of a pool that fills fast count on the rest.
//
// After a node has lost its disk, single copies are due before their holders have found that out.
uint64_t Peers::share_of_repairs(bool is_refilling) const {
  const std::vector<PoolNodeId> nodes = reachable();
  double all_ratios = 0;
  for (const PoolNodeId node : nodes) {
    all_ratios += links_.at(node).room_ratio;
    is_refilling |= links_.at(node).load.refilling;
  }
  double share = 0;
  for (const PoolNodeId node : nodes) {
    const Link& link = links_.at(node);
    const uint64_t due =
        std::max(link.load.overdue_bytes, is_refilling ? link.load.single_copy_bytes : 0);
    share += static_cast<double>(due) / (1 + all_ratios - link.room_ratio);
  }
  return static_cast<uint64_t>(share);
}

std::map<PoolNodeId, Load> Peers::loads() const {
  std::map<PoolNodeId, Load> loads;
  for (const PoolNodeId node : reachable()) loads[node] = links_.at(node).load;
  return loads;
}

}  // namespace tierswap
