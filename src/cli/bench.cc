#include <fmt/core.h>

#include <fstream>

#include "bench/benchmark.h"
#include "bench/floor.h"
#include "cli/command.h"
#include "io/linux/fd.h"
#include "placement/policy.h"

namespace tierswap {
namespace {

struct Arguments {
  std::string scenario;
  std::string json;
  std::string html;
  std::string guests;
  std::string policy;
  bool floor = false;
  BenchOptions options;
};

// Finds out before a long run, not after it.
Result<> check_writable(const std::string& path) {
  const std::filesystem::path folder =
      std::filesystem::absolute(path.empty() ? "." : path).parent_path();
  if (path.empty() || access(path.c_str(), W_OK) == 0 || access(folder.c_str(), W_OK) == 0)
    return {};
  return fail_errno("cannot write " + path);
}

Result<> save(const std::string& path, std::string (*render)(const Report&), const Report& report) {
  if (path.empty() || (std::ofstream(path) << render(report) << std::flush)) return {};
  return fail_errno("cannot write " + path);
}

Result<> publish(const Report& report, const Arguments& arguments) {
  fmt::print("{}", as_text(report));
  std::fflush(stdout);
  Result<> saved = save(arguments.json, as_json, report);
  if (saved) saved = save(arguments.html, as_html, report);
  if (report.broken_promises.empty()) return saved;
  return fail(Code::corrupt, "a promise was broken: " + report.broken_promises[0]);
}

Result<> bench_floor(const Arguments& arguments) {
  const std::filesystem::path folder = arguments.options.directory;
  const std::vector<FloorRow> rows = measure_floor(folder.empty() ? "/var/tmp" : folder);
  fmt::print("{}", floor_table(rows));
  const std::string& path = arguments.json;
  if (path.empty() || (std::ofstream(path) << floor_json(rows) << std::flush)) return {};
  return fail_errno("cannot write " + path);
}

Result<> bench(Arguments arguments) {
  if (arguments.floor) return bench_floor(arguments);
  if (arguments.scenario.empty()) {
    return fail(Code::invalid, "name a scenario, such as workloads/smoke.toml, or give --floor");
  }
  if (!arguments.policy.empty() && make_policy(arguments.policy) == nullptr) {
    return fail(Code::invalid, "there is no policy " + arguments.policy + "; use heat or naive");
  }
  if (!arguments.guests.empty()) {
    arguments.options.guests = arguments.guests == "nbd" ? GuestKind::nbd : GuestKind::memory;
  }
  for (const std::string& output : {arguments.json, arguments.html}) {
    if (auto writable = check_writable(output); !writable) return writable;
  }
  auto scenario = load_scenario(arguments.scenario);
  if (!scenario) return fail(scenario);
  scenario->cluster.policy = arguments.policy;
  const auto report = run_benchmark(*scenario, arguments.options);
  return report ? publish(*report, arguments) : fail(report);
}

const Command kBench([](CLI::App& program) {
  CLI::App& command =
      add_command(program, "bench", "Runs a scenario's guests and faults, and checks every page",
                  "tierswap bench workloads/steady.toml --json steady.json --html steady.html");
  auto arguments = std::make_shared<Arguments>();
  auto* scenario =
      command.add_option("scenario", arguments->scenario, "A TOML file; see workloads/README.md")
          ->type_name("FILE");
  command
      .add_flag("--floor", arguments->floor,
                "Time this machine's bare fault, sync and round trip instead")
      ->excludes(scenario);
  command.add_option("--json", arguments->json, "Write the figures here")->type_name("FILE");
  command.add_option("--html", arguments->html, "Write a page of charts here")->type_name("FILE");
  command
      .add_option("--guests", arguments->guests, "Default: memory, where userfaultfd is allowed")
      ->check(CLI::IsMember({"memory", "nbd"}));
  auto* policy = command.add_option("--policy", arguments->policy, "heat (the default) or naive");
  command
      .add_option("--peer", arguments->options.peer,
                  "Run this in tierswap's place. linux and zswap need root, and change the "
                  "machine's swap settings while they run")
      ->check(CLI::IsMember({"nbdkit", "qemu-nbd", "linux", "zswap"}))
      ->excludes(policy);
  command.add_option("--dir", arguments->options.directory, "Put the data under this folder")
      ->type_name("DIR");
  command.add_flag("--keep", arguments->options.keep_data, "Leave the data and the nodes' logs");
  on_run(command, [arguments] { return bench(*arguments); });
});

}  // namespace
}  // namespace tierswap
