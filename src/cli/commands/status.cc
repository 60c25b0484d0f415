#include <fmt/format.h>

#include "base/size.h"
#include "cli/command.h"
#include "cli/commands/vm_list.h"

namespace tierswap {
namespace {

// The output fits one screen, however large the cluster.
constexpr size_t kScreenLines = 23;
constexpr size_t kSummaryLines = 7;
constexpr size_t kVmTableFrame = 3;
constexpr size_t kMaxNamedNodes = 3;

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
                                   {"versions", view.releases},
                                   {"vms", vms_as_json(vms_in(view))}};
  for (const Problem& problem : problems) {
    status["problems"].push_back({{"code", problem.code},
                                  {"critical", problem.critical},
                                  {"node", problem.node},
                                  {"detail", problem.detail},
                                  {"advice", problem.advice}});
  }
  fmt::print("{}\n", status.dump(2));
}

// Names up to `max_nodes` nodes for each kind of problem, each under its own advice.
std::vector<std::string> problem_lines(std::span<const Problem> problems, size_t max_nodes) {
  std::vector<std::string> lines;
  while (!problems.empty()) {
    const Problem& first = problems.front();
    const size_t alike = std::ranges::count(problems, first.code, &Problem::code);
    if (max_nodes > 1) lines.emplace_back();
    const size_t named = std::min(alike, max_nodes);
    std::optional<std::string_view> advice;
    for (const Problem& problem : problems.first(named)) {
      if (std::exchange(advice, problem.advice) != problem.advice)
        lines.push_back(fmt::format("{}: {}", problem.code, problem.advice));
      lines.push_back(fmt::format("  {}: {}", problem.node, problem.detail));
    }
    if (const auto rest = problems.subspan(named, alike - named); !rest.empty()) {
      const bool is_same =
          std::ranges::all_of(rest, [&](const Problem& it) { return it.advice == advice; });
      lines.back() += fmt::format(" (and {} more{})", rest.size(),
                                  is_same ? "" : "; `--json` has the advice for each");
    }
    problems = problems.subspan(alike);
  }
  return lines;
}

// Prints as many as fit: first those whose host does not serve, then those that stall most.
void print_vms(std::vector<PlacedVm> vms, size_t free_lines) {
  if (vms.empty() || free_lines <= kVmTableFrame) return;
  std::ranges::sort(vms, {}, [](const PlacedVm& vm) {
    return std::tuple(!vm.unserved, -recent_stall(vm.status), std::string_view(vm.name()));
  });
  const size_t shown = std::min(vms.size(), free_lines - kVmTableFrame);
  fmt::print("\n");
  print_vm_table(std::span(vms).first(shown));
  if (shown < vms.size()) fmt::print("and {} more; see `tierswap vm ls`\n", vms.size() - shown);
}

std::string answering(const auto& nodes) {
  const auto count =
      std::ranges::count_if(nodes, [](const auto& node) { return node.second.has_value(); });
  return fmt::format("{} of {}", count, nodes.size());
}

// Names a release's nodes if they are few, as the first and the last of an upgrade are.
std::string releases_in_use(const ClusterView& view) {
  std::map<std::string, std::vector<std::string>> nodes_by_release;
  for (const auto& [node, release] : view.releases) nodes_by_release[release].push_back(node);
  if (nodes_by_release.empty()) return "?";
  if (nodes_by_release.size() == 1)
    return nodes_by_release.begin()->first + " on every node that answers";
  std::vector<std::string> parts;
  for (const auto& [release, nodes] : nodes_by_release) {
    parts.push_back(nodes.size() <= kMaxNamedNodes
                        ? fmt::format("{} on {}", release, fmt::join(nodes, ", "))
                        : fmt::format("{} on {} nodes", release, nodes.size()));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

void print_tier(const char* name, const ClusterView& view,
                const pb::TierStatus& (pb::ShardStatus::*tier)() const) {
  uint64_t used = 0;
  uint64_t capacity = 0;
  for (const auto& [id, host] : view.hosts) {
    if (!host) continue;
    const pb::ShardStatus& shard = host->shard();
    used += (shard.*tier)().used_bytes();
    capacity += (shard.*tier)().capacity_bytes();
  }
  fmt::print("{:<7}{} used of {}\n", name, format_size(used), format_size(capacity));
}

void print_summary(const ClusterView& view, const std::vector<Problem>& problems) {
  fmt::print("{}\n", !is_healthy(problems) ? "UNHEALTHY"
                     : problems.empty()    ? "HEALTHY"
                                           : "HEALTHY, with warnings");
  std::vector<std::string> lines = problem_lines(problems, kMaxNamedNodes);
  if (lines.size() + kSummaryLines > kScreenLines) lines = problem_lines(problems, 1);
  for (const std::string& line : lines) fmt::print("{}\n", line);
  fmt::print("\nup     {} hosts, {} pool nodes, {} etcd members\n", answering(view.hosts),
             answering(view.pool_nodes), answering(view.etcd_members));
  fmt::print("runs   {}\n", releases_in_use(view));
  print_tier("DRAM", view, &pb::ShardStatus::dram);
  print_tier("local", view, &pb::ShardStatus::local);
  const pb::PoolNodeStatus pool = pool_total(view);
  fmt::print("pool   {} used of {}, {} granted\n", format_size(pool.used_bytes()),
             format_size(pool.capacity_bytes()), format_size(pool.granted_bytes()));

  print_vms(vms_in(view), kScreenLines - std::min(kScreenLines, lines.size() + kSummaryLines));
}

Result<> status(const Options& options) {
  const auto admin = Admin::open_with_any_key(options.cluster);
  if (!admin) return fail(admin);
  const ClusterView view = (*admin)->view_with_all_vms();
  const std::vector<Problem> problems = find_problems(view);
  (options.json ? print_json : print_summary)(view, problems);
  constexpr int kUnhealthy = 2;  // 1 means that the command itself has failed.
  if (!options.json && !is_healthy(problems)) throw CLI::RuntimeError(kUnhealthy);
  return {};
}

const Command kStatus([](CLI::App& program) {
  CLI::App& command =
      add_command(program, "status", "Say whether the cluster is healthy, and what to do if not",
                  "tierswap status --cluster /var/tmp/cluster");
  const auto options = std::make_shared<Options>();
  add_cluster_option(command, options->cluster);
  command.add_flag("--json", options->json,
                   "Print everything as JSON, and exit with 0 even if unhealthy, not with 2");
  on_run(command, [options] { return status(*options); });
});

}  // namespace
}  // namespace tierswap
