#include "cli/commands/list_hosts.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "admin/admin.h"
#include "base/size.h"

namespace tierswap {
namespace {

using api::Json;

struct Options {
  std::string cluster;
  bool json = false;
};

const char* state_of(const Json& host) {
  if (!host.value("disk_fault", "").empty()) return "failing";
  return host.value("draining", false) ? "draining" : "serving";
}

void print_table(const Json& hosts) {
  static constexpr auto kRow =
      "{:<9} {:<9} {:>4} {:>9} {:>9} {:>9} {:>6} {:>6} {:>9} {:>9} {:>9}\n";
  fmt::print(kRow, "HOST", "STATE", "VMS", "QUOTAS", "USED", "ROOM", "STALL", "WORST", "MEMORY",
             "SPARE", "UNPAGED");
  for (const Json& host : hosts) {
    const std::string name = host.value("name", "");
    if (!host.value("serving", false)) {
      fmt::print(kRow, name, host.contains("error") ? "silent" : "waiting", "?", "?", "?", "?", "?",
                 "?", "?", "?", "?");
      continue;
    }
    const auto size = [&](const char* field) { return format_size(host.value(field, 0UL)); };
    const auto share = [&](const char* field) {
      return fmt::format("{:.1f}%", 100 * host.value(field, 0.0));
    };
    fmt::print(kRow, name, state_of(host), host.value("vms", 0), size("quota_bytes"),
               size("used_bytes"), size("room_bytes"), share("mean_stall"), share("worst_stall"),
               size("memory_budget_bytes"), size("memory_spare_bytes"),
               host.contains("unpaged_bytes") ? size("unpaged_bytes") : "?");
  }
}

Result<> list(const Options& options) {
  const auto admin = Admin::open_with_any_key(options.cluster);
  if (!admin) return fail(admin);
  const auto [hosts, is_whole] = (*admin)->list_hosts();
  options.json ? fmt::print("{}\n", hosts.dump(2)) : print_table(hosts);
  return is_whole;
}

}  // namespace

CLI::App& define_host_ls(CLI::App& host) {
  CLI::App& command = add_command(
      host, "ls", "List the hosts, with the largest VM that fits and their guests' stall",
      "tierswap host ls --cluster ./cluster");
  const auto options = std::make_shared<Options>();
  add_cluster_option(command, options->cluster);
  command.add_flag("--json", options->json, "Print JSON");
  on_run(command, [options] { return list(*options); });
  return command;
}

}  // namespace tierswap
