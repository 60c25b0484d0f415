#include "admin/admin.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/drain_check.h"
#include "admin/health.h"
#include "admin/host_client.h"
#include "admin/patient_call.h"
#include "admin/status_poll.h"
#include "admin/tuning.h"
#include "base/size.h"
#include "daemon/process.h"
#include "io/gather.h"
#include "registry/registry.h"
#include "rpc/peer.h"

namespace tierswap {
namespace {

std::optional<pb::VmSpec> served_vm(const ClusterView& view, const std::string& name) {
  for (const PlacedVm& vm : vms_in(view)) {
    if (vm.name() == name && !vm.unserved && vm.status.spec().owner() == vm.host)
      return vm.status.spec();
  }
  return {};
}

std::map<std::string, std::string> listed_addresses(const AdminConfig& config) {
  std::map<std::string, std::string> addresses;
  for (uint32_t id = 0; id < config.hosts.size(); ++id) addresses[host_name(id)] = config.hosts[id];
  for (uint32_t id = 0; id < config.pool_nodes.size(); ++id)
    addresses[node_name(PoolNodeId{id})] = config.pool_nodes[id];
  std::erase_if(addresses, [](const auto& entry) { return entry.second.empty(); });  // Retired.
  return addresses;
}

}  // namespace

Result<> ClusterView::check_has_all_vms(const std::string& what) const {
  for (const auto& [id, host] : hosts) {
    if (host && host->shard().serving()) continue;
    return fail(Code::unreachable,
                fmt::format("cannot tell {}, since {} does not serve; `tierswap status` shows what "
                            "is known",
                            what, host_name(id)));
  }
  if (!may_lack_hosts) return {};
  return fail(Code::unreachable,
              fmt::format("cannot tell {}, since etcd has not said which hosts there are; "
                          "`tierswap status` shows what is known",
                          what));
}

struct Admin::Parts {
  AdminConfig config;
  NodeFilter watched;
  LinuxLoop loop{};
  std::unique_ptr<Network> network{};
  std::unique_ptr<EtcdGateway> etcd{};
  ConnectionCache connections{};

