#include "sim/faults/faults.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

Task<> cut_between(Cluster& cluster, std::vector<Node*> near, std::vector<Node*> far,
                   Future<> (*lasts)(Cluster&) = random_pause) {
  const bool both_ways = cluster.world.random().chance(0.6);
  std::vector<std::pair<Port*, Port*>> cuts;
  for (Node* from : near) {
    for (Node* to : far) {
      spdlog::debug("fault: {} {} {} is cut", from->name(), both_ways ? "<->" : "->", to->name());
      cuts.emplace_back(&from->computer().port, &to->computer().port);
      if (both_ways) cuts.emplace_back(&to->computer().port, &from->computer().port);
    }
  }
  for (const auto& [from, to] : cuts) cluster.world.fabric.cut(*from, *to);
  co_await lasts(cluster);
  for (const auto& [from, to] : cuts) {
    spdlog::debug("{} -> {} is mended", from->name(), to->name());
    cluster.world.fabric.mend(*from, *to);
  }
}

}  // namespace

Task<> cut_link(Cluster& cluster) {
  Node& from = any_node(cluster);
  Node& to = any_node(cluster);
  co_await wait_until_mid_operation(cluster, from);
  co_await cut_between(cluster, {&from}, {&to});
}

Task<> split_cluster(Cluster& cluster) {
  Random& random = cluster.world.random();
  Node& loner = any_node(cluster);
  co_await wait_until_mid_operation(cluster, loner);
  const double company = random.one_of({0.0, 0.4});
  std::array<std::vector<Node*>, 2> sides;
  for (Node* node : cluster.nodes())
    sides[node == &loner || random.chance(company)].push_back(node);
  if (random.chance(0.5)) std::swap(sides[0], sides[1]);
  co_await cut_between(cluster, sides[0], sides[1]);
}

// The cut outlasts the write timeout. That is slow to simulate, so it is seldom done.
Task<> cut_host_off_for_long(Cluster& cluster) {
  if (!cluster.world.random().chance(0.15)) co_return;
  Node& host = cluster.world.random().pick(cluster.hosts);
  co_await wait_until_mid_operation(cluster, host);
  const auto pool = cluster.pool();
  co_await cut_between(cluster, {&host}, {pool.begin(), pool.end()},
                       [](Cluster& cut) { return cut.world.loop.sleep(13s); });
}

// This is also what corrupt bytes on the wire come to, since TLS drops the connection.
Task<> reset_connections(Cluster& cluster) {
  Node& node = any_node(cluster);
  for (uint64_t i = cluster.world.random().between(1, 5); i > 0; --i) {
    co_await wait_until_mid_operation(cluster, node);
    spdlog::debug("fault: the connections of {} are reset", node.name());
    node.computer().port.reset_connections();
  }
}

Task<> disrupt_etcd(Cluster& cluster) {
  Etcd& etcd = cluster.world.etcd;
  Node& node = any_node(cluster);
  bool& out_of_reach =
      cluster.world.random().chance(0.5) ? etcd.down : node.computer().etcd.cut_off;
  if (cluster.world.random().chance(0.5)) {
    spdlog::debug("fault: etcd leaves calls unanswered");
    etcd.flakiness = 0.5;
  } else {
    spdlog::debug("fault: etcd is out of reach for {}",
                  &out_of_reach == &etcd.down ? "all" : node.name());
    out_of_reach = true;
  }
  co_await random_pause(cluster);
  if (&out_of_reach == &etcd.down && etcd.down && cluster.world.random().chance(0.3)) {
    spdlog::debug("etcd is back after a cold start");
    etcd.begin_era(EraCause::cold_start);
  }
  etcd.flakiness = 0;
  out_of_reach = false;
}

}  // namespace tierswap::sim
