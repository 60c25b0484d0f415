#include "cli/cluster/local_cluster.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "admin/admin.h"
#include "admin/health.h"
#include "attach/protocol.h"
#include "cli/cluster/local_layout.h"
#include "cli/cluster/node_process.h"
#include "daemon/files.h"
#include "daemon/process.h"
#include "host/swap/disk_clients.h"

namespace tierswap {

namespace fs = std::filesystem;

namespace {

// `up` looks once a second, but one that is stopped, or of an earlier release, never does.
constexpr Duration kReservationTimeout = 5s;

fs::path lock_file(const fs::path& directory) { return directory / "run" / "lock"; }

// A guest that waits for the next start holds a lock, and stops if that file is removed. A disk's
// clients are only listed.
bool is_in_use(const fs::path& folder) {
  std::error_code ignored;
  for (const fs::path& file : fs::recursive_directory_iterator(folder, ignored)) {
    const Fd opened(::open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
    if (opened && attach::is_locked(opened)) return true;
    DiskClients clients;
    if (file.extension() == ".clients" && clients.load(file) && clients.describe_one()) return true;
  }
  return false;
}

bool is_retired(const AdminConfig& admin, const std::string& node) {
  const auto is_blank = [](const std::vector<std::string>& addresses, uint32_t id) {
    return id < addresses.size() && addresses[id].empty();
  };
  if (const auto host = host_named(node)) return is_blank(admin.hosts, *host);
  const auto id = node_named(node);
  return id && is_blank(admin.pool_nodes, std::to_underlying(*id));
}

}  // namespace

struct LocalCluster::Parts {
  fs::path directory;
  Hooks hooks;
  Fd lock;
  PortAllocator ports{};
  std::string cluster{};
  std::vector<LocalNode> nodes{};

