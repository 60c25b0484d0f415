#include "cli/commands/set_host.h"

#include <nlohmann/json.hpp>

#include "admin/admin.h"

namespace tierswap {
namespace {

struct Options {
  std::string cluster;
  uint32_t host = 0;
  uint64_t cap_bytes = 0;
  bool no_wait = false;
};

Result<> set(const Options& options) {
  const auto admin = Admin::open_with_any_key(options.cluster);
  if (!admin) return fail(admin);
  const Result<> set = (*admin)->set_host(options.host, {{"memory_cap_bytes", options.cap_bytes}});
  if (!set || options.cap_bytes == 0 || options.no_wait) return set;
  return (*admin)->await_memory_budget(options.host);
}

}  // namespace

CLI::App& define_host_set(CLI::App& host) {
  CLI::App& command = add_command(host, "set", "Cap the memory of a running host's guests",
                                  "tierswap host set 3 --memory-cap 280GiB --cluster ./cluster");
  const auto options = std::make_shared<Options>();
  command.add_option("N", options->host, "The N of host/N")
      ->transform(or_name_of("host"))
      ->required();
  add_cluster_option(command, options->cluster);
  add_memory_option(
      command, "--memory-cap", options->cap_bytes,
      "The most DRAM for its paged guests and its DRAM tier together. 0 lifts the cap")
      ->required();
  command.add_flag("--no-wait", options->no_wait, "Return before the host has shrunk to the cap");
  on_run(command, [options] { return set(*options); });
  return command;
}

}  // namespace tierswap
