#include "cli/cluster/init_options.h"
#include "cli/commands/plan_options.h"

namespace tierswap {
namespace {

struct Options : InitOptions {
  ClusterPlan plan{.host_dram = 16 * kGiB,
                   .host_nvm = 160 * kGiB,
                   .pool_node_nvm = 6144 * kGiB,
                   .nvm_direct = true};
};

const Command kInit([](CLI::App& program) {
  CLI::App& command =
      add_command(program, "init", "Make the keys and configs for a cluster of machines",
                  "tierswap init --dir ./cluster --etcd 10.0.0.1,10.0.0.2,10.0.0.3 \\\n"
                  "      --pool-nodes 10.0.0.1,10.0.0.2,10.0.0.3 --hosts 10.0.1.1,10.0.1.2");
  const auto options = std::make_shared<Options>();
  options->needs_machine_for_each_pool_node = true;
  add_init_options(command, *options);
  add_plan_options(command, options->plan);
  on_run(command, [options] { return init_cluster(*options, options->plan); });
});

}  // namespace
}  // namespace tierswap
