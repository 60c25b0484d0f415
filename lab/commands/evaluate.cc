#include <fmt/format.h>

#include "cli/command.h"
#include "model/evaluation.h"

namespace tierswap {
namespace {

struct Options {
  std::string scenario;
  std::vector<std::string> policies{"naive", "heat", std::string(kOptimum)};
  bool has_accessed_bits = false;
};

Result<> run(const Options& options) {
  auto scenario = load_scenario(options.scenario);
  if (!scenario) return fail(scenario);
  const auto evaluations =
      evaluate(*scenario, options.policies,
               options.has_accessed_bits ? Tracking::accessed_bits : Tracking::unmapping);
  if (!evaluations) return fail(evaluations);
  fmt::print("{}", describe(*scenario, *evaluations));
  return {};
}

const Command kEvaluate([](CLI::App& program) {
  CLI::App& command =
      add_command(program, "evaluate", "Compare placement policies on a model, with no cluster",
                  "tierswap evaluate workloads/steady.toml");
  auto options = std::make_shared<Options>();
  command.add_option("scenario", options->scenario, "A scenario, as for bench")->required();
  command.add_option("--policy", options->policies, "Which to compare")
      ->delimiter(',')
      ->capture_default_str();
  command.add_flag("--accessed-bits", options->has_accessed_bits,
                   "Model a kernel with idle page tracking");
  on_run(command, [options] { return run(*options); });
});

}  // namespace
}  // namespace tierswap
