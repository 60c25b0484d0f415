#include "cli/cluster/local_cluster.h"
#include "cli/commands/add_node.h"
#include "cli/commands/advise.h"
#include "cli/commands/choose_pin_search.h"
#include "cli/commands/drain_host.h"
#include "cli/commands/list_hosts.h"
#include "cli/commands/override_start.h"
#include "cli/commands/remove_node.h"
#include "cli/commands/set_host.h"
#include "cli/daemon_command.h"
#include "daemon/process.h"
#include "etcd/cli/member_command.h"
#include "host/daemon/host_daemon.h"
#include "pool/daemon/pool_node_daemon.h"

namespace tierswap {
namespace {

const Command kDaemons([](CLI::App& program) {
  const auto take_over = std::make_shared<bool>();
  const auto replaces = std::make_shared<bool>();
  const auto detaches = std::make_shared<bool>();
  const auto waives = std::make_shared<bool>();
  CLI::App& host = add_daemon<HostConfig>(
      program, "host", "Serve the swap of this machine's VMs",
      [&program, take_over, replaces, detaches, waives](const HostConfig& config) {
        if (Result<> forked = *detaches ? detach_once_ready() : Result<>(); !forked) return forked;
        if (Result<> chosen = choose_pin_search(config, *replaces, *waives); !chosen) return chosen;
        const CLI::Option* file = program.get_subcommand("host")->get_option("--config");
        return run_host(config, file->as<std::string>(), *take_over, *replaces);
      });
  host.add_flag(
      "--take-over", *take_over,
      "Move the host to this machine. Its local pages that this disk lacks are given up. "
      "With an external etcd and no pool, the other machine can serve old pages if etcd goes back "
      "while this one is down or cut off, unless its disk is wiped");
  host.add_flag("--replace", *replaces,
                "Take the place of the running daemon, which serves until this one is ready to");
  host.add_flag("--detach", *detaches, "Return once the daemon serves, and leave it running");
  host.add_flag(kPinWaiverFlag, *waives)->group("");
  define_host_add(host).group("Subcommands");
  define_host_ls(host).group("Subcommands");
  define_host_advise(host).group("Subcommands");
  define_host_set(host).group("Subcommands");
  define_host_drain(host).group("Subcommands");
  define_host_rm(host).group("Subcommands");
  define_start_overrides(host);
  host.require_subcommand(0, 1);
  // Only the daemon needs the option. CLI11 would demand it of a subcommand too, or of a misspelt
  // one.
  host.get_option("--config")->required(false);

  add_daemon<PoolNodeConfig>(
      program, "pool-node", "Serve this machine's NVM as part of the pool",
      [take_over](const PoolNodeConfig& config) { return run_pool_node(config, *take_over); })
      .add_flag("--take-over", *take_over,
                "Move the pool node to this machine. Copies that this disk lacks are given up. If "
                "the other machine's daemon still runs, a peer that reaches neither etcd nor this "
                "machine counts it as one of a new page's two copies");

  define_etcd_member(program);
});

}  // namespace
}  // namespace tierswap