  Task<pb::Reply> ask(Peer& node, pb::Request request) {
    return call_until_answered(loop, node, std::move(request), tuning::kAdminConnectRetry,
                               tuning::kAdminConnectTimeout);
  }
  Task<Result<std::string>> address_of(uint32_t host);
  Task<Result<HostClient>> api_of(uint32_t host);
  Task<Result<std::unique_ptr<Peer>>> connect_to(uint32_t host);
  Task<api::Json> describe_host(uint32_t host, std::string address);
  Task<HostList> list_hosts();
  Task<Result<api::Json>> guests_of(uint32_t host);
  Task<Done> add_vms_of(uint32_t host, const std::vector<NewVm>& vms,
                        std::vector<Result<pb::VmSockets>>& results);
  Task<Result<pb::Reply>> call_host(uint32_t host, pb::Request request);
  Task<Result<pb::PageMap>> map_of(pb::VmSpec vm);
  Task<Result<pb::VmRemoved>> remove_vm(pb::VmSpec vm, pb::RemoveVm removal);
  Task<Result<uint32_t>> set_vm(pb::VmSpec vm, pb::VmLimits limits);
  Task<Result<>> await_memory_budget(uint32_t host);
  Task<Result<>> drain(PoolNodeId node, std::vector<pb::PoolMember> members);
};

Task<Result<std::string>> Admin::Parts::address_of(uint32_t host) {
  if (host < config.hosts.size() && !config.hosts[host].empty()) co_return config.hosts[host];
  if (config.own_host) {
    co_return fail(Code::invalid, fmt::format("the key of {} may not manage {}",
                                              host_name(*config.own_host), host_name(host)));
  }
  const auto hosts = co_await Registry(*etcd).hosts();
  if (!hosts) co_return fail(hosts);
  const auto record = std::ranges::find(*hosts, host, &pb::HostRecord::id);
  if (record != hosts->end()) co_return record->address();
  co_return fail(
      Code::not_found,
      fmt::format("the cluster has no {}; `tierswap status` lists its hosts", host_name(host)));
}

Task<Result<HostClient>> Admin::Parts::api_of(uint32_t host) {
  const Result<std::string> address = co_await address_of(host);
  if (!address) co_return fail(address);
  co_return co_await HostClient::connect(loop, host, *address, config.tls);
}

// Pings the host until the connection is up. A ping is safe to repeat while a busy host completes
// the TLS handshake, whereas a change is not.
Task<Result<std::unique_ptr<Peer>>> Admin::Parts::connect_to(uint32_t host) {
  const Result<std::string> address = co_await address_of(host);
  if (!address) co_return fail(address);
  auto peer = std::make_unique<Peer>(loop, *network, host_name(host), *address);
  pb::Request ping;
  ping.mutable_ping();
  if (const Result<> answered = outcome(co_await ask(*peer, ping)); !answered)
    co_return fail(answered);
  co_return peer;
}

Task<Done> Admin::Parts::add_vms_of(uint32_t host, const std::vector<NewVm>& vms,
                                    std::vector<Result<pb::VmSockets>>& results) {
  Result<HostClient> client = co_await api_of(host);
  for (size_t i = 0; i < vms.size(); ++i) {
    const NewVm& vm = vms[i];
    if (vm.host != host) continue;
    if (client) {
      results[i] = co_await client->add_vm(vm.name, vm.size_bytes, vm.quota_bytes);
    } else {
      results[i] = fail(client);
    }
  }
  co_return Done{};
}

Task<api::Json> Admin::Parts::describe_host(uint32_t host, std::string address) {
  Result<HostClient> client = co_await HostClient::connect(loop, host, address, config.tls);
  Result<api::Json> described = client ? Result<api::Json>() : fail(client);
  if (client) described = co_await client->host();
  if (!described)
    co_return api::Json{{"name", host_name(host)}, {"error", described.error().message}};
  if (const Result<api::Json> guests = co_await client->guests()) {
    uint64_t bytes = 0;
    for (const api::Json& guest : *guests) bytes += guest.value("unpaged_bytes", 0UL);
    (*described)["unpaged_bytes"] = bytes;
  }
  co_return *described;
}

Task<Admin::HostList> Admin::Parts::list_hosts() {
  std::map<uint32_t, std::string> addresses;
  const auto registered = co_await Registry(*etcd).hosts();
  for (const pb::HostRecord& host : registered.value_or(std::vector<pb::HostRecord>()))
    addresses[host.id()] = host.address();
  for (uint32_t id = 0; id < config.hosts.size(); ++id) {
    if (!config.hosts[id].empty()) addresses[id] = config.hosts[id];
  }
  std::vector<Task<api::Json>> calls;
  for (const auto& [id, address] : addresses) {
    if (!watched || watched(host_name(id))) calls.push_back(describe_host(id, address));
  }
  HostList list;
  list.first = co_await gather(std::move(calls));
  if (!registered && !config.own_host) {
    list.second = fail(Code::unreachable,
                       "cannot tell whether there are more hosts: " + registered.error().message);
  }
  co_return list;
}

Task<Result<api::Json>> Admin::Parts::guests_of(uint32_t host) {
  Result<HostClient> client = co_await api_of(host);
  if (!client) co_return fail(client);
  co_return co_await client->guests();
}

Task<Result<pb::Reply>> Admin::Parts::call_host(uint32_t host, pb::Request request) {
  const auto peer = co_await connect_to(host);
  if (!peer) co_return fail(peer);
  const pb::Reply reply = co_await (*peer)->call(request, tuning::kAdminChangeTimeout);
  if (const Result<> done = outcome(reply); !done) co_return fail(done);
  co_return reply;
}

Task<Result<pb::PageMap>> Admin::Parts::map_of(pb::VmSpec vm) {
  const auto peer = co_await connect_to(vm.owner());
  if (!peer) co_return fail(peer);
  pb::Request request;
  request.mutable_map_vm()->set_name(vm.name());
  const pb::Reply reply = co_await ask(**peer, request);
  if (const Result<> mapped = outcome(reply); !mapped) co_return fail(mapped);
  co_return reply.page_map();
}

Task<Result<uint32_t>> Admin::Parts::set_vm(pb::VmSpec vm, pb::VmLimits limits) {
  limits.set_id(vm.id());
  Result<HostClient> client = co_await api_of(vm.owner());
  if (!client) co_return fail(client);
  const Result<> set = co_await client->set_vm(std::move(limits));
  if (set) co_return vm.owner();
  if (!failed_with(set, Code::unreachable)) co_return fail(set);
  co_return fail(Code::unreachable,
                 set.error().message +
                     ". The change may have taken effect, or may yet; repeat "
                     "`vm set`, with the old limits or the new, until it succeeds");
}

Task<Result<>> Admin::Parts::await_memory_budget(uint32_t host) {
  uint64_t least_owed = UINT64_MAX;
  std::string obstacle;
  std::optional<Patience> patience(std::in_place, loop, tuning::kAdminShrinkRetry);
  for (; !patience->is_exhausted(); co_await patience->wait()) {
    Result<HostClient> client = co_await api_of(host);
    const Result<api::Json> now = client ? co_await client->host() : fail(client);
    if (!now || !now->value("serving", false)) {
      obstacle = now ? "it is not serving" : now.error().message;
      continue;
    }
    const auto bytes = [&](const char* field) { return now->value(field, uint64_t{0}); };
    const uint64_t owed = bytes("memory_owed_bytes");
    if (owed == 0) co_return {};
    if (owed < least_owed) patience.emplace(loop, tuning::kAdminShrinkRetry);
    least_owed = std::min(least_owed, owed);
    obstacle = fmt::format("its budget is still {}, because guests have not given back {}",
                           format_size(bytes("memory_budget_bytes")), format_size(owed));
  }
  co_return fail(Code::unreachable,
                 fmt::format("{} has recorded the change, but it is not in force yet: {}. See "
                             "`tierswap status`, and repeat the command to wait again",
                             host_name(host), obstacle));
}

Task<Result<pb::VmRemoved>> Admin::Parts::remove_vm(pb::VmSpec vm, pb::RemoveVm removal) {
  removal.set_id(vm.id());
  Result<HostClient> client = co_await api_of(vm.owner());
  if (!client) co_return fail(client);
  const Result<pb::VmRemoved> removed = co_await client->remove_vm(std::move(removal));
  if (!failed_with(removed, Code::not_found)) co_return removed;
  // The host has no such VM, so etcd's record was left behind by an interrupted change, or comes
  // from a backup.
  const Result<> erased = co_await Registry(*etcd).erase_vm(vm);
  co_return erased ? removed : fail(erased);
}

Task<Result<>> Admin::Parts::drain(PoolNodeId node, std::vector<pb::PoolMember> members) {
  Registry registry(*etcd);
  const auto member = std::ranges::find(members, std::to_underlying(node), &pb::PoolMember::id);
  if (member == members.end()) {
    co_return fail(
        Code::not_found,
        fmt::format("the cluster has no {}; `tierswap status` lists its nodes", node_name(node)));
  }
  if (member->state() != pb::PoolMember::ACTIVE) co_return {};
  if (std::ranges::count(members, pb::PoolMember::ACTIVE, &pb::PoolMember::state) <= 2) {
    co_return fail(Code::invalid,
                   "two copies need two other nodes; add one with `tierswap pool add` first");
  }
  const auto check = co_await registry.begin_pool_check(members, loop.random());
  if (!check) co_return fail(check);
  const Result<> put = co_await registry.put_draining(*member, *check);
  if (!put) co_return fail(put.error().code, put.error().message + "; run this command again");
  co_return {};
}

Result<std::unique_ptr<Admin>> Admin::open(const std::filesystem::path& directory,
                                           NodeFilter watched) {
  return open_with(read_admin_config(directory), std::move(watched));
}

Result<std::unique_ptr<Admin>> Admin::open_with_any_key(const std::filesystem::path& directory) {
  const Result<AdminConfig> config = read_admin_or_host_config(directory);
  if (!config || !config->own_host) return open_with(config, {});
  return open_with(config, [own = host_name(*config->own_host)](const std::string& node) {
    return node == own || node.starts_with("etcd/");
  });
}

Result<std::unique_ptr<Admin>> Admin::open_with(const Result<AdminConfig>& config,
                                                NodeFilter watched) {
  raise_file_limit();
  if (!config) return fail(config);
  auto parts = std::make_unique<Parts>(*config, std::move(watched));
  auto network = make_tls_network(parts->loop, config->tls);
  if (!network) return fail(network);
  auto etcd = EtcdGateway::make(parts->loop, config->etcd_options());
  if (!etcd) return fail(etcd);
  parts->network = std::move(*network);
  parts->etcd = std::move(*etcd);
  return std::unique_ptr<Admin>(new Admin(std::move(parts)));
}

Admin::Admin(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}
Admin::~Admin() = default;

std::optional<uint32_t> Admin::own_host() const { return parts_->config.own_host; }

std::vector<Result<pb::VmSockets>> Admin::add_vms(const std::vector<NewVm>& vms) {
  std::vector<Result<pb::VmSockets>> results(vms.size());
  std::set<uint32_t> hosts;
  std::vector<Task<Done>> tasks;
  for (const NewVm& vm : vms) {
    if (hosts.insert(vm.host).second) tasks.push_back(parts_->add_vms_of(vm.host, vms, results));
  }
  parts_->loop.run(gather(std::move(tasks)));
  return results;
}

Result<pb::VmRemoved> Admin::remove_vm(const pb::RemoveVm& request) {
  const Result<pb::VmSpec> vm = find_vm(request.name(), request.id());
  if (!vm) return fail(vm);
  Result<pb::VmRemoved> removed = parts_->loop.run(parts_->remove_vm(*vm, request));
  if (!failed_with(removed, Code::not_found)) return removed;
  if (request.id() != 0) return pb::VmRemoved();
  const ClusterView seen = patient_view();
  const std::optional<pb::VmSpec> later = served_vm(seen, request.name());
  if (!later) {
    const Result<> is_whole =
        seen.check_has_all_vms("whether a later VM is named " + request.name());
    return is_whole ? Result<pb::VmRemoved>() : fail(is_whole);
  }
  return fail(Code::conflict,
              fmt::format("etcd listed an earlier VM named {}, and the one on {} is unchanged; "
                          "repeat the command to remove that",
                          request.name(), host_name(later->owner())));
}

// A restored etcd may lack the VM, or list an earlier one of its name. Then the hosts decide.
Result<pb::VmSpec> Admin::find_vm(const std::string& name, uint64_t id) {
  Result<pb::VmSpec> vm = parts_->loop.run(Registry(*parts_->etcd).find_vm(name));
  if (failed_with(vm, Code::not_found) || (vm && id != 0 && vm->id() != id)) {
    const ClusterView seen = patient_view();
    const Result<> is_whole = seen.check_has_all_vms("which VM is named " + name + ", if any");
    if (const std::optional<pb::VmSpec> served = served_vm(seen, name)) {
      vm = *served;
    } else if (!is_whole) {
      return fail(is_whole);
    }
  }
  if (!vm || id == 0 || vm->id() == id) return vm;
  return fail(Code::conflict,
              fmt::format("the VM named {} has the id {:016x}, not {:016x}, and is unchanged", name,
                          vm->id(), id));
}

Result<> Admin::check_no_silent_namesake(const ClusterView& seen, const std::string& name) {
  if (!seen.may_lack_hosts) return {};
  pb::Request request;
  request.mutable_read_ledger()->set_vm_name(name);
  std::vector<Task<pb::Reply>> calls;
  for (const auto& [node, peer] : parts_->connections) {
    if (peer && node_named(node.first)) calls.push_back(parts_->ask(*peer, request));
  }
  for (const pb::Reply& reply : parts_->loop.run(gather(std::move(calls)))) {
    for (const uint32_t id : reply.ledger_copy().namesakes().hosts_with()) {
      const auto host = seen.hosts.find(id);
      if (host != seen.hosts.end() && host->second && host->second->shard().serving()) continue;
      return fail(Code::unreachable, fmt::format("cannot tell which VM is named {}, since {} has "
                                                 "one too, and neither it nor etcd answers",
                                                 name, host_name(id)));
    }
  }
  return {};
}

Result<uint32_t> Admin::set_vm(const pb::VmLimits& limits) {
  const Result<pb::VmSpec> vm = find_vm(limits.name(), limits.id());
  if (!vm) return fail(vm);
  Result<uint32_t> host = parts_->loop.run(parts_->set_vm(*vm, limits));
  if (!failed_with(host, Code::not_found) || limits.id() != 0) return host;
  // etcd has listed an earlier VM of that name, which proves nothing about a later one.
  const ClusterView seen = patient_view();
  if (const std::optional<pb::VmSpec> later = served_vm(seen, limits.name())) {
    return fail(Code::conflict,
                fmt::format("etcd lists an earlier VM named {}, and the one on {} is unchanged; "
                            "repeat the command with --id {:016x}",
                            limits.name(), host_name(later->owner()), later->id()));
  }
  const Result<> is_whole = seen.check_has_all_vms("whether a later VM is named " + limits.name());
  return is_whole ? host : fail(is_whole);
}

Admin::HostList Admin::list_hosts() { return parts_->loop.run(parts_->list_hosts()); }

Result<api::Json> Admin::list_vms(uint32_t host) {
  Result<HostClient> client = parts_->loop.run(parts_->api_of(host));
  return client ? parts_->loop.run(client->vms()) : fail(client);
}

std::vector<Result<api::Json>> Admin::list_guests(const std::vector<uint32_t>& hosts) {
  std::vector<Task<Result<api::Json>>> calls;
  calls.reserve(hosts.size());
  for (const uint32_t host : hosts) calls.push_back(parts_->guests_of(host));
  return parts_->loop.run(gather(std::move(calls)));
}

Result<api::Json> Admin::call_preset(uint32_t host, const std::string& method,
                                     const std::string& uuid, const api::Json& body) {
  Result<HostClient> client = parts_->loop.run(parts_->api_of(host));
  return client ? parts_->loop.run(client->preset(method, uuid, body)) : fail(client);
}

Result<> Admin::set_host(uint32_t host, const api::Json& changes) {
  Result<HostClient> client = parts_->loop.run(parts_->api_of(host));
  return client ? parts_->loop.run(client->set_host(changes)) : fail(client);
}

Result<> Admin::await_memory_budget(uint32_t host) {
  return parts_->loop.run(parts_->await_memory_budget(host));
}

Result<pb::HostStatus> Admin::status_of(uint32_t host) {
  pb::Request request;
  request.mutable_status();
  const Result<pb::Reply> reply = parts_->loop.run(parts_->call_host(host, request));
  if (!reply) return fail(reply);
  return reply->host_status();
}

Result<> Admin::override_start(uint32_t host, pb::Remedy remedy, const std::string& seen_cost) {
  pb::Request request;
  request.mutable_override_start()->set_remedy(remedy);
  request.mutable_override_start()->set_cost(seen_cost);
  const Result<pb::Reply> reply = parts_->loop.run(parts_->call_host(host, request));
  return reply ? Result<>() : fail(reply);
}

Result<pb::PageMap> Admin::map_of(const pb::VmSpec& vm) {
  return parts_->loop.run(parts_->map_of(vm));
}

Result<> Admin::drain(PoolNodeId node, bool force) {
  LinuxLoop& loop = parts_->loop;
  Registry registry(*parts_->etcd);
  const auto members = loop.run(registry.pool_members());
  if (!members) return fail(members);
  if (!force) {
    if (Result<> fits = check_drain_fits(node); !fits) return fits;
  }
  return loop.run(parts_->drain(node, *members));
}

Result<> Admin::check_drain_fits(PoolNodeId node) {
  Registry registry(*parts_->etcd);
  const auto disks = parts_->loop.run(registry.disks());
  if (!disks) return fail(disks);
  // A node that does not answer counts as having no room, but it may only be slow.
  for (Patience patience(parts_->loop, tuning::kDrainCheckRetry);;
       parts_->loop.run(patience.wait())) {
    const ClusterView seen = view();
    const Result<> fits = check_drain(node, seen, *disks);
    const auto has_answered = [](const auto& member) { return member.second.has_value(); };
    if (fits || std::ranges::all_of(seen.pool_nodes, has_answered) || patience.is_exhausted())
      return fits;
  }
}

Result<Removal::Report> Admin::remove_host(uint32_t id, bool force) {
  Removal removal(parts_->loop, *parts_->network, *parts_->etcd);
  const AdminConfig& config = parts_->config;
  return parts_->loop.run(removal.remove_host(
      {id, force, id < config.hosts.size(), listed_addresses(config), /*asks_who_hears_it=*/true}));
}

Result<Removal::Report> Admin::remove_pool_node(uint32_t id, bool force) {
  Removal removal(parts_->loop, *parts_->network, *parts_->etcd);
  const AdminConfig& config = parts_->config;
  return parts_->loop.run(
      removal.remove_pool_node({id, force, id < config.pool_nodes.size(), listed_addresses(config),
                                /*asks_who_hears_it=*/true}));
}

Duration Admin::default_timeout() const {
  return tuning::kStatusPollBaseTimeout +
         std::ssize(parts_->config.hosts) * tuning::kStatusPollTimeoutPerHost;
}

ClusterView Admin::patient_view() {
  Duration timeout = default_timeout();
  for (Patience patience(parts_->loop, tuning::kAdminConnectRetry);;
       parts_->loop.run(patience.wait())) {
    ClusterView seen = view(timeout, UnservedVms::listed);
    if (seen.check_has_all_vms("") || patience.is_exhausted()) return seen;
    timeout = default_timeout() + tuning::kAdminConnectTimeout;
  }
}

ClusterView Admin::view(Duration timeout, UnservedVms unserved) {
  for (Patience patience(parts_->loop, {});; parts_->loop.run(patience.wait())) {
    ClusterView seen =
        parts_->loop.run(poll_status(parts_->loop, *parts_->network, parts_->connections,
                                     parts_->config, timeout, parts_->watched, unserved));
    if (!patience.was_spoiled()) return seen;
  }
}

}  // namespace tierswap
