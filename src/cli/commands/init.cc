#include <fmt/core.h>

#include "admin/folder.h"
#include "admin/production_layout.h"
#include "bench/cluster_service.h"
#include "cli/commands/plan_options.h"

namespace tierswap {
namespace {

struct Options {
  std::string directory;
  std::string scenario;
  Machines machines;
  Places places;
  ClusterPlan plan{.host_dram = 16 * kGiB, .host_nvm = 160 * kGiB, .pool_node_nvm = 6144 * kGiB};
};

Result<ClusterPlan> plan_for(const std::filesystem::path& file, const Machines& machines) {
  const auto scenario = load_scenario(file);
  if (!scenario) return fail(scenario);
  const auto workload = Workload::load(*scenario);
  if (!workload) return fail(workload);
  ClusterPlan plan = scenario->cluster;
  if (plan.overbook == 0) plan.overbook = overbooking_needed(plan, workload->guests());
  if (machines.hosts.size() == plan.hosts && machines.pool_nodes.size() == plan.pool_nodes)
    return plan;
  return fail(Code::invalid, fmt::format("{} needs {} hosts and {} pool nodes; name so many",
                                         file.string(), plan.hosts, plan.pool_nodes));
}

Result<> init(const Options& options) {
  const ClusterFolder folder(options.directory);
  if (folder.holds_cluster()) {
    return fail(Code::conflict,
                options.directory + " already holds a cluster's keys; name a new folder");
  }
  if (options.machines.pool_nodes.size() == 1) {
    return fail(Code::invalid, "the pool keeps two copies of everything; name two nodes or more");
  }
  const auto plan =
      options.scenario.empty() ? options.plan : plan_for(options.scenario, options.machines);
  if (!plan) return fail(plan);
  if (Result<> created =
          folder.create(production_blueprint(options.machines, *plan, options.places));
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
  command.add_option("--data", options->places.data, "Where each machine keeps its nodes' disks")
      ->type_name("DIR")
      ->capture_default_str();
  command
      .add_option("--runtime", options->places.runtime, "And their sockets, which a reboot clears")
      ->type_name("DIR")
      ->capture_default_str();
  command
      .add_option("--scenario", options->scenario,
                  "Size the nodes for this benchmark, in place of the options below")
      ->type_name("FILE");
  add_plan_options(command, options->plan);
  on_run(command, [options] { return init(*options); });
});

}  // namespace
}  // namespace tierswap
