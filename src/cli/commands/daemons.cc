#include "daemon/daemons.h"

#include "cli/commands/add_node.h"
#include "cli/commands/override_start.h"
#include "cli/commands/remove_node.h"
#include "daemon/fatal_signals.h"

namespace tierswap {
namespace {

template <class Config>
CLI::App& add_daemon(CLI::App& program, const std::string& name, const std::string& summary,
                     std::function<Result<>(const Config&)> run) {
  CLI::App& command = add_command(program, name, summary,
                                  "tierswap " + name + " --config /etc/tierswap/" + name + ".toml");
  const auto file = std::make_shared<std::string>();
  command.add_option("--config", *file, "The node's config file")->type_name("FILE")->required();
  on_run(command, [&command, file, run = std::move(run)]() -> Result<> {
    if (!command.get_subcommands().empty()) return {};  // That has run in the daemon's place.
    if (file->empty()) {
      return fail(Code::invalid,
                  "--config is required to run the daemon; --help lists the subcommands");
    }
    explain_fatal_signals();
    const Result<Config> config = read_config<Config>(*file);
    if (!config) return fail(config);
    return run(*config);
  });
  return *command.group("Daemons");
}

const Command kDaemons([](CLI::App& program) {
  CLI::App& host =
      add_daemon<HostConfig>(program, "host", "Serve the swap of this machine's VMs", run_host);
  define_host_add(host).group("Subcommands");
  define_host_rm(host).group("Subcommands");
  define_start_overrides(host);
  host.require_subcommand(0, 1);
  // Only the daemon needs the option. CLI11 would demand it of a verb too, or of a misspelt one.
  host.get_option("--config")->required(false);

  add_daemon<PoolNodeConfig>(program, "pool-node", "Lend this machine's NVM to the pool",
                             run_pool_node);

  const auto order = std::make_shared<EtcdOverride>(EtcdOverride::none);
  CLI::App& member = add_daemon<EtcdMemberConfig>(
      program, "etcd-member", "Run etcd, never voting from an old or empty disk",
      [order](const EtcdMemberConfig& config) { return run_etcd_member(config, *order); });
  CLI::Option* trust_disk = member.add_flag_callback(
      "--trust-disk", [order] { *order = EtcdOverride::trust_disk; },
      "Vote after a reboot without hearing from a member that is gone for good");
  member
      .add_flag_callback(
          "--alone", [order] { *order = EtcdOverride::alone; },
          "Start a new etcd from this disk, when most others are gone for good")
      ->excludes(trust_disk);
});

}  // namespace
}  // namespace tierswap
