#include "daemon/daemons.h"
#include "daemon/process.h"
#include "daemon/real_machine.h"
#include "manager/pool_node.h"
#include "registry/registry.h"

namespace tierswap {

Result<> run_pool_node(const PoolNodeConfig& config) {
  const Result<Fd> lock = take_lock(node_lock(config.runtime));
  if (!lock) return fail(lock);
  raise_file_limit();

  LinuxLoop loop;
  const Result<RealMachine> real = RealMachine::open(loop, config);
  if (!real) return fail(real);
  const PoolNodeId id{config.id};
  PoolNode node(real->machine(), {.cluster = config.cluster,
                                  .id = id,
                                  .listen = config.listen,
                                  .advertise = config.address()});
  Scope background;
  background.spawn(feed_watchdog(loop));
  if (Result<> started = loop.run(node.start()); !started) return started;
  announce_ready(node_name(id));
  loop.run();
  return {};
}

}  // namespace tierswap
