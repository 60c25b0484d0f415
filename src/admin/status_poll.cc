#include "admin/status_poll.h"

#include <nlohmann/json.hpp>
#include <set>

#include "admin/tuning.h"
#include "base/deferred.h"
#include "base/versions.h"
#include "io/linux/certificate.h"
#include "io/signal.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

auto timed_out() { return fail(Code::unreachable, "no answer in time"); }

// A full etcd still answers reads.
Task<bool> is_full(EtcdGateway& member) {
  const Result<nlohmann::json> status =
      co_await member.call("maintenance/status", nlohmann::json::object(), EtcdGateway::Kind::read);
  co_return status && status->value("errors", nlohmann::json()).dump().contains("NOSPACE");
}

class StatusPoll {
 public:
  StatusPoll(LinuxLoop& loop, Network& network, ConnectionCache& connections,
             const AdminConfig& config, Duration timeout, NodeFilter watched, UnservedVms unserved)
      : loop_(loop),
        network_(network),
        connections_(connections),
        config_(config),
        watched_(std::move(watched)),
        unserved_(unserved),
        timeout_(timeout),
        half_time_(loop.now() + timeout / 2),
        deadline_(loop.now() + timeout),
        progress_(loop) {}

  Task<ClusterView> run() {
    note_own_certificates();
    view_.may_lack_hosts = !config_.own_host;
    for (uint32_t id = 0; id < config_.hosts.size(); ++id) start(ask_host(id, config_.hosts[id]));
    for (uint32_t id = 0; id < config_.pool_nodes.size(); ++id)
      start(ask_pool_node(id, config_.pool_nodes[id]));
    for (uint32_t id = 0; id < config_.etcd.size(); ++id) start(ask_etcd(id));
    while (tasks_.size() > 0 && loop_.now() < deadline_) co_await progress_.wait(deadline_);
    while (open_calls_ > 0) co_await progress_.wait();
    for (const uint32_t id : left_) view_.pool_nodes.erase(id);
    std::erase_if(view_.hosts, [this](const auto& host) { return is_retired(host.first); });
    for (auto& [id, node] : view_.pool_nodes) {
      // A node hears of its drain up to a second after the registry has.
      if (node && node->state() == pb::PoolMember::ACTIVE && draining_.contains(id))
        node->set_state(pb::PoolMember::DRAINING);
    }
    std::erase_if(view_.unserved_vms, [this](const pb::VmSpec& vm) {
      const uint32_t host = vm.owner();
      return serves(OwnerId{vm.owner()}) || is_retired(host) || !watches(host_name(host));
    });
    co_return std::move(view_);
  }

 private:
  bool watches(const std::string& node) const { return !watched_ || watched_(node); }
  bool is_retired(uint32_t host) const { return retired_.contains(host_name(host)); }
  void start(Task<> task) { tasks_.spawn(then_notify(std::move(task))); }

  void note_expiry(const std::string& holder, std::optional<std::chrono::sys_seconds> expiry) {
    if (!expiry) return;
    view_.certificate_lifetimes[holder] =
        std::chrono::floor<std::chrono::days>(*expiry - std::chrono::system_clock::now());
  }

  // No node presents these.
  void note_own_certificates() {
    const TlsFiles& files = config_.tls;
    if (const auto authority = Certificate::read(files.ca))
      note_expiry(Registry::kAuthority, authority->expiry());
    for (const auto& file : {files.certificate, files.ca.parent_path() / "scheduler.crt"}) {
      if (const auto own = Certificate::read(file))
        note_expiry(own->name().value_or(""), own->expiry());
    }
    view_.has_external_etcd = config_.has_external_etcd();
    if (const auto authority = Certificate::read(config_.etcd_tls.ca))
      note_expiry("etcd-ca", authority->expiry());
    if (const auto client = Certificate::read(config_.etcd_tls.certificate))
      note_expiry("etcd-client", client->expiry());
  }

  Task<> then_notify(Task<> task) {
    co_await task;
    progress_.notify();
  }

