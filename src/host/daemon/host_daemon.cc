#include "host/daemon/host_daemon.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "daemon/boot_list.h"
#include "daemon/files.h"
#include "daemon/hardware.h"
#include "daemon/key_updater.h"
#include "daemon/mount_note.h"
#include "daemon/port.h"
#include "daemon/predecessor.h"
#include "daemon/process.h"
#include "daemon/real_machine.h"
#include "daemon/tuning.h"
#include "host/config/standalone.h"
#include "host/daemon/host_api.h"
#include "host/daemon/host_control.h"
#include "host/daemon/host_metrics.h"
#include "host/daemon/launch_server.h"
#include "host/daemon/load_poll.h"
#include "host/daemon/tuning.h"
#include "host/daemon/vm_sockets.h"
#include "host/pager/housekeeping_cores.h"
#include "host/pager/reaped_ram.h"
#include "host/pager/untouched_ram.h"
#include "launch/client.h"
#include "registry/registry.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

Result<Bytes> read_secret(const std::filesystem::path& file) {
  Bytes secret(kSecretBytes + 1, 0);
  std::ifstream in(file, std::ios::binary);
  secret.resize(in.read(secret.data(), std::ssize(secret)).gcount());
  if (secret.size() == kSecretBytes) return secret;
  return fail(Code::invalid, fmt::format("{} must be this host's secret, {} bytes; restore it",
                                         file.string(), kSecretBytes));
}

ShardOptions shard_options(const HostConfig& config, const Bytes& secret,
                           const HostMachine& machine) {
  return {.cluster = config.cluster,
          .owner = OwnerId{config.id},
          .host_machine = machine,
          .hardware = read_hardware_id(),
          .looks_like_its_clones = looks_like_its_clones(),
          .is_standalone = is_standalone(config),
          .secret = secret,
          .has_pool = config.has_pool,
          .dram_bytes = config.dram,
          .sharing = parse_sharing(config.sharing).value_or(Sharing::none),
          .machine_reader = std::bind_front(read_room_of_machine, config.socket_folder()),
          .memory_cap_bytes = saved_memory_cap(config),
          .stall_target = config.stall_target,
          .index_memory = config.index_memory,
          .write_budget_bytes = config.write_budget,
          .policy = config.policy,
          .overbook = config.overbook};
}

Task<HealthReport> report_health(const LinuxLoop& loop, const ShardThread& shard,
                                 HostControl& control, const KeyUpdater& keys, bool each_vm) {
  MetricSet metrics = keys.metrics();
  metrics.loop_turn("control", loop.longest_turn());
  metrics.loop_turn("shard", shard.longest_turn());
  metrics.io_thread_turn();
  co_return co_await health_report(control, each_vm, std::move(metrics));
}

Task<pb::Reply> answer(const HostConfig& config, ShardThread& shard, KeyUpdater& keys,
                       HostControl& control, std::string caller, pb::Request request) {
  if (std::optional<pb::Reply> reply = keys.answer(caller, request)) co_return std::move(*reply);
  if (request.has_handover() && caller.starts_with("host/"))
    co_return co_await hand_over(config, control, shard, std::move(caller), request.handover());
  co_return co_await control.handle(std::move(caller), std::move(request));
}

Task<> announce_when_serving(const ShardThread& shard, const HostConfig& config,
                             std::filesystem::path config_file) {
  co_await shard.serving();
  ::unlink(launch::never_served_in(config.socket_folder()).c_str());
  note_mount(config);
  note_socket_folder(config, config_file);
  announce_ready(host_name(config.id));
}

struct Ports {
  Port api;
  Port metrics;
};

// Tries what a reload can get only once the running daemon has ended.
Result<> check_successor(LinuxLoop& loop, const Predecessor& predecessor, const HostConfig& config,
                         const HypervisorGroup& guests, Ports& ports) {
  if (!predecessor.may_hold_device(config.nvm_device))
    return fail(Code::invalid, "a change of `nvm_device` needs a restart");
  for (Port* port : {&ports.api, &ports.metrics}) {
    const Result<> usable = loop.run(port->check());
    const bool will_be_free =
        failed_with(usable, Code::conflict) && predecessor.may_hold_port(port->address());
    if (!usable && !will_be_free) return usable;
  }
  const std::filesystem::path trial = config.socket_folder() / ".trial";
  const auto socket = UnixListener::open(loop, trial);
  return socket ? guests.share(trial, HypervisorGroup::kReadWrite) : fail(socket);
}

// Returns the node's lock. The running daemon is killed only after every check has passed.
Result<Fd> replace_running_daemon(LinuxLoop& loop, const HostConfig& config,
                                  const HypervisorGroup& guests, Ports& ports, ShardThread& shard,
                                  const ShardOptions& options) {
  const Result<Predecessor> predecessor = Predecessor::find(config.runtime);
  if (!predecessor) return fail(predecessor);
  Result<> ready = check_successor(loop, *predecessor, config, guests, ports);
  if (ready) ready = shard.follow_running_daemon(options);
  if (!ready) return fail(ready.error().code, "the running daemon stays: " + ready.error().message);
  spdlog::info("replacing the running daemon");
  Result<Fd> lock = predecessor->replace();
  if (!lock) return lock;
  if (const Result<> taken = shard.take_over_disk(); !taken) return fail(taken);
  return lock;
}

