#include "sim/scale/fleet.h"

#include "pool/repair/copier.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

constexpr auto kClusterName = "rehearsed";
constexpr uint64_t kRealPoolNodeBytes = 6144 * kGiB;
constexpr Duration kProgressTimeout = 1000s;
constexpr Duration kLookEvery = 50ms;

}  // namespace

Fleet::Fleet(const Shape& shape) : world(shape.seed), pool_node_bytes_(shape.pool_node_bytes()) {
  world.fabric.latency = 15us;
  while (pool.size() < shape.pool_nodes) add_pool_node();
  await("start its pool", [&] { return std::ranges::all_of(pool, &Node::serving); });
  while (hosts.size() < shape.hosts) {
    const ShardOptions options{
        .cluster = kClusterName,
        .owner = OwnerId(hosts.size()),
        .secret = fmt::format("{:32}", hosts.size()),
        .dram_bytes = Shape::kHostDramBytes,
        .overbook = Shape::kOverbook,
        .promotion_bytes_per_second = ShardOptions().promotion_bytes_per_second / kShrink};
    equip(hosts.emplace_back(world, options, Shape::kHostNvmBytes), kHostHardware);
    hosts.back().start();
  }
  await("start its hosts", [&] { return std::ranges::all_of(hosts, &Node::serving); });
}

void Fleet::add_pool_node() {
  const auto id = PoolNodeId(pool.size());
  const std::string address = node_name(id) + ":1";
  const PoolNodeOptions options{
      .cluster = kClusterName,
      .id = id,
      .listen = address,
      .advertise = address,
      .min_copy_bytes_per_second = copy_bytes_per_second(kRealPoolNodeBytes) / kShrink};
  equip(pool.emplace_back(world, options, pool_node_bytes_), kPoolHardware);
  pool.back().start();
}

void Fleet::limit_bandwidth(bool limited) {
  limited_ = limited;
  for (Node& host : hosts) equip(host, kHostHardware);
  for (Node& server : pool) equip(server, kPoolHardware);
}

void Fleet::equip(Node& node, const Hardware& hardware) const {
  const auto shrunk = [&](uint64_t rate) { return limited_ ? rate / kShrink : 0; };
  Computer& computer = node.computer();
  computer.process.callback_cost = 1us;
  computer.disk.read_latency = 10us;
  computer.disk.write_latency = 60us;
  computer.disk.reading.bytes_per_second = shrunk(hardware.nvm_reads);
  computer.disk.writing.bytes_per_second = shrunk(hardware.nvm_writes);
  computer.port.sending.bytes_per_second = shrunk(hardware.link);
  computer.port.receiving.bytes_per_second = shrunk(hardware.link);
}

void Fleet::await(const char* goal, const std::function<bool()>& reached) {
  for (const Time start = world.now(); !reached(); world.run_for(kLookEvery)) {
    if (world.now() > start + kProgressTimeout)
      violation("no progress: the cluster cannot {}", goal);
    for (const pb::PoolNodeStatus& status : pool_statuses()) {
      if (status.granted_bytes() > status.capacity_bytes()) violation("over capacity");
    }
  }
}

void Fleet::await_tasks(const char* goal, const Scope& tasks) {
  await(goal, [&] { return tasks.size() == 0; });
}

std::vector<pb::PoolNodeStatus> Fleet::pool_statuses() const {
  std::vector<pb::PoolNodeStatus> statuses;
  for (const PoolServer& server : pool) {
    if (server.serving()) statuses.push_back(server.status());
  }
  std::erase_if(statuses, [](const auto& it) { return it.state() == pb::PoolMember::LEFT; });
  return statuses;
}

}  // namespace tierswap::sim
