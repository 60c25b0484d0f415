#include "bench/local/pool_intake.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "admin/setup/cluster_folder.h"
#include "base/size.h"
#include "bench/counters.h"
#include "bench/local/bare_disk.h"
#include "bench/local/intake_client.h"
#include "bench/run_folder.h"
#include "cli/cluster/local_cluster.h"
#include "registry/names.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using Clients = std::vector<std::unique_ptr<IntakeClient>>;

constexpr uint64_t kNodeBytes = 512 * kMiB;
constexpr uint64_t kLiveBytes = kNodeBytes / 4;   // Older segments are dropped, to make room.
constexpr uint64_t kRealNodeBytes = 6144 * kGiB;  // Whose extents the nodes get.

Time now() { return std::chrono::steady_clock::now(); }

// The processor time that has been used so far.
struct Usage {
  explicit Usage(const LocalCluster& cluster) {
    for (const LocalNode& node : cluster.nodes()) {
      if (!node_named(node.name)) continue;
      nodes += cpu_time_of(node.pid);
      std::error_code gone;
      for (const fs::path& task :
           fs::directory_iterator(fmt::format("/proc/{}/task", node.pid), gone)) {
        std::string name = "loop";
        if (task.filename() != std::to_string(node.pid)) std::ifstream(task / "comm") >> name;
        if (name == "tierswap") name = "other";  // Above all the disk's writer.
        if (name.starts_with("iou-wrk")) name = "io_uring";
        int64_t used = 0;
        std::ifstream(task / "schedstat") >> used;
        threads[{name, task}] = Duration(used);
      }
    }
  }

  Duration senders = cpu_time_of(::getpid());
  Duration nodes{};
  std::map<std::pair<std::string, fs::path>, Duration> threads;  // By name.
};

// The threads of one name share a kind of work. If there is only one, it caps its node.
std::string cost_rows(const Usage& before, const Usage& after, double bytes, uint32_t nodes) {
  const auto per_byte = [bytes](Duration used) { return 1e9 * seconds(used) / bytes; };
  std::map<std::string, Duration> busiest;
  for (const auto& [thread, used] : after.threads) {
    const auto earlier = before.threads.find(thread);
    Duration& most = busiest[thread.first];
    most = std::max(most, used - (earlier == before.threads.end() ? 0s : earlier->second));
  }
  std::vector<std::string> threads;
  for (const auto& [name, used] : busiest)
    threads.push_back(fmt::format("{} {:.2f}", name, per_byte(used) * nodes));
  return fmt::format(
      "Processor time for a stored byte: nodes {:.2f} ns, senders {:.2f} ns\n"
      "The busiest thread of each kind, in ns for a byte of its node: {}\n",
      per_byte(after.nodes - before.nodes), per_byte(after.senders - before.senders),
      fmt::join(threads, ", "));
}

std::string quantiles(const Histogram& times) {
  const auto us = [&](double quantile) { return 1e6 * seconds(times.quantile(quantile)); };
  return fmt::format("p50 {:.0f} µs, p99 {:.0f} µs", us(0.5), us(0.99));
}

// All clients but the last send, while this thread does `meanwhile`. Returns the stored bytes.
Result<double> send_until(Clients& clients, Time end, Callback meanwhile) {
  std::vector<Result<uint64_t>> sent(clients.size() - 1);
  std::vector<std::jthread> senders;
  for (size_t i = 0; i < sent.size(); ++i) {
    senders.emplace_back(
        [&, i] { sent[i] = clients[i]->send_until(end, kLiveBytes / sent.size()); });
  }
  meanwhile();
  senders.clear();
  double bytes = 0;
  for (const Result<uint64_t>& one : sent) {
    if (!one) return fail(one);
    bytes += static_cast<double>(*one);
  }
  return bytes;
}

// The last client probes during the first half. Its reads would count as a cost of the bytes, so
// the second half has none.
Result<std::string> measure(Clients& clients, const LocalCluster& cluster,
                            const IntakeOptions& options) {
  const Duration half = options.seconds * 500ms;
  const auto idle = clients.back()->probe_until(now() + 1s);
  if (!idle) return fail(idle);
  Result<IntakeClient::Probes> loaded;
  const Time end = now() + half;
  const auto probed = send_until(clients, end, [&] { loaded = clients.back()->probe_until(end); });
  if (!probed) return fail(probed);
  if (!loaded) return fail(loaded);

  const Usage before(cluster);
  const Time start = now();
  const Result<double> bytes = send_until(clients, start + half, [] {});
  if (!bytes) return fail(bytes);
  const double rate = *bytes / seconds(now() - start) / 1e6;
  Histogram uploads;
  for (uint32_t i = 0; i < options.senders; ++i) uploads += clients[i]->uploads();
  return fmt::format("Stored: {:.0f} MB/s in all, {:.0f} MB/s a node, in extents of {}\n", rate,
                     rate / options.nodes, format_size(loaded->extent_bytes)) +
         cost_rows(before, Usage(cluster), *bytes, options.nodes) +
         fmt::format("Uploads, once permitted: {}\n", quantiles(uploads)) +
         fmt::format("Demand reads, idle: {}\nDemand reads, meanwhile: {}\nGrants, meanwhile: {}\n",
                     quantiles(idle->reads), quantiles(loaded->reads), quantiles(loaded->grants));
}

// It leaves the nodes' files in `disks`.
Result<std::string> measure_nodes(const ClusterFolder& folder, const IntakeOptions& options,
                                  std::vector<fs::path>& disks) {
  const auto cluster = LocalCluster::start(folder.path(), {.hosts = options.senders + 1,
                                                           .pool_nodes = options.nodes,
                                                           .etcd_nodes = 1,
                                                           .host_nvm = 8 * kMiB,
                                                           .pool_node_nvm = kNodeBytes,
                                                           .nvm_direct = options.direct,
                                                           .pool_node_threads = options.threads,
                                                           .pool_node_acts_as = kRealNodeBytes});
  if (!cluster) return fail(cluster);
  for (uint32_t id = 0; id < options.nodes; ++id) {
    const auto node = read_config<PoolNodeConfig>(folder.config_file(kPoolRole, id));
    if (!node) return fail(node);
    disks.push_back(nvm_path(*node));
  }
  Clients clients;
  for (uint32_t id = 0; id <= options.senders; ++id) {
    (*cluster)->kill(host_name(id));
    const auto host = read_config<HostConfig>(folder.config_file(kHostRole, id));
    if (!host) return fail(host);
    auto client = IntakeClient::open(*host, options);
    if (!client) return fail(client);
    clients.push_back(std::move(*client));
  }
  return measure(clients, **cluster, options);
}

}  // namespace

Result<std::string> measure_pool_intake(const IntakeOptions& options) {
  const auto folder = RunFolder::create(options.directory);
  if (!folder) return fail(folder);
  std::vector<fs::path> disks;
  Result<std::string> report =
      measure_nodes(ClusterFolder((*folder)->path() / "cluster"), options, disks);
  if (!report) return report;
  // Long writes get the most from a disk, and short ones delay its reads least.
  for (const uint64_t write_bytes : {16 * kMiB, 256 * kKiB}) {
    const auto bare = measure_bare_disk(disks, write_bytes, options.seconds * 500ms);
    if (!bare) return fail(bare);
    *report +=
        fmt::format("The bare disk, in writes of {}: {:.0f} MB/s in all; reads {}\n",
                    format_size(write_bytes), bare->bytes_per_second / 1e6, quantiles(bare->reads));
  }
  return report;
}

}  // namespace tierswap
