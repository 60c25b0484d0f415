#include "etcd/cli/restore_command.h"

#include <fmt/core.h>

#include "admin/admin_config.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

Result<> announce_restore(const std::string& cluster) {
  const Result<AdminConfig> config = read_admin_config(cluster);
  if (!config) return fail(config);
  LinuxLoop loop;
  const auto etcd = EtcdGateway::make(loop, config->etcd_options());
  if (!etcd) return fail(etcd);
  Registry registry(**etcd);
  if (Result<> begun = loop.run(registry.begin_era(EraCause::restore, loop.random())); !begun)
    return begun;
  fmt::print(stderr,
             "The nodes now check what etcd may have forgotten. `tierswap status` shows "
             "ETCD_RESTORED until they are done; a host that reboots before then waits for an "
             "order.\n");
  return {};
}

}  // namespace

void define_etcd_restore(CLI::App& program) {
  constexpr auto kExample = "tierswap etcd announce-restore --cluster ./cluster";
  CLI::App& etcd = add_command(program, "etcd", "Tell the cluster what happened to etcd", kExample);
  etcd.require_subcommand(1);
  CLI::App& announce = add_command(
      etcd, "announce-restore",
      "Say that etcd has gone back: before the nodes reach a restored or emptied external one, or "
      "at once if supervised members were started on old disks",
      kExample);
  const auto cluster = std::make_shared<std::string>();
  add_cluster_option(announce, *cluster);
  on_run(announce, [cluster] { return announce_restore(*cluster); });
}

}  // namespace tierswap
