#include <fmt/core.h>

#include "cli/command.h"
#include "cluster/admin.h"
#include "cluster/local_layout.h"
#include "cluster/production_layout.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

struct Options {
  std::string cluster;
  std::string machine;
  uint64_t nvm = 0;
  uint32_t node = 0;
};

// The new node is like pool/0, but for where it runs.
Result<> add(const Options& options) {
  const ClusterFolder folder(options.cluster);
  const Result<AdminConfig> admin = folder.read_admin();
  if (!admin) return fail(admin);
  PoolNodeConfig node =
      read_config<PoolNodeConfig>(folder.config_file(kPoolRole, 0)).value_or(pool_node_config({}));
  node.id = admin->pool_nodes.size();
  if (options.nvm > 0) node.nvm = options.nvm;
  Ports ports;
  if (options.machine.empty()) {
    place_locally(node, kPoolRole, "127.0.0.1", ports);
  } else {
    place_on_machine(node, kPoolRole, options.machine);
  }
  if (Result<> added = folder.add(node); !added) return added;

  const std::filesystem::path file = folder.config_file(kPoolRole, node.id);
  fmt::print("{}\n", file.string());
  fmt::print(stderr, "{} joins when it starts. {}\n", node_name(PoolNodeId{node.id}),
             options.machine.empty()
                 ? "Run: tierswap pool-node --config " + file.string()
                 : "Copy that folder's files to its /etc/tierswap, and start tierswap-pool-node.");
  return {};
}

Result<> drain(const Options& options) {
  const auto admin = Admin::open(options.cluster);
  if (!admin) return fail(admin);
  if (Result<> draining = (*admin)->drain(PoolNodeId{options.node}); !draining) return draining;
  fmt::print(stderr,
             "{} is handing over what it holds. Stop it once `tierswap status` no longer shows "
             "DRAINING.\n",
             node_name(PoolNodeId{options.node}));
  return {};
}

const Command kPool([](CLI::App& program) {
  CLI::App& pool = add_command(program, "pool", "Grow or shrink the pool",
                               "tierswap pool drain 3 --cluster ./cluster");
  pool.require_subcommand(1);
  const auto options = std::make_shared<Options>();

  CLI::App& adding = add_command(pool, "add", "Make the keys and config for one more pool node",
                                 "tierswap pool add --machine 10.0.0.9 --cluster ./cluster");
  add_cluster_option(adding, options->cluster);
  adding
      .add_option("--machine", options->machine,
                  "Where it is to run; leave out for a cluster of `up`")
      ->type_name("MACHINE[:PORT]");
  add_size_option(adding, "--nvm", options->nvm, "Its NVM; by default as much as pool/0 has");
  on_run(adding, [options] { return add(*options); });

  CLI::App& draining =
      add_command(pool, "drain", "Empty a pool node, so that it can leave for good",
                  "tierswap pool drain 3 --cluster ./cluster");
  draining.add_option("N", options->node, "The N of pool/N")->required();
  add_cluster_option(draining, options->cluster);
  on_run(draining, [options] { return drain(*options); });
});

}  // namespace
}  // namespace tierswap
