#include "cli/commands/remove_node.h"

#include <fmt/core.h>

#include "admin/admin.h"
#include "admin/setup/cluster_folder.h"

namespace tierswap {
namespace {

struct Options {
  std::string cluster;
  uint32_t id = 0;
  bool force = false;
};

using Remover = Result<Removal::Report> (Admin::*)(uint32_t id, bool force);

Result<> remove(const Role& role, Remover remover, const Options& options) {
  const auto admin = Admin::open(options.cluster);
  if (!admin) return fail(admin);
  const Result<Removal::Report> report = (**admin.*remover)(options.id, options.force);
  if (!report) return fail(report);
  fmt::print(stderr, "{}/{} is retired, and its number will not be used again.\n", role.name,
             options.id);
  for (const std::string& line : *report) fmt::print(stderr, "{}\n", line);
  return ClusterFolder(options.cluster).remove(role, options.id);
}

CLI::App& define_rm(CLI::App& command, const Role& role, Remover remover,
                    const std::string& force_help) {
  const auto options = std::make_shared<Options>();
  command.add_option("N", options->id, fmt::format("The N of {}/N", role.name))
      ->transform(or_name_of(role.name))
      ->required();
  add_cluster_option(command, options->cluster);
  command.add_flag("--force", options->force, force_help);
  on_run(command, [&role, remover, options] { return remove(role, remover, *options); });
  return command;
}

}  // namespace

CLI::App& define_host_rm(CLI::App& host) {
  CLI::App& command =
      add_command(host, "rm", "Retire a host for good, freeing its names and its pool space",
                  "tierswap host rm 3 --cluster ./cluster          # says what would be lost\n"
                  "  tierswap host rm 3 --cluster ./cluster --force");
  return define_rm(command, kHostRole, &Admin::remove_host,
                   "It is dead for good: delete its VMs and their pages too");
}

CLI::App& define_pool_rm(CLI::App& pool) {
  CLI::App& command =
      add_command(pool, "rm", "Retire a pool node that has drained, or is dead for good",
                  "tierswap pool rm 3 --cluster ./cluster          # after `pool drain 3`\n"
                  "  tierswap pool rm 3 --cluster ./cluster --force");
  return define_rm(command, kPoolRole, &Admin::remove_pool_node,
                   "It is dead for good: give up its disk, and any page whose other copy is lost "
                   "or damaged. If it still runs, all other copies are read first");
}

}  // namespace tierswap