  // A handshake takes this thread 2 to 4 ms. If it falls behind, connections time out and their
  // nodes seem to be down (journal/bugs/2996). So it opens at most one in each turn of its loop,
  // and while many are under way, the next waits a little for one of them to end.
  Task<> await_turn_to_connect() {
    const Promise<> has_connected;
    if (const auto before = std::exchange(last_in_line_, has_connected)) co_await before->future();
    if (connecting_ >= tuning::kStatusPollConnectionsAtOnce)
      co_await progress_.wait_for(tuning::kStatusPollConnectionInterval);
    loop_.post([has_connected] { has_connected.set(); });
  }

  // A cached connection may merely be stale, so only the failure of a new one counts.
  Task<Result<pb::Reply>> ask_status(std::string name, std::string address) {
    pb::Request request;
    request.mutable_status();
    ++open_calls_;
    const Deferred ended([this] { --open_calls_; });
    for (;;) {
      std::unique_ptr<Peer> peer = std::move(connections_[{name, address}]);
      const bool is_new = !peer;
      if (is_new) {
        co_await await_turn_to_connect();
        peer = std::make_unique<Peer>(loop_, network_, name, address);
        ++connecting_;
      }
      const Time due = loop_.now() + timeout_;
      pb::Reply reply = co_await peer->call(request, timeout_);
      if (is_new) --connecting_;
      const Result<> answered = outcome(reply);
      if (answered) {
        note_expiry(name, peer->certificate_expiry());
        view_.releases[name] = reply.release();
        connections_[{name, address}] = std::move(peer);
        co_return reply;
      }
      if (loop_.now() >= due) co_return timed_out();
      if (is_new) co_return fail(answered);
    }
  }

  // If admin.toml and etcd have different addresses for a node, it is asked at both.
  template <class Status>
  Task<> ask(std::map<uint32_t, Result<Status>>& answers, uint32_t id, std::string name,
             std::string address, const Status& (pb::Reply::*status)() const) {
    if (address.empty()) co_return;  // It has been retired.
    if (!watches(name) || !asked_.insert(name + " " + address).second) co_return;
    Result<Status>& answer = answers.try_emplace(id, timed_out()).first->second;
    const Result<pb::Reply> reply = co_await ask_status(name, address);
    if (reply) answer = ((*reply).*status)();
    if (!reply && !answer) answer = fail(reply);
  }

  Task<> ask_host(uint32_t id, std::string address) {
    ++open_host_calls_;
    co_await ask(view_.hosts, id, host_name(id), std::move(address), &pb::Reply::host_status);
    --open_host_calls_;
  }

  Task<> ask_pool_node(uint32_t id, std::string address) {
    const auto has_answered = [&] {
      return view_.pool_nodes.contains(id) && view_.pool_nodes.at(id);
    };
    co_await ask(view_.pool_nodes, id, node_name(PoolNodeId{id}), address,
                 &pb::Reply::pool_node_status);
    if (has_answered()) view_.pool_addresses.try_emplace(id, std::move(address));
  }

  // Only a member that votes, and is in touch with a quorum, answers a read.
  Task<> ask_etcd(uint32_t id) {
    if (!watches("etcd/" + std::to_string(id))) co_return;
    Result<>& answer = view_.etcd_members.try_emplace(id, timed_out()).first->second;
    EtcdOptions options = config_.etcd_options();
    options.members = {config_.etcd[id]};
    options.is_patient = false;  // The poll reports what it sees before its deadline.
    const auto member = EtcdGateway::make(loop_, options);
    if (!member) {
      answer = fail(member);
      co_return;
    }
    Registry registry(**member);
    const Result<Roster> roster = co_await registry.roster();
    answer = roster ? Result<>() : fail(roster);
    note_expiry("etcd/" + std::to_string(id), (*member)->certificate_expiry());
    if (!roster) co_return;
    if (has_operators_key() && !config_.has_external_etcd()) start(ask_release_of_member(id));
    if (!is_listing_) co_await list_in_turn(registry, *roster);
    if (has_operators_key() && co_await is_full(**member))
      answer = fail(Code::no_space, "it is full (NOSPACE), and takes no writes");
    co_await list_in_turn(registry, *roster);
  }