  Result<> lay_out(const ClusterPlan& plan);
  Result<> reserve_ports(const LocalNode& node);
  Result<> start_nodes();
  Result<> wait_until_ready();
  Result<> publish() const;
  LocalNode& node(const std::string& name);
};

Result<> LocalCluster::Parts::lay_out(const ClusterPlan& plan) {
  const ClusterFolder folder(directory);
  if (!folder.holds_cluster()) {
    if (Result<> created = create_local_configs(directory, plan, ports); !created) return created;
  }
  const Result<AdminConfig> admin = folder.read_admin();
  if (!admin) return fail(admin);
  // Its daemons may run from this folder, and would be killed as leftovers.
  if (!is_local_cluster(admin->cluster)) {
    return fail(Code::invalid, directory.string() +
                                   " was made by `init` or `setup`, for another machine or for "
                                   "systemd; give `up` a folder of its own");
  }
  // Each node's own runtime folder still decides who may enter it.
  if (std::error_code ignored; !plan.guest_group.empty())
    fs::permissions(directory / "run", fs::perms::others_exec, fs::perm_options::add, ignored);
  cluster = admin->cluster;
  auto found = read_local_nodes(directory);
  if (!found) return fail(found);
  nodes = std::move(*found);
  std::erase_if(nodes, [&](const LocalNode& node) { return is_retired(*admin, node.name); });
  for (LocalNode& node : nodes) {
    if (plan.may_lose_pinned_stores && host_named(node.name))
      node.argv.insert(std::ranges::find(node.argv, "--config"), kPinWaiverFlag);
  }
  return make_private_folder(directory / "logs");
}

Result<> LocalCluster::Parts::reserve_ports(const LocalNode& node) {
  for (const std::string& address : node.addresses) {
    if (Result<> reclaimed = ports.reclaim(address); !reclaimed) return reclaimed;
  }
  if (!node.metrics.empty()) std::ignore = ports.reclaim(node.metrics);
  return {};
}

Result<> LocalCluster::Parts::start_nodes() {
  kill_processes(nodes);  // Any that an earlier run left behind.
  for (const LocalNode& node : nodes) {
    if (Result<> reserved = reserve_ports(node); !reserved) return reserved;
  }
  // Backwards, so that each node's dependencies get a head start.
  for (auto node = nodes.rbegin(); node != nodes.rend(); ++node) {
    if (Result<> started = start_process(*node, hooks.before_exec); !started) return started;
  }
  return {};
}

Result<> LocalCluster::Parts::wait_until_ready() {
  const auto admin = Admin::open(directory);
  if (!admin) return fail(admin);
  for (;; std::this_thread::sleep_for(50ms + nodes.size() * 2ms)) {
    for (LocalNode& node : nodes) {
      if (!reap_process(node)) continue;
      return fail(Code::io, fmt::format("{} could not start: {} (from {})", node.name,
                                        last_log_line(node), node.log.string()));
    }
    const std::vector<std::string> awaited = not_ready((*admin)->view());
    if (awaited.empty()) return {};
    const std::string progress =
        fmt::format("{} of {} nodes ready; waiting for {}", std::ssize(nodes) - std::ssize(awaited),
                    nodes.size(), awaited.front());
    if (hooks.on_progress && !hooks.on_progress(progress)) {
      return fail(Code::cancelled, "stopped before the cluster was ready: " + progress);
    }
  }
}

Result<> LocalCluster::Parts::publish() const {
  nlohmann::ordered_json list;
  for (const LocalNode& node : nodes) {
    list.push_back({{"name", node.name},
                    {"pid", node.pid},
                    {"argv", node.argv},
                    {"data", node.data},
                    {"addresses", node.addresses},
                    {"metrics", node.metrics},
                    {"log", node.log}});
  }
  return write_file(directory / "cluster.json",
                    nlohmann::ordered_json{{"nodes", list}}.dump(2) + "\n");
}

LocalNode& LocalCluster::Parts::node(const std::string& name) {
  const auto found = std::ranges::find(nodes, name, &LocalNode::name);
  ensure(found != nodes.end(), "the node is one of the cluster's");
  return *found;
}

Result<std::unique_ptr<LocalCluster>> LocalCluster::start(const fs::path& directory,
                                                          const ClusterPlan& plan, Hooks hooks) {
  raise_file_limit();
  const fs::path home = (fs::absolute(directory) / "").lexically_normal().parent_path();
  Result<Fd> lock = take_lock(lock_file(home));
  if (!lock) return fail(lock);
  std::error_code ignored;
  fs::remove(home / "cluster.json", ignored);

  std::unique_ptr<LocalCluster> cluster(
      new LocalCluster(std::make_unique<Parts>(home, std::move(hooks), std::move(*lock))));
  Parts& parts = *cluster->parts_;
  Result<> done = parts.lay_out(plan);
  if (done) done = parts.start_nodes();
  if (done) done = parts.wait_until_ready();
  if (done) done = parts.publish();
  if (!done) return fail(done);
  return cluster;
}

LocalCluster::LocalCluster(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

LocalCluster::~LocalCluster() {
  kill_processes(parts_->nodes);
  std::error_code ignored;
  fs::remove(parts_->directory / "cluster.json", ignored);
  const fs::path sockets = short_socket_folder(parts_->cluster);
  if (!parts_->cluster.empty() && !is_in_use(sockets)) fs::remove_all(sockets, ignored);
}

const std::vector<LocalNode>& LocalCluster::nodes() const { return parts_->nodes; }

const LocalNode* LocalCluster::find(const std::string& name) const {
  const auto found = std::ranges::find(parts_->nodes, name, &LocalNode::name);
  return found == parts_->nodes.end() ? nullptr : &*found;
}

void LocalCluster::kill(const std::string& name) { kill_processes({&parts_->node(name), 1}); }

Result<> LocalCluster::restart(const std::string& name) {
  LocalNode& node = parts_->node(name);
  reap_process(node);
  return node.pid == 0 ? start_process(node, parts_->hooks.before_exec) : Result<>();
}

std::vector<std::string> LocalCluster::reap() {
  std::vector<std::string> exited;
  for (LocalNode& node : parts_->nodes) {
    if (reap_process(node)) exited.push_back(node.name);
  }
  return exited;
}

void LocalCluster::reserve_added_ports() {
  const Result<std::vector<LocalNode>> nodes = read_local_nodes(parts_->directory);
  if (!nodes) return;
  for (const LocalNode& node : *nodes) std::ignore = parts_->reserve_ports(node);
}

void LocalCluster::await_reservation(const fs::path& directory, const std::string& address) {
  const Time deadline = std::chrono::steady_clock::now() + kReservationTimeout;
  while (lock_holder(lock_file(directory)) != 0 && !is_reserved(address) &&
         std::chrono::steady_clock::now() < deadline)
    std::this_thread::sleep_for(20ms);
}

}  // namespace tierswap
