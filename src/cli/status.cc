#include <fmt/core.h>

#include "base/size.h"
#include "cli/command.h"
#include "cli/vm_list.h"

namespace tierswap {
namespace {

// So that it stays one screen, however large the cluster.
constexpr size_t kNodesForEachProblem = 3;
constexpr size_t kVmsShown = 10;

struct Options {
  std::string cluster;
  bool json = false;
};

void print_json(const ClusterView& view, const std::vector<Problem>& problems) {
  const pb::PoolNodeStatus pool = pool_total(view);
  nlohmann::ordered_json status = {{"healthy", is_healthy(problems)},
                                   {"problems", nlohmann::json::array()},
                                   {"pool",
                                    {{"capacity_bytes", pool.capacity_bytes()},
                                     {"granted_bytes", pool.granted_bytes()},
                                     {"used_bytes", pool.used_bytes()},
                                     {"single_copy_bytes", pool.single_copy_bytes()}}},
                                   {"vms", vms_as_json(vms_in(view))}};
  for (const Problem& problem : problems) {
    status["problems"].push_back({{"code", problem.code},
                                  {"node", problem.node},
                                  {"detail", problem.detail},
                                  {"advice", problem.advice}});
  }
  fmt::print("{}\n", status.dump(2));
}

void print_problems(std::span<const Problem> problems) {
  while (!problems.empty()) {
    const Problem& first = problems.front();
    const size_t alike = std::ranges::count(problems, first.code, &Problem::code);
    fmt::print("\n{}: {}\n", first.code, first.advice);
    for (const Problem& problem : problems.first(std::min(alike, kNodesForEachProblem))) {
      fmt::print("  {}: {}\n", problem.node, problem.detail);
    }
    if (alike > kNodesForEachProblem) fmt::print("  and {} more\n", alike - kNodesForEachProblem);
    problems = problems.subspan(alike);
  }
}

std::string answering(const auto& nodes) {
  const auto count =
      std::ranges::count_if(nodes, [](const auto& node) { return node.second.has_value(); });
  return fmt::format("{} of {}", count, nodes.size());
}

void print_tier(const char* name, const ClusterView& view,
                const pb::TierStatus& (pb::ShardStatus::*tier)() const) {
  uint64_t used = 0;
  uint64_t capacity = 0;
  for (const auto& [id, host] : view.hosts) {
    if (!host) continue;
    for (const pb::ShardStatus& shard : host->shards()) {
      used += (shard.*tier)().used_bytes();
      capacity += (shard.*tier)().capacity_bytes();
    }
  }
  fmt::print("{:<7}{} used of {}\n", name, format_size(used), format_size(capacity));
}

void print_screen(const ClusterView& view, const std::vector<Problem>& problems) {
  fmt::print("{}\n", !is_healthy(problems) ? "UNHEALTHY"
                     : problems.empty()    ? "HEALTHY"
                                           : "HEALTHY, with warnings");
  print_problems(problems);
  fmt::print("\nup     {} hosts, {} pool nodes, {} etcd members\n", answering(view.hosts),
             answering(view.pool_nodes), answering(view.etcd_members));
  print_tier("DRAM", view, &pb::ShardStatus::dram);
  print_tier("local", view, &pb::ShardStatus::local);
  const pb::PoolNodeStatus pool = pool_total(view);
  fmt::print("pool   {} used of {}, {} granted\n", format_size(pool.used_bytes()),
             format_size(pool.capacity_bytes()), format_size(pool.granted_bytes()));

  const std::vector<PlacedVm> vms = vms_in(view);
  if (vms.empty()) return;
  fmt::print("\n");
  print_vm_table(std::span(vms).first(std::min(vms.size(), kVmsShown)));
  if (vms.size() > kVmsShown)
    fmt::print("and {} more; see `tierswap vm ls`\n", vms.size() - kVmsShown);
}

Result<> status(const Options& options) {
  const auto admin = Admin::open(options.cluster);
  if (!admin) return fail(admin);
  const ClusterView view = (*admin)->view();
  (options.json ? print_json : print_screen)(view, find_problems(view));
  return {};
}

const Command kStatus([](CLI::App& program) {
  CLI::App& command =
      add_command(program, "status", "Say whether the cluster is well, and what to do if not",
                  "tierswap status --cluster /var/tmp/cluster");
  const auto options = std::make_shared<Options>();
  add_cluster_option(command, options->cluster);
  command.add_flag("--json", options->json, "Print everything, as JSON");
  on_run(command, [options] { return status(*options); });
});

}  // namespace
}  // namespace tierswap
