#include "daemon/daemons.h"
#include "daemon/files.h"
#include "daemon/metrics.h"
#include "daemon/mount_note.h"
#include "daemon/process.h"
#include "daemon/real_machine.h"
#include "pool/manager/pool_node.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

Task<Checkup> examine(const PoolNode& node) { co_return checkup_of(node.status()); }

}  // namespace

Result<> run_pool_node(const PoolNodeConfig& config) {
  const PoolNodeId id{config.id};
  if (Result<> own = check_identity(config.tls, node_name(id)); !own) return own;
  const Result<Fd> lock = take_lock(node_lock(config.runtime));
  if (!lock) return fail(lock);
  if (Result<> mounted = check_mount(config); !mounted) return mounted;
  raise_file_limit();
  raise_priority(kPoolNodeNice);

  LinuxLoop loop;
  const Result<RealMachine> real = RealMachine::open(loop, config);
  if (!real) return fail(real);

  PoolNode node(real->machine(), {.cluster = config.cluster,
                                  .id = id,
                                  .listen = config.listen,
                                  .advertise = config.address()});
  const auto monitor = Monitor::open(loop, config.metrics, [&node] { return examine(node); });
  if (!monitor) return fail(monitor);
  Scope background;
  background.spawn(feed_watchdog(loop));
  if (Result<> started = loop.run(node.start()); !started) return started;
  announce_ready(node_name(id));
  loop.run();
  return {};
}

}  // namespace tierswap
