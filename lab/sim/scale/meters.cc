#include "sim/scale/meters.h"

#include "format/histogram.h"

// From jemalloc, which a sanitized program does without.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, size_t* old_size,
                                     void* new_value, size_t new_size);

namespace tierswap::sim {
namespace {

Histogram grants_of(const Fleet& fleet) {
  Histogram grants;
  for (const CrowdedHost& host : fleet.hosts) grants += decode(host.status().grant());
  return grants;
}

std::array<Bandwidth*, 3> bandwidths_of(Node& node) {
  Computer& computer = node.computer();
  return {&computer.port.receiving, &computer.port.sending, &computer.disk.writing};
}

uint64_t heap_bytes() {
  const auto count = [](const char* name) {
    uint64_t bytes = 0;
    size_t size = sizeof bytes;
    if (mallctl != nullptr) mallctl(name, &bytes, &size, nullptr, 0);
    return bytes;
  };
  return count("thread.allocated") - count("thread.deallocated");
}

void report_footprint(const std::string& role, Node& node, Figures& figures) {
  figures.add(role + "_connections", static_cast<double>(node.computer().port.connections()));
  const uint64_t before = heap_bytes();
  node.kill();
  const uint64_t freed = before - heap_bytes();
  if (freed > 0) figures.add(role + "_memory_kib", static_cast<double>(freed) / kKiB);
}

}  // namespace

TrafficMeter::TrafficMeter(Fleet& fleet)
    : fleet_(fleet),
      start_(fleet.world.now()),
      etcd_calls_(fleet.world.etcd.calls),
      etcd_swaps_(fleet.world.etcd.swaps),
      grants_(grants_of(fleet)) {
  for (Node& server : fleet.pool) {
    for (Bandwidth* bandwidth : bandwidths_of(server)) bandwidth->passed_bytes = 0;
  }
}

void TrafficMeter::report(Figures& figures) {
  const double elapsed = seconds(fleet_.world.now() - start_);
  const auto rate = [&](uint64_t count) { return static_cast<double>(count) / elapsed; };
  figures.add("grant", grants_of(fleet_).since(grants_));
  figures.add("etcd_calls_per_second", rate(fleet_.world.etcd.calls - etcd_calls_));
  figures.add("etcd_writes_per_second", rate(fleet_.world.etcd.swaps - etcd_swaps_));
  figures.add("etcd_conflicts", static_cast<double>(fleet_.world.etcd.conflicts));
  for (size_t i = 0; const std::string name : {"link_in", "link_out", "nvm_write"}) {
    double busiest = 0;
    for (Node& server : fleet_.pool) {
      const Bandwidth& used = *bandwidths_of(server)[i];
      busiest = std::max(busiest, rate(100 * used.passed_bytes) / used.bytes_per_second);
    }
    figures.add("busiest_pool_" + name + "_percent", busiest);
    ++i;
  }
}

double unevenness(const Fleet& fleet) {
  std::vector<double> shares;
  for (const pb::PoolNodeStatus& node : fleet.pool_statuses()) {
    shares.push_back(static_cast<double>(node.used_bytes() + 1) / node.capacity_bytes());
  }
  return std::ranges::max(shares) / std::ranges::min(shares);
}

void report_footprints(Fleet& fleet, Figures& figures) {
  PoolServer& server = fleet.pool.back();
  figures.add("pool_node_used_mib", static_cast<double>(server.status().used_bytes()) / kMiB);
  report_footprint("storm_host", fleet.hosts.front(), figures);
  report_footprint("calm_host", fleet.hosts.back(), figures);
  report_footprint("pool_node", server, figures);
}

}  // namespace tierswap::sim
