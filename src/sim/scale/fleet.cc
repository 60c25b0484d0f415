#include "sim/scale/fleet.h"

#include "manager/copier.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

constexpr auto kClusterName = "rehearsed";
constexpr uint64_t kRealPoolNodeBytes = 6144 * kGiB;
constexpr Duration kPatience = 1000s;
constexpr Duration kLookEvery = 50ms;

}  // namespace

Fleet::Fleet(const Shape& shape) : world(shape.seed), pool_node_bytes_(shape.pool_node_bytes()) {
  world.fabric.latency = 15us;
  while (pool.size() < shape.pool_nodes) add_pool_node();
  await("start its pool", [&] { return std::ranges::all_of(pool, &Node::serving); });
  std::vector<std::string> addresses;
  for (const PoolServer& server : pool) addresses.push_back(server.options().advertise);
  const bool apart = shape.design.forwarding == Design::Forwarding::apart;
  const bool central = shape.design.forwarding == Design::Forwarding::central;
  for (uint32_t node = 0; (apart || central) && node < pool.size(); ++node) {
    if (apart || node == 0) relay_computers_.emplace_back(world, fmt::format("relay/{}", node));
    relays_.emplace_back(relay_computers_.back().machine(), node, addresses);
  }
  world.run_for(1s);
  while (hosts.size() < shape.hosts) {
    const ShardOptions options{
        .cluster = kClusterName,
        .owner = owner_id(hosts.size(), 0),
        .secret = fmt::format("{:32}", hosts.size()),
        .dram_bytes = Shape::kHostDramBytes,
        .overbook = Shape::kOverbook,
        .promotion_bytes_per_second = ShardOptions().promotion_bytes_per_second / kShrink,
        .design = shape.design};
    equip(hosts.emplace_back(world, options, Shape::kHostNvmBytes).computer(), kHostHardware);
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
      .trusts_rivals = true,
      .least_copy_bytes_per_second = copy_bytes_per_second(kRealPoolNodeBytes) / kShrink};
  equip(pool.emplace_back(world, options, pool_node_bytes_).computer(), kPoolHardware);
  pool.back().start();
}

void Fleet::limit_bandwidth(bool limited) {
  limited_ = limited;
  for (Node& host : hosts) equip(host.computer(), kHostHardware);
  for (Node& server : pool) equip(server.computer(), kPoolHardware);
  for (Computer& computer : relay_computers_) equip(computer, kPoolHardware);
}

void Fleet::equip(Computer& computer, const Hardware& hardware) const {
  const auto shrunk = [&](uint64_t rate) { return limited_ ? rate / kShrink : 0; };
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
    if (world.now() > start + kPatience) violation("no progress: the cluster cannot {}", goal);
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
