#include "pool/daemon/pool_node_daemon.h"

#include <fmt/core.h>

#include "daemon/files.h"
#include "daemon/hardware.h"
#include "daemon/key_updater.h"
#include "daemon/mount_note.h"
#include "daemon/process.h"
#include "daemon/real_machine.h"
#include "io/linux/certificate.h"
#include "io/linux/cores.h"
#include "pool/daemon/tuning.h"
#include "pool/manager/pool_node.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

// packaging/alerts.yml relies on the metrics' names.
HealthReport health_report(const pb::PoolNodeStatus& node, MetricSet metrics) {
  metrics.number("pool_capacity_bytes", "Bytes that the node can grant.", {},
                 node.capacity_bytes());
  metrics.number("pool_granted_bytes", "Bytes that it has granted to hosts.", {},
                 node.granted_bytes());
  metrics.number("pool_used_bytes", "Bytes that it stores.", {}, node.used_bytes());
  metrics.number("pool_single_copy_bytes", "Bytes with no known second replica.", {},
                 node.single_copy_bytes());
  metrics.number("pool_repaired_bytes_total", "Bytes copied to restore the second replica.", {},
                 node.repaired_bytes());
  metrics.number("corruptions_total", "Checksum failures in stored data.", {},
                 node.corrupt_segments());
  metrics.number("nvm_written_bytes_total", "Bytes written to this node's NVM.", {},
                 node.nvm_written_bytes());
  return metrics.report(node.caught_up() ? "" : "waiting for " + node.waiting_for());
}

Task<HealthReport> report_health(const LinuxLoop& loop, const PoolNode& node,
                                 const KeyUpdater& keys) {
  MetricSet metrics = keys.metrics();
  metrics.loop_turn("pool", loop.longest_turn());
  metrics.io_thread_turn();
  co_return health_report(node.status(), std::move(metrics));
}

// By default, one thread for each two cores serves reads.
size_t io_threads(const PoolNodeConfig& config) {
  if (config.threads > 0) return config.threads - 1;
  return std::min(size_t{allowed_cores()} + 1, tuning::kMaxDefaultIoThreads);
}

// Two copies of the cluster folder can give one number to two nodes. A node keeps its key until
// that is revoked, so another key that is still good is another node's.
Result<> check_number(const PoolNodeConfig& config, const std::string& listed,
                      const std::string& revocations) {
  const std::string name = node_name(PoolNodeId{config.id});
  const Result<Certificate> own = Certificate::read(config.tls.certificate);
  if (!own) return fail(own);
  const Result<Certificate> authority = Certificate::read(config.tls.ca);
  if (!authority) return fail(authority);
  Result<Revocations> revoked = read_revocations(config.tls.ca);
  if (!revoked) return fail(revoked);
  revoked->merge(authority->parse_revocations(revocations).value_or(Revocations()));
  const Result<Certificate> other = Certificate::parse(listed);
  if (!other || !other->is_signed_by(*authority) || other->name() != name ||
      other->has_key_of(*own) || revoked->contains(other->serial())) {
    return {};
  }
  return fail(Code::conflict,
              fmt::format("{} has run with another key, which is not revoked. If this is a new "
                          "node, run `tierswap pool add` for it in the newest copy of the cluster "
                          "folder. Otherwise copy all of its files from that folder, with ca.crl",
                          name));
}

}  // namespace

Result<> run_pool_node(const PoolNodeConfig& config, bool takes_over) {
  const PoolNodeId id{config.id};
  if (Result<> own = check_identity(config.tls, node_name(id)); !own) return own;
  const Result<Fd> lock = take_lock(node_lock(config.runtime));
  if (!lock) return fail(lock);
  if (Result<> mounted = check_mount(config); !mounted) return mounted;
  raise_file_limit();
  raise_priority(tuning::kPoolNodeNice);

  LinuxLoop loop;
  const Result<RealMachine> real =
      RealMachine::open(loop, config, node_name(id), io_threads(config));
  if (!real) return fail(real);

  const Result<BootId> boot = this_boot(config);
  if (!boot) return fail(boot);
  const PoolMachine runs_on{this_machine(config), takes_over, *boot, read_hardware_id(),
                            looks_like_its_clones()};

  KeyUpdater keys(loop, real->machine().etcd, config.tls, node_name(id), config.etcd_tls);
  PoolNode node(real->machine(), {.cluster = config.cluster,
                                  .id = id,
                                  .listen = config.listen,
                                  .advertise = config.address(),
                                  .acts_as_bytes = config.nvm_acts_as,
                                  .certificate = read_file(config.tls.certificate),
                                  .check_number = std::bind_front(check_number, config),
                                  .answer_about_keys = std::bind_front(&KeyUpdater::answer, &keys),
                                  .runs_on = runs_on});
  const auto metrics_server =
      MetricsServer::open(loop, config.metrics, [&] { return report_health(loop, node, keys); });
  if (!metrics_server) return fail(metrics_server);
  Scope background;
  background.spawn(feed_watchdog(loop));
  if (Result<> started = loop.run(node.start()); !started) return started;
  note_mount(config);
  announce_ready(node_name(id));
  loop.run();
  return {};
}

}  // namespace tierswap
