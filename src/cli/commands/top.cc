#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "admin/health.h"
#include "base/limits.h"
#include "base/size.h"
#include "cli/command.h"
#include "cli/commands/keyboard.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

constexpr auto kLegend =
    "STALL is the share of time spent waiting; IN/s and OUT/s count pages of 4 KiB.\n"
    "A paged guest is ENTITLED to some host memory, HOLDS some, and NEEDS its working set.\n"
    "The other sizes are swapped-out pages, uncompressed: each is in LOCAL NVM or in the POOL,\n"
    "and DRAM caches some of those. Press q to quit.\n";
constexpr size_t kHeadingLines = 8;

struct Options {
  std::string cluster;
  double interval_s = 1;
  uint32_t count = 0;
};

struct Sample {
  explicit Sample(Admin& admin) {
    const ClusterView view = admin.view_with_all_vms();
    healthy = is_healthy(find_problems(view));
    for (PlacedVm& vm : vms_in(view)) vms.emplace(vm.status.spec().id(), std::move(vm));
  }

  Time taken = std::chrono::steady_clock::now();
  bool healthy = false;
  std::map<uint64_t, PlacedVm> vms;
};

struct Row {
  const PlacedVm* vm = nullptr;
  double stall = 0;
  double swap_ins = 0;
  double swap_outs = 0;
};

// VMs whose host does not serve come first, then those that stall most.
std::vector<Row> rows_between(const Sample& before, const Sample& now) {
  std::vector<Row> rows;
  for (const auto& [id, vm] : now.vms) {
    const bool known = before.vms.contains(id) && !before.vms.at(id).unserved;
    const pb::VmStatus& earlier = known ? before.vms.at(id).status : vm.status;
    const auto rate = [&](uint64_t (pb::VmStatus::*counter)() const) {
      const uint64_t from = (earlier.*counter)();
      const uint64_t to = (vm.status.*counter)();  // Lower if the host has restarted.
      return static_cast<double>(to >= from ? to - from : to) / seconds(now.taken - before.taken);
    };
    rows.push_back({&vm, std::min(1.0, rate(&pb::VmStatus::wait_ns) * seconds(1ns)),
                    rate(&pb::VmStatus::swap_ins), rate(&pb::VmStatus::swap_outs)});
  }
  std::ranges::sort(rows, {}, [](const Row& row) {
    return std::tuple(!row.vm->unserved, -row.stall, row.vm->name());
  });
  return rows;
}

void draw(const Sample& before, const Sample& now) {
  std::vector<Row> rows = rows_between(before, now);
  if (winsize screen{};
      ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &screen) == 0 && screen.ws_row > kHeadingLines) {
    rows.resize(std::min(rows.size(), screen.ws_row - kHeadingLines));
    fmt::print("\033[H\033[2J");
  }
  static constexpr auto kRow =
      "{:<14} {:<8} {:>6} {:>7} {:>7} {:>9} {:>9} {:>9} {:>9} {:>9} {:>9}\n";
  fmt::print("{} VM{}; {}\n{}\n", now.vms.size(), now.vms.size() == 1 ? "" : "s",
             now.healthy ? "healthy" : "UNHEALTHY, see `tierswap status`", kLegend);
  fmt::print(kRow, "VM", "HOST", "STALL", "IN/s", "OUT/s", "ENTITLED", "HOLDS", "NEEDS", "DRAM",
             "LOCAL", "POOL");
  for (const Row& row : rows) {
    const pb::VmStatus& vm = row.vm->status;
    if (row.vm->unserved) {
      fmt::print(kRow, vm.spec().name(), host_name(row.vm->host), "silent", "?", "?", "?", "?", "?",
                 "?", "?", "?");
      continue;
    }
    const auto if_paged = [&](uint64_t bytes) {
      return vm.resident_limit_bytes() > 0 ? format_size(bytes) : "-";
    };
    fmt::print(kRow, vm.spec().name(), host_name(row.vm->host),
               fmt::format("{:.1f}%", 100 * row.stall), std::lround(row.swap_ins),
               std::lround(row.swap_outs), if_paged(vm.resident_limit_bytes()),
               if_paged(vm.memory().held_bytes()), if_paged(vm.memory().working_set_bytes()),
               format_size(vm.dram_pages() * kPageSize), format_size(vm.local_pages() * kPageSize),
               format_size(vm.pool_pages() * kPageSize));
  }
  std::fflush(stdout);
}

Result<> top(const Options& options) {
  const auto admin = Admin::open_with_any_key(options.cluster);
  if (!admin) return fail(admin);
  const Keyboard keyboard;
  Sample before(**admin);
  for (uint32_t drawn = 0; !std::ferror(stdout) && (options.count == 0 || drawn < options.count);
       ++drawn) {
    if (keyboard.quits_within(std::chrono::duration_cast<Duration>(options.interval_s * 1s))) break;
    Sample now(**admin);
    draw(before, now);
    before = std::move(now);
  }
  return {};
}

const Command kTop([](CLI::App& program) {
  CLI::App& command = add_command(program, "top", "Watch the VMs, those that stall most first",
                                  "tierswap top --cluster /var/tmp/cluster");
  const auto options = std::make_shared<Options>();
  add_cluster_option(command, options->cluster);
  command.add_option("--interval", options->interval_s, "Seconds between screens")
      ->check(above_zero())
      ->capture_default_str();
  command.add_option("--count", options->count, "Stop after this many screens");
  on_run(command, [options] { return top(*options); });
});

}  // namespace
}  // namespace tierswap