  // The first release passes that request on to etcd, which does not know it.
  Task<> ask_release_of_member(uint32_t id) {
    constexpr unsigned kHttpOk = 200;
    constexpr unsigned kHttpNotFound = 404;
    const auto client = HttpsClient::make(loop_, config_.etcd[id], config_.tls);
    if (!client) co_return;
    const HttpAnswer answer = co_await (*client)->get(kReleasePath, deadline_ - loop_.now());
    if (answer.status == kHttpOk || answer.status == kHttpNotFound)
      view_.releases["etcd/" + std::to_string(id)] =
          answer.status == kHttpOk ? answer.body : kFirstRelease;
  }

  // From any other key, a member takes a request for more than records for a sign of theft.
  bool has_operators_key() const {
    const auto own = Certificate::read(config_.tls.certificate);
    return own && own->name().value_or("") == "admin";
  }

  // The lists are long, so a member is asked for them only if those before it have failed.
  Task<> list_in_turn(Registry& registry, Roster roster) {
    while (is_listing_) co_await progress_.wait();
    if (has_lists_) co_return;
    is_listing_ = true;
    has_lists_ = co_await ask_listed_nodes(registry, std::move(roster));
    is_listing_ = false;
    progress_.notify();
  }

  Task<bool> ask_listed_nodes(Registry& registry, Roster roster) {
    retired_ = roster.retired;
    for (const pb::PoolMember& node : roster.pool_members) {
      if (node.state() == pb::PoolMember::DRAINING) draining_.insert(node.id());
      if (node.state() == pb::PoolMember::LEFT) {
        left_.push_back(node.id());
      } else {
        start(ask_pool_node(node.id(), node.address()));
      }
    }
    const auto hosts = co_await registry.hosts();
    if (!hosts) co_return false;
    view_.may_lack_hosts = false;
    for (const pb::HostRecord& host : *hosts) start(ask_host(host.id(), host.address()));
    co_return unserved_ != UnservedVms::listed || co_await list_vms_if_needed(registry);
  }

  // Only the deadline shows for sure that a host hangs, and by then it is too late to ask etcd. So
  // the VMs are listed if any host has not answered in half the time.
  Task<bool> list_vms_if_needed(Registry& registry) {
    while (open_host_calls_ > 0 && loop_.now() < half_time_) co_await progress_.wait(half_time_);
    if (view_.check_has_all_vms("")) co_return true;
    auto vms = co_await registry.vms();
    if (vms) view_.unserved_vms = std::move(*vms);
    co_return vms.has_value();
  }

  bool serves(OwnerId owner) const {
    const auto host = view_.hosts.find(host_of(owner));
    return host != view_.hosts.end() && host->second && host->second->shard().serving();
  }

  LinuxLoop& loop_;
  Network& network_;
  ConnectionCache& connections_;
  const AdminConfig& config_;
  const NodeFilter watched_;
  const UnservedVms unserved_;
  const Duration timeout_;  // For each node, from when it is asked.
  const Time half_time_;
  const Time deadline_;  // For etcd.
  ClusterView view_;
  std::set<std::string> asked_;
  size_t open_calls_ = 0;  // To nodes, with those that wait for their turn.
  size_t connecting_ = 0;  // Calls on new connections.
  std::optional<Promise<>> last_in_line_;
  std::vector<uint32_t> left_;
  std::set<std::string> retired_;
  std::set<uint32_t> draining_;
  size_t open_host_calls_ = 0;
  bool is_listing_ = false;
  bool has_lists_ = false;
  Signal progress_;
  Scope tasks_;
};

}  // namespace

Task<ClusterView> poll_status(LinuxLoop& loop, Network& network, ConnectionCache& connections,
                              const AdminConfig& config, Duration timeout, NodeFilter watched,
                              UnservedVms unserved) {
  co_return co_await StatusPoll(loop, network, connections, config, timeout, std::move(watched),
                                unserved)
      .run();
}

}  // namespace tierswap
