#include "commands/sim_space.h"

#include <spdlog/spdlog.h>

#include "host/placement/policy.h"
#include "io/linux/cores.h"
#include "sim/run/seeds.h"
#include "sim/space/scenario_files.h"
#include "sim/space/space_run.h"
#include "sim/violation.h"

namespace tierswap {
namespace {

struct Options {
  std::string seeds = "1..100";
  uint32_t jobs = allowed_cores();
  sim::DrawnScenario::Choices choices;
  std::string folder;
  bool verbose = false;
};

std::map<std::string, sim::AccessPattern::Kind> patterns_by_name() {
  std::map<std::string, sim::AccessPattern::Kind> patterns;
  for (uint32_t i = 0; i < sim::AccessPattern::kKinds; ++i) {
    const auto kind = static_cast<sim::AccessPattern::Kind>(i);
    patterns.emplace(name_of(kind), kind);
  }
  return patterns;
}

// This runs in a process of its own, which a broken promise ends.
void run_and_judge(const sim::DrawnScenario& scenario) {
  const sim::SpaceFigures figures = sim::run_in_simulator(scenario);
  fmt::print("seed {}: {}: {}\n", scenario.seed, scenario.describe(), figures.describe());
  std::fflush(stdout);
  if (scenario.fullness <= sim::kPromisedFullness && !figures.are_as_promised()) {
    sim::violation("guests were refused or kept waiting while room remained");
  }
}

Result<> run(const Options& options) {
  const auto seeds = sim::SeedRange::parse(options.seeds);
  if (!seeds) return fail(seeds);
  if (options.choices.policy && !make_policy(*options.choices.policy)) {
    return fail(Code::invalid, "--policy must be " + policy_names());
  }
  const auto draw = [&](uint64_t seed) { return sim::DrawnScenario::draw(seed, options.choices); };
  if (options.verbose || !options.folder.empty()) {
    if (seeds->count() > 1) return fail(Code::invalid, "name just one seed");
    if (!options.folder.empty()) return write_scenario_files(draw(seeds->first), options.folder);
    spdlog::set_level(spdlog::level::debug);
    run_and_judge(draw(seeds->first));
    return {};
  }

  uint64_t failed = 0;
  const auto run_seed = [&](uint64_t seed) {
    run_and_judge(draw(seed));
    return uint64_t{0};
  };
  sim::run_seeds(*seeds, options.jobs, run_seed, [&](const sim::SeedOutcome& outcome) {
    if (outcome.failure.empty()) return true;
    ++failed;
    fmt::print("seed {} FAILED: {}\n", outcome.seed, outcome.failure);
    std::fflush(stdout);
    return true;
  });
  if (failed > 0) {
    return fail(Code::no_space, fmt::format("{} of {} scenarios failed", failed, seeds->count()));
  }
  fmt::print("{} scenarios passed\n", seeds->count());
  return {};
}

}  // namespace

CLI::App& add_space_command(CLI::App& sim) {
  CLI::App& command =
      add_command(sim, "space", "Draw scenarios from seeds, and judge how full tiers bear them",
                  "tierswap sim space --seeds 1..100");
  auto options = std::make_shared<Options>();
  command.add_option("--seeds", options->seeds, "FIRST..LAST, or one seed")->capture_default_str();
  command.add_option("--jobs", options->jobs, "Seeds to run at once; by default one for each core")
      ->check(CLI::Range(1, 1024));
  command.add_option("--scale", options->choices.scale, "Multiplies every size")
      ->check(CLI::Range(1, 1024));
  command.add_option("--fullness", options->choices.fullness, "In place of the drawn one")
      ->check(CLI::Range(0.1, 1.5));
  command.add_option("--pattern", options->choices.pattern, "Of every guest, likewise")
      ->transform(CLI::CheckedTransformer(patterns_by_name()));
  command.add_option("--policy", options->choices.policy, "Of every host, likewise");
  command.add_option("--write", options->folder,
                     "Run nothing, and write one seed's scenario into this folder, for `bench`");
  command.add_flag("-v,--verbose", options->verbose, "Log how full one seed's nodes are");
  on_run(command, [options] { return run(*options); });
  return command;
}

}  // namespace tierswap
