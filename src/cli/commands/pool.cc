#include <fmt/core.h>

#include "admin/admin.h"
#include "cli/commands/add_node.h"
#include "cli/commands/remove_node.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

struct Options {
  std::string cluster;
  uint32_t node = 0;
  bool force = false;
};

Result<> drain(const Options& options) {
  const auto admin = Admin::open(options.cluster);
  if (!admin) return fail(admin);
  if (Result<> draining = (*admin)->drain(PoolNodeId{options.node}, options.force); !draining)
    return draining;
  fmt::print(stderr,
             "{} is handing over what it holds. Once `tierswap status` no longer shows DRAINING, "
             "run `tierswap pool rm {}`.\n",
             node_name(PoolNodeId{options.node}), options.node);
  return {};
}

const Command kPool([](CLI::App& program) {
  CLI::App& pool = add_command(program, "pool", "Grow or shrink the pool",
                               "tierswap pool drain 3 --cluster ./cluster");
  pool.require_subcommand(1);
  const auto options = std::make_shared<Options>();

  define_pool_add(pool);
  CLI::App& draining =
      add_command(pool, "drain", "Empty a pool node, so that it can leave for good",
                  "tierswap pool drain 3 --cluster ./cluster");
  draining.add_option("N", options->node, "The N of pool/N")
      ->transform(or_name_of("pool"))
      ->required();
  draining.add_flag("--force", options->force,
                    "Although the other nodes lack room for what is reserved");
  add_cluster_option(draining, options->cluster);
  on_run(draining, [options] { return drain(*options); });
  define_pool_rm(pool);
});

}  // namespace
}  // namespace tierswap
