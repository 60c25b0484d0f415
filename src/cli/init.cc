#include <fmt/core.h>

#include "cli/plan_options.h"
#include "cluster/folder.h"
#include "cluster/production_layout.h"

namespace tierswap {
namespace {

struct Options {
  std::string directory;
  Machines machines;
  ClusterPlan plan{.host_dram = 16 * kGiB, .host_nvm = 160 * kGiB, .pool_node_nvm = 6144 * kGiB};
};

Result<> init(const Options& options) {
  const ClusterFolder folder(options.directory);
  if (folder.holds_cluster()) {
    return fail(Code::conflict,
                options.directory + " already holds a cluster's keys; name a new folder");
  }
  if (options.machines.pool_nodes.size() == 1) {
    return fail(Code::invalid, "the pool keeps two copies of everything; name two nodes or more");
  }
  if (Result<> created = folder.create(production_blueprint(options.machines, options.plan));
      !created) {
    return created;
  }
  fmt::print(
      stderr,
      "Copy the files of each folder in {0}/config to /etc/tierswap on its machine, and start\n"
      "tierswap-etcd-member, tierswap-pool-node or tierswap-host there. Then:\n"
      "  tierswap status --cluster {0}\n"
      "Keep {0} private and backed up: it can admit nodes and decrypt pages.\n",
      options.directory);
  return {};
}

const Command kInit([](CLI::App& program) {
  CLI::App& command =
      add_command(program, "init", "Make the keys and configs for a cluster of machines",
                  "tierswap init --dir ./cluster --etcd 10.0.0.1,10.0.0.2,10.0.0.3 \\\n"
                  "      --pool-nodes 10.0.0.1,10.0.0.2,10.0.0.3 --hosts 10.0.1.1,10.0.1.2");
  const auto options = std::make_shared<Options>();
  command.add_option("--dir", options->directory, "Where to write them")
      ->type_name("DIR")
      ->required();
  const auto add_machines = [&](const char* name, std::vector<std::string>& list,
                                const char* help) {
    return command.add_option(name, list, help)->delimiter(',')->type_name("MACHINE[:PORT],...");
  };
  add_machines("--etcd", options->machines.etcd, "Where etcd's members are to run")->required();
  add_machines("--pool-nodes", options->machines.pool_nodes, "The pool's machines");
  add_machines("--hosts", options->machines.hosts, "The machines that run VMs");
  add_plan_options(command, options->plan);
  on_run(command, [options] { return init(*options); });
});

}  // namespace
}  // namespace tierswap
