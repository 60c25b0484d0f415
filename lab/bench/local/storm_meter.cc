#include "bench/local/storm_meter.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>

#include "registry/names.h"

namespace tierswap {
namespace {

// Nothing if the folder is not on one block device. See Linux's Documentation/block/stat.rst.
std::optional<DriveLoad> load_of_disk_under(const std::filesystem::path& folder) {
  enum Column : uint8_t { reads, sectors_read = 2, writes = 4, sectors_written = 6, busy_ms = 9 };
  constexpr uint64_t kKernelSectorBytes = 512;
  struct stat found{};
  if (::stat(folder.c_str(), &found) != 0) return std::nullopt;
  std::ifstream file(
      fmt::format("/sys/dev/block/{}:{}/stat", major(found.st_dev), minor(found.st_dev)));
  std::array<uint64_t, busy_ms + 1> columns{};
  for (uint64_t& column : columns) file >> column;
  if (!file) return std::nullopt;
  return DriveLoad{.busy = std::chrono::milliseconds(columns[busy_ms]),
                   .read_bytes = columns[sectors_read] * kKernelSectorBytes,
                   .written_bytes = columns[sectors_written] * kKernelSectorBytes,
                   .requests = columns[reads] + columns[writes]};
}

std::string kind_of(const std::string& node) { return node.substr(0, node.find('/')); }

}  // namespace

StormMeter::StormMeter(LocalCluster& cluster, const SteadyDrives& drives,
                       std::filesystem::path folder)
    : cluster_(cluster), drives_(drives), folder_(std::move(folder)) {
  sample_threads();
}

size_t StormMeter::sample_threads() {
  std::vector<pid_t> hosts;
  std::vector<pid_t> pool;
  for (const LocalNode& node : cluster_.nodes()) {
    if (host_named(node.name)) hosts.push_back(node.pid);
    if (node_named(node.name)) pool.push_back(node.pid);
  }
  host_threads_.sample(hosts);
  pool_threads_.sample(pool);
  return hosts.size();
}

std::map<std::string, DriveLoad> StormMeter::drive_loads() const {
  std::map<std::string, DriveLoad> loads = drives_.loads();
  if (!loads.empty()) return loads;
  if (const std::optional<DriveLoad> disk = load_of_disk_under(folder_)) loads["shared"] = *disk;
  return loads;
}

StormLoad StormMeter::finish() {
  StormLoad load{.length = real_now() - began_};
  const std::map<std::string, DriveLoad> last_loads = drive_loads();
  for (const auto& [node, last] : last_loads) {
    const auto alike = std::ranges::count(last_loads, kind_of(node),
                                          [](const auto& other) { return kind_of(other.first); });
    const double time = seconds(load.length) * static_cast<double>(alike);
    const DriveLoad done = last.since(first_loads_.at(node));
    DriveUse& mean = load.drives[kind_of(node)];
    mean.busy += seconds(done.busy) / time;
    mean.read_bytes_per_second += static_cast<double>(done.read_bytes) / time;
    mean.written_bytes_per_second += static_cast<double>(done.written_bytes) / time;
    mean.requests_per_second += static_cast<double>(done.requests) / time;
  }
  const auto hosts = static_cast<double>(sample_threads());
  load.host_threads = host_threads_.by_name();
  for (auto& [name, threads] : load.host_threads) threads.cores /= hosts;
  load.pool_cores = pool_threads_.cores();
  return load;
}

}  // namespace tierswap