enum class StartKind : uint8_t { first_since_boot, restart, reload };

// Guests wait for a restart or a reload, which therefore go on without a port. But at a restart, a
// port that is taken may be that of another daemon of this host.
Result<> open_port(LinuxLoop& loop, Port& port, StartKind start, Port::Listen listen) {
  if (start == StartKind::first_since_boot) return loop.run(port.open(std::move(listen)));
  const Result<> opened = loop.run(port.open(listen, loop.now() + tuning::kOwnNameTimeout));
  if (opened || (start == StartKind::restart && failed_with(opened, Code::conflict))) return opened;
  spdlog::warn("{}; serving guests without that port, and trying it again", opened.error().message);
  port.open_in_background(std::move(listen));
  return {};
}

}  // namespace

Result<> run_host(const HostConfig& config, const std::filesystem::path& config_file,
                  bool take_over, bool replaces) {
  if (Result<> own = check_identity(config.tls, host_name(config.id)); !own) return own;
  Result<Fd> lock = replaces ? Fd() : take_lock(node_lock(config.runtime));
  if (!lock) return fail(lock);
  if (Result<> mounted = check_mount(config); !mounted) return mounted;
  if (Result<> unused = check_socket_folder(config, config_file); !unused) return unused;
  if (Result<> made = make_private_folder(config.socket_folder()); !made) return made;
  if (!replaces && !has_run_since_boot(config))
    std::ofstream(launch::never_served_in(config.socket_folder())).flush();
  const Result<HypervisorGroup> guests = HypervisorGroup::named(config.guest_group);
  if (!guests) return fail(guests);
  const Result<Bytes> secret = read_secret(config.secret);
  if (!secret) return fail(secret);
  const Result<BootId> boot = this_boot(config);
  if (!boot) return fail(boot);
  const HostMachine machine{this_machine(config), take_over, *boot, note_boot(config_file, *boot)};
  raise_file_limit();
  raise_priority(tuning::kHostNice);
  if (config.shield) shield_from_memory_pressure();

  LinuxLoop loop;
  const auto etcd = EtcdGateway::make(loop, config.node_etcd_options(host_name(config.id)));
  if (!etcd) return fail(etcd);
  ShardThread shard(loop, config, *guests);
  if (Result<> reaping = ReapedRam::start_reaper(); !reaping) return reaping;
  Ports ports{{loop, config.listen}, {loop, config.metrics}};
  StartKind start = has_run_since_boot(config) ? StartKind::restart : StartKind::first_since_boot;
  if (replaces) {
    start = StartKind::reload;
    lock = replace_running_daemon(loop, config, *guests, ports, shard,
                                  shard_options(config, *secret, machine));
    if (!lock) return fail(lock);
  }
  note_holdings(config);
  KeyUpdater keys(loop, **etcd, config.tls, host_name(config.id), config.etcd_tls);
  Registration registration(loop, **etcd, config, machine.id);
  HostControl control(loop, config, registration, shard);
  HostApi api(loop, config.id, control);
  HttpsServer api_server(loop, std::bind_front(&HostApi::handle, &api));
  const auto network = make_tls_network(
      loop, config.tls, {.accept_http = std::bind_front(&HttpsServer::accept, &api_server)});
  if (!network) return fail(network);
  api.poll_loads_with([&] { return poll_loads(loop, **network, **etcd); });
  Server server(loop, **network,
                std::bind_front(answer, std::cref(config), std::ref(shard), std::ref(keys),
                                std::ref(control)));
  Result<> opened = open_port(loop, ports.api, start, std::bind_front(&Server::listen, &server));
  if (!opened) return opened;
  std::unique_ptr<MetricsServer> metrics_server;
  const auto report = [&] { return report_health(loop, shard, control, keys, config.vm_metrics); };
  opened = open_port(loop, ports.metrics, start, [&](const std::string& address) -> Result<> {
    auto made = MetricsServer::open(loop, address, report);
    if (!made) return fail(made);
    metrics_server = std::move(*made);
    return {};
  });
  if (!opened) return opened;
  auto launch_socket = listen_for_launches(loop, config.socket_folder(), *guests);
  if (!launch_socket) return fail(launch_socket);
  const LaunchServer launch_server(loop, **network, **etcd, config, control, *guests,
                                   std::move(*launch_socket));

  shard.start(shard_options(config, *secret, machine));
  HousekeepingCores housekeeping;
  Scope background;
  background.spawn(housekeeping.update_loop(loop));
  background.spawn(announce_when_serving(shard, config, config_file));
  background.spawn(feed_watchdog(loop, [&shard] { return shard.next_turn(); }));
  loop.run();
  return {};
}

}  // namespace tierswap
