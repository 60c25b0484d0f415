#include "cli/commands/drain_host.h"

#include <fmt/core.h>

#include "base/size.h"
#include "cli/commands/vm_list.h"
#include "registry/names.h"

namespace tierswap {
namespace {

struct Options {
  std::string cluster;
  uint32_t host = 0;
  bool cancel = false;
  bool json = false;
};

void print_table(const api::Json& vms) {
  static constexpr auto kRow = "{:<20} {:<7} {:>9} {:>9} {:>9}\n";
  fmt::print(kRow, "VM", "GUEST", "SIZE", "LOCAL", "POOL");
  for (const api::Json& vm : vms) {
    const auto size = [&](const char* field) { return format_size(vm.value(field, 0UL)); };
    fmt::print(kRow, vm.value("name", ""), vm.value("in_use", false) ? "running" : "none",
               size("size_bytes"), size("local_bytes"), size("pool_bytes"));
  }
}

Result<> drain(const Options& options) {
  const auto admin = Admin::open_with_any_key(options.cluster);
  if (!admin) return fail(admin);
  const Result<> set = (*admin)->set_host(options.host, {{"draining", !options.cancel}});
  if (!set) return set;
  const std::string name = host_name(options.host);
  fmt::print(stderr, "{} admits {}.\n", name, options.cancel ? "VMs again" : "no more VMs");
  if (options.cancel) return {};

  const Result<api::Json> vms = (*admin)->list_vms(options.host);
  if (!vms) return fail(vms);
  if (options.json) fmt::print("{}\n", vms->dump(2));
  if (vms->empty()) {
    fmt::print(stderr, "It has none left. Stop it, or retire it with `tierswap host rm {}`.\n",
               options.host);
    return {};
  }
  fmt::print(stderr,
             "Migrate or stop the guests of those that are left, and remove them. Repeat this "
             "command to see the progress.\n");
  if (!options.json) print_table(*vms);
  return {};
}

}  // namespace

CLI::App& define_host_drain(CLI::App& host) {
  CLI::App& command = add_command(
      host, "drain", "Admit no more VMs to a host, and list those that are left to move",
      "tierswap host drain 3 --cluster ./cluster");
  const auto options = std::make_shared<Options>();
  command.add_option("N", options->host, "The N of host/N")
      ->transform(or_name_of("host"))
      ->required();
  add_cluster_option(command, options->cluster);
  command.add_flag("--cancel", options->cancel, "Admit VMs again");
  command.add_flag("--json", options->json, "Print the VMs that are left as JSON");
  on_run(command, [options] { return drain(*options); });
  return command;
}

}  // namespace tierswap
