#include <fmt/core.h>

#include "bench/drive/steady_drives.h"
#include "bench/local/benchmark.h"
#include "bench/local/pool_intake.h"
#include "bench/parts/merge.h"
#include "bench/parts/part.h"
#include "bench/primitives.h"
#include "bench/start_time.h"
#include "cli/cluster/init_options.h"
#include "cli/cluster/local_cluster.h"
#include "commands/bench_fleet.h"
#include "commands/output_file.h"
#include "host/placement/policy.h"

namespace tierswap {
namespace {

const std::map<std::string, GuestKind> kGuestKinds{
    {"memory", GuestKind::memory}, {"nbd", GuestKind::nbd}, {"kvm", GuestKind::kvm}};

struct Arguments {
  std::string scenario;
  std::string json;
  std::string html;
  std::string guests;
  std::string policy;
  Variation variation;
  bool primitives = false;
  BenchOptions options;
  PartOptions part;
  std::vector<std::string> records;
};

Result<> publish(const Report& report, const Arguments& arguments) {
  fmt::print("{}", as_text(report));
  std::fflush(stdout);
  Result<> saved = save(arguments.json, as_json, report);
  if (saved) saved = save(arguments.html, as_html, report);
  if (report.broken_promises.empty()) return saved;
  return fail(Code::corrupt, "a promise was broken: " + report.broken_promises[0]);
}

Result<> bench_primitives(const Arguments& arguments) {
  const std::filesystem::path folder = arguments.options.directory;
  const std::vector<PrimitiveRow> rows = measure_primitives(folder.empty() ? "/var/tmp" : folder);
  fmt::print("{}", primitives_table(rows));
  return save(arguments.json, primitives_json, rows);
}

Result<> bench(Arguments arguments) {
  if (arguments.primitives) return bench_primitives(arguments);
  if (arguments.scenario.empty()) {
    return fail(Code::invalid,
                "name a scenario, such as workloads/smoke.toml, or give --primitives");
  }
  if (!arguments.policy.empty() && make_policy(arguments.policy) == nullptr) {
    return fail(Code::invalid,
                "there is no policy " + arguments.policy + "; use " + policy_names());
  }
  if (!arguments.guests.empty()) {
    arguments.options.guests = kGuestKinds.at(arguments.guests);
  }
  for (const std::string& output :
       {arguments.json, arguments.html, arguments.part.record.string()}) {
    if (auto writable = check_writable(output); !writable) return writable;
  }
  auto scenario = load_scenario(arguments.scenario, arguments.variation);
  if (!scenario) return fail(scenario);
  scenario->cluster.policy = arguments.policy;
  if (!arguments.part.name.empty()) {
    return run_part(*scenario, arguments.part,
                    arguments.options.guests.value_or(GuestKind::memory));
  }
  const auto report = arguments.records.empty() ? run_benchmark(*scenario, arguments.options)
                                                : merge_parts(*scenario, arguments.records);
  return report ? publish(*report, arguments) : fail(report);
}

void add_variation_options(CLI::App& command, Variation& variation) {
  command
      .add_option("--limits", variation.limits,
                  "fixed (the default): each guest has its own memory; shared: they lend it; "
                  "capped: the default sharing, under a cap of as much memory")
      ->check(CLI::IsMember(std::vector<std::string>(kLimitsNames.begin(), kLimitsNames.end())));
  command
      .add_option("--overcommit", variation.overcommit,
                  "Give each guest this many times the memory that it may keep resident")
      ->type_name("RATIO")
      ->check(CLI::Range(1.0, 100.0));
  command.add_flag("--bare-disk", variation.bare_disk,
                   "Bypass the page cache, and add no latency to the disk's own");
}

Result<> init_for_scenario(const std::string& file, const Variation& variation,
                           const InitOptions& options) {
  const auto scenario = load_scenario(file, variation);
  if (!scenario) return fail(scenario);
  const auto workload = Workload::load(*scenario);
  if (!workload) return fail(workload);
  const ClusterPlan plan = plan_that_admits(*scenario, workload->guests());
  if (options.machines.hosts.size() != plan.hosts ||
      options.machines.pool_nodes.size() != plan.pool_nodes) {
    return fail(Code::invalid, fmt::format("{} needs {} hosts and {} pool nodes; name that many",
                                           file, plan.hosts, plan.pool_nodes));
  }
  return init_cluster(options, plan);
}

void add_init_command(CLI::App& bench) {
  CLI::App& command =
      add_command(bench, "init", "Like `tierswap init`, with the nodes sized for a scenario",
                  "tierswap bench init workloads/demo.toml --dir ./cluster --etcd 10.0.0.1 \\\n"
                  "      --pool-nodes 10.0.0.1,10.0.0.2,10.0.0.3 --hosts 10.0.1.1,10.0.1.2");
  const auto scenario = std::make_shared<std::string>();
  const auto variation = std::make_shared<Variation>();
  const auto options = std::make_shared<InitOptions>();
  command.add_option("scenario", *scenario, "A TOML file")->type_name("FILE")->required();
  add_variation_options(command, *variation);
  add_init_options(command, *options);
  on_run(command, [=] { return init_for_scenario(*scenario, *variation, *options); });
}

void add_intake_command(CLI::App& bench) {
  CLI::App& command = add_command(bench, "intake", "Measure how much pool nodes can store a second",
                                  "tierswap bench intake --threads 4");
  const auto options = std::make_shared<IntakeOptions>();
  add_number_option(command, "--nodes", options->nodes, {2, 20}, "Pool nodes, all on one disk");
  add_number_option(command, "--threads", options->threads, {0, 64},
                    "Of each node; 0 for its default");
  add_number_option(command, "--senders", options->senders, {1, 32}, "Threads that act as hosts");
  add_size_option(command, "--segment", options->segment_bytes, "The size of each segment");
  add_number_option(command, "--seconds", options->seconds, {1, 600}, "How long to send");
  command.add_flag("--direct,!--buffered", options->direct,
                   "Whether the nodes bypass the page cache");
  command.add_option("--dir", options->directory, "Put the data under this folder")
      ->type_name("DIR");
  on_run(command, [options]() -> Result<> {
    const Result<std::string> report = measure_pool_intake(*options);
    if (!report) return fail(report);
    fmt::print("{}", *report);
    return {};
  });
}

void add_drive_options(CLI::App& command, DriveOptions& drives) {
  auto* steady = command.add_flag("--steady-drive", drives.is_steady,
                                  "In place of the disk, use " + SteadyDrives::describe());
  for (const char* other : {"--bare-disk", "--dir", "--merge", "--part", "--peer"})
    steady->excludes(other);
  add_size_option(command, "--pool-rate", drives.pool_rate,
                  "While measuring, the pool stores only so much of each host's a second")
      ->needs(steady);
}

void add_part_options(CLI::App& command, Arguments& arguments) {
  const auto add = [&](const char* name, auto& place, const char* type, const char* help) {
    return command.add_option(name, place, help)->type_name(type)->group("Across machines");
  };
  const auto ends_in_zst = [](const std::string& file) {
    return file.ends_with(".zst") ? "" : "the name must end in .zst";
  };
  PartOptions& options = arguments.part;
  auto* part = add("--part", options.name, "NAME", "Run this machine's part: host/N, or pool");
  for (auto* needed :
       {add("--cluster", options.cluster, "DIR", "The folder that `bench init` made"),
        add("--start-at", options.start_at, "SECONDS", "The Unix time at which every part starts"),
        add("--record", options.record, "FILE.zst", "Write what the part saw here")
            ->check(ends_in_zst)}) {
    part->needs(needed->needs(part));
  }
  add("--cue", options.cue, "FILE", kCueHelp)->needs(part);
  add("--history-dir", options.history_folder, "DIR",
      "Keep histories here, to check them after a crash")
      ->needs(part);
  add("--merge", arguments.records, "FILE.zst", "Report on the records of all the parts")
      ->excludes(part);
}

const Command kBench([](CLI::App& program) {
  CLI::App& command =
      add_command(program, "bench", "Run a scenario's guests and faults, and check every page",
                  "tierswap bench workloads/steady.toml --json steady.json --html steady.html");
  auto arguments = std::make_shared<Arguments>();
  auto* scenario =
      command.add_option("scenario", arguments->scenario, "A TOML file; see workloads/README.md")
          ->type_name("FILE");
  command
      .add_flag("--primitives", arguments->primitives,
                "Time this machine's bare fault, sync and round trip instead")
      ->excludes(scenario);
  command.add_option("--json", arguments->json, "Write the figures here")->type_name("FILE");
  command.add_option("--html", arguments->html, "Write a page of charts here")->type_name("FILE");
  command
      .add_option("--guests", arguments->guests, "Default: memory, where userfaultfd is allowed")
      ->check(CLI::IsMember(kGuestKinds));
  add_variation_options(command, arguments->variation);
  auto* policy =
      command.add_option("--policy", arguments->policy, policy_names() + "; heat by default");
  command
      .add_option("--peer", arguments->options.peer,
                  "Run this in tierswap's place. linux and zswap need root, and change the "
                  "machine's swap settings while they run")
      ->check(CLI::IsMember({"nbdkit", "qemu-nbd", "linux", "zswap"}))
      ->excludes(policy);
  command.add_option("--dir", arguments->options.directory, "Put the data under this folder")
      ->type_name("DIR");
  command.add_flag("--keep", arguments->options.keep_data, "Leave the data and the nodes' logs");
  add_part_options(command, *arguments);
  add_drive_options(command, arguments->options.drives);
  add_number_option(command, "--rest", arguments->options.rest_seconds, {0, 3600},
                    "Seconds to rest the disk after the warm-up. Its rate is then reported");
  command.get_option("--rest")->excludes("--steady-drive", "--part", "--merge");
  command.add_flag(kPinWaiverFlag, arguments->options.may_lose_pinned_stores, kPinWaiverHelp)
      ->excludes("--part");
  add_init_command(command);
  add_intake_command(command);
  add_fleet_command(command);
  on_run(command, [arguments, &command] {
    return command.get_subcommands().empty() ? bench(*arguments) : Result<>();
  });
});

}  // namespace
}  // namespace tierswap
