#include "fleet/local_fleet.h"

#include <fmt/format.h>

#include "base/size.h"
#include "bench/pool_cores.h"
#include "cli/cluster/local_layout.h"
#include "cli/cluster/node_process.h"
#include "fleet/fleet_run.h"
#include "registry/names.h"
#include "replay/run_clock.h"

namespace tierswap {
namespace {

Result<> check_room(const FleetOptions& options, const std::filesystem::path& path) {
  const uint64_t needed = options.pool_nodes * pool_plan(options).pool_node_nvm;
  std::error_code ignored;
  const uint64_t free = std::filesystem::space(path, ignored).available;
  if (needed <= free) return {};
  return fail(Code::no_space,
              fmt::format("the pool of {} hosts needs {} of disk, and {} has {}; give fewer "
                          "--hosts, or another --dir",
                          options.hosts, format_size(needed), path.parent_path().string(),
                          format_size(free)));
}

Result<std::unique_ptr<LocalCluster>> start_pool(const FleetOptions& options,
                                                 const ClusterFolder& folder, Console& console) {
  const auto cores = PoolCores::set_aside(options.pool_cores);
  if (!cores) return fail(cores);
  return LocalCluster::start(folder.path(), pool_plan(options),
                             {std::bind_front(&Console::progress, &console),
                              [cores = *cores](const LocalNode& node) { cores.enter(node.name); }});
}

// They get keys and configs like any host, but no daemon.
Result<> add_hosts(uint32_t count, FleetShare& share) {
  const Result<Fd> locked = share.cluster.lock();
  if (!locked) return fail(locked);
  Result<ClusterDraft> draft = ClusterDraft::open(share.cluster);
  if (!draft) return fail(draft);
  PortAllocator ports;
  for (uint32_t id = 0; id < count; ++id) {
    HostConfig host = host_config({});
    host.id = id;
    place_locally(host, kHostRole, "127.0.0.1", ports);
    draft->add(std::move(host));
    share.hosts.push_back(id);
  }
  return draft->write();
}

}  // namespace

Result<FleetReport> run_local_fleet(const FleetOptions& options) {
  if (const Result<> valid = check(options); !valid) return fail(valid);
  Console console;
  const auto folder = make_fleet_folder(options, console);
  if (!folder) return fail(folder);
  if (const Result<> room = check_room(options, (*folder)->path()); !room) return fail(room);
  FleetShare share{"this machine", ClusterFolder((*folder)->path() / "cluster")};
  const auto started = start_pool(options, share.cluster, console);
  if (!started) return fail(started);
  if (const Result<> added = add_hosts(options.hosts_and_senders(), share); !added)
    return fail(added);

  LocalCluster& cluster = **started;
  for (const LocalNode& node : cluster.nodes()) {
    (node_named(node.name) ? share.pool_nodes : share.etcd_members).push_back(node.pid);
    if (node_named(node.name)) share.pool_node_names.insert(node.name);
  }
  Time kill_at = kNever;
  share.await_start = [&] {
    if (options.kill_at_second) kill_at = real_now() + *options.kill_at_second * 1s;
    return Result<>();
  };
  share.tick = [&]() -> Result<> {
    if (real_now() >= kill_at) {
      cluster.kill(node_name(PoolNodeId{options.pool_nodes - 1}));
      kill_at = kNever;
    }
    const auto dead = cluster.reap();
    if (dead.empty()) return {};
    return fail(Code::io,
                fmt::format("{} has stopped: {}", dead[0], last_log_line(*cluster.find(dead[0]))));
  };
  return run_fleet_share(options, share, **folder, console);
}

}  // namespace tierswap
