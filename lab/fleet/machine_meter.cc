#include "fleet/machine_meter.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <numeric>
#include <sstream>

#include "replay/run_clock.h"

namespace tierswap {
namespace {

using Counters = std::map<std::string, std::vector<double>>;

// The columns that follow a line's name. See proc(5).
enum CoreColumn : uint8_t { kUser, kNice, kSystem, kIdle, kIoWait, kIrq, kSoftIrq, kSteal };
enum DiskColumn : uint8_t { kSectorsRead = 2, kSectorsWritten = 6, kBusyMilliseconds = 9 };
enum InterfaceColumn : uint8_t { kBytesReceived = 0, kBytesSent = 8 };
constexpr size_t kColumns = 10;
constexpr double kKernelSectorBytes = 512;

Counters read_counters(const char* file, int name_column) {
  Counters counters;
  std::ifstream lines(file);
  for (std::string line; std::getline(lines, line);) {
    std::ranges::replace(line, ':', ' ');
    std::istringstream words(line);
    std::string name;
    for (int column = 0; column <= name_column; ++column) words >> name;
    std::vector<double>& numbers = counters[name];
    numbers.resize(kColumns);
    for (double& number : numbers) words >> number;
  }
  return counters;
}

// How fast the counters rose on the line on which `column` rose most.
std::vector<double> rates_of_busiest(const Counters& before, const Counters& after, size_t column,
                                     Duration time) {
  std::vector<double> busiest(kColumns);
  for (auto [name, rates] : after) {
    if (!before.contains(name)) continue;
    for (size_t i = 0; i < kColumns; ++i)
      rates[i] = (rates[i] - before.at(name)[i]) / seconds(time);
    if (rates[column] > busiest[column]) busiest = rates;
  }
  return busiest;
}

std::string percent(double share) { return fmt::format("{:.0f}%", 100 * share); }

std::string megabytes(double in, double out) {
  return fmt::format("{:.0f}; {:.0f}", in / 1e6, out / 1e6);
}

}  // namespace

MachineMeter::MachineMeter() : first_(sample()) {}

MachineMeter::Sample MachineMeter::sample() {
  threads_.sample(std::array<pid_t, 1>{1});  // Every program descends from the first.
  return {real_now(),
          {{"cpu", read_counters("/proc/stat", 0)["cpu"]}},
          read_counters("/proc/diskstats", 2),
          read_counters("/proc/net/dev", 0)};
}

MachineShares MachineMeter::finish() {
  const Sample last = sample();
  const Duration time = last.at - first_.at;
  const auto ticks = rates_of_busiest(first_.cores, last.cores, kUser, time);
  const auto disk = rates_of_busiest(first_.disks, last.disks, kBusyMilliseconds, time);
  const auto network = rates_of_busiest(first_.interfaces, last.interfaces, kBytesReceived, time);
  const double all = std::max(1.0, std::accumulate(ticks.begin(), ticks.begin() + kSteal + 1, 0.0));
  const double computing = ticks[kUser] + ticks[kNice];
  const double in_kernel = ticks[kSystem] + ticks[kIrq] + ticks[kSoftIrq];
  return {.computing = computing / all,
          .in_kernel = in_kernel / all,
          .stolen = ticks[kSteal] / all,
          .awaiting_disk = ticks[kIoWait] / all,
          .idle = ticks[kIdle] / all,
          .cores_used = (computing + in_kernel) / static_cast<double>(::sysconf(_SC_CLK_TCK)),
          .busiest_thread = threads_.busiest(),
          .busiest_thread_name = threads_.name_of_busiest(),
          .disk_busy = disk[kBusyMilliseconds] / 1000,
          .disk_read_bytes = disk[kSectorsRead] * kKernelSectorBytes,
          .disk_written_bytes = disk[kSectorsWritten] * kKernelSectorBytes,
          .received_bytes = network[kBytesReceived],
          .sent_bytes = network[kBytesSent]};
}

Table machine_table(const std::vector<MachineShares>& machines) {
  Table table{{"Machine", "computing", "kernel", "stolen", "disk wait", "idle", "cores; ours",
               "busiest thread", "disk busy", "disk MB/s r; w", "network in; out"}};
  for (const MachineShares& it : machines) {
    table.push_back({it.machine, percent(it.computing), percent(it.in_kernel), percent(it.stolen),
                     percent(it.awaiting_disk), percent(it.idle),
                     fmt::format("{:.1f}; {:.1f}", it.cores_used, it.cores_of_benchmark),
                     it.busiest_thread_name + " " + percent(it.busiest_thread),
                     percent(it.disk_busy), megabytes(it.disk_read_bytes, it.disk_written_bytes),
                     megabytes(it.received_bytes, it.sent_bytes)});
  }
  return table;
}

}  // namespace tierswap
