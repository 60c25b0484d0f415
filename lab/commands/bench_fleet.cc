#include "commands/bench_fleet.h"

#include <fmt/core.h>

#include "bench/start_time.h"
#include "commands/output_file.h"
#include "fleet/fleet_record.h"
#include "fleet/local_fleet.h"

namespace tierswap {
namespace {

constexpr std::pair<double, double> kHostBounds{1, 4096};

struct Arguments {
  FleetOptions options;
  std::string json;
  FleetPart part;
  std::vector<std::string> records;
};

Result<FleetReport> run_or_merge(const Arguments& arguments) {
  if (!arguments.records.empty()) return merge_fleet_records(arguments.records);
  if (arguments.part.record.empty()) return run_local_fleet(arguments.options);
  return run_fleet_part(arguments.options, arguments.part);
}

Result<> bench_fleet(const Arguments& arguments) {
  for (const std::string& output : {arguments.json, arguments.part.record.string()}) {
    if (auto writable = check_writable(output); !writable) return writable;
  }
  const Result<FleetReport> report = run_or_merge(arguments);
  if (!report) return fail(report);
  fmt::print("{}", fleet_text(*report));
  std::fflush(stdout);
  Result<> saved = save(arguments.json, fleet_json, *report);
  if (saved && !arguments.part.record.empty()) saved = save_fleet_record(arguments.part, *report);
  if (report->wrong + report->lost == 0) return saved;
  return fail(Code::corrupt, "a promise was broken: pages were wrong or lost");
}

// Those that decide how large the pool must be.
void add_size_options(CLI::App& command, FleetOptions& options) {
  command
      .add_option_function<std::string>(
          "--guests", [&](const std::string& kind) { options.has_swap_disks = kind == "nbd"; },
          "The kind that the hosts run")
      ->check(CLI::IsMember({"memory", "nbd"}))
      ->default_str("memory");
  add_number_option(command, "--vms", options.vms, {1, 30},
                    "That share each host's pages and load");
  command.add_flag("--storm", options.storm, "A quarter of the hosts overflow into the pool");
  add_number_option(command, "--senders", options.senders, {0, kHostBounds.second},
                    "Further hosts that storm cheaply, by only uploading segments");
  add_size_option(command, "--host-nvm", options.host_nvm, "Of each host, held in memory");
  add_size_option(command, "--storm-nvm", options.storm_nvm, "The least of a host that storms")
      ->needs("--storm");
  add_size_option(command, "--pool-node-nvm", options.pool_node_nvm,
                  "Of each pool node; 0 for plenty");
}

void add_init_command(CLI::App& fleet) {
  CLI::App& command =
      add_command(fleet, "init", "Write the keys and configs for a run across machines",
                  "tierswap bench fleet init --emulate 100 --dir ./cluster --etcd 10.0.0.1 \\\n"
                  "      --pool-nodes 10.0.0.2,10.0.0.3 --hosts 10.0.1.1,10.0.1.2");
  const auto options = std::make_shared<FleetOptions>();
  const auto init = std::make_shared<InitOptions>();
  add_number_option(command, "--emulate", options->hosts, kHostBounds,
                    "Hosts in all, spread over the machines of --hosts");
  add_size_options(command, *options);
  add_init_options(command, *init);
  on_run(command, [=] { return init_fleet(*init, *options); });
}

void add_part_options(CLI::App& command, Arguments& arguments) {
  CLI::App& group = *command.add_option_group("Across machines");
  FleetPart& part = arguments.part;
  auto* machine =
      group.add_option("--part", part.machine, "Run this machine's part")->type_name("MACHINE");
  for (auto* needed :
       {group.add_option("--cluster", part.cluster, "The folder that `bench fleet init` made")
            ->type_name("DIR"),
        group.add_option("--start-at", part.start_at, "The Unix time at which the warm-up starts")
            ->type_name("SECONDS"),
        group.add_option("--record", part.record, "Write the part's figures here")
            ->type_name("FILE")}) {
    machine->needs(needed->needs(machine));
  }
  group.add_option("--cue", part.cue, kCueHelp)->type_name("FILE")->needs(machine);
  for (const char* local :
       {"--hosts", "--pool-nodes", "--pool-node-nvm", "--pool-cores", "--kill-at"})
    machine->excludes(command.get_option(local));
  group.add_option("--merge", arguments.records, "Report on the records of all the parts")
      ->type_name("FILE")
      ->excludes(machine);
}

}  // namespace

void add_fleet_command(CLI::App& bench) {
  CLI::App& command =
      add_command(bench, "fleet", "Put the load of many hosts on real pool nodes and etcd",
                  "tierswap bench fleet --hosts 100 --pool-nodes 4 --json fleet.json");
  const auto arguments = std::make_shared<Arguments>();
  FleetOptions& options = arguments->options;
  add_number_option(command, "--hosts", options.hosts, kHostBounds, "Hosts to emulate");
  add_number_option(command, "--pool-nodes", options.pool_nodes, {2, 20}, "All on one disk");
  add_size_options(command, options);
  add_number_option(command, "--rate", options.rate, {10, 100'000},
                    "Pool pages that each host reads a second, and changes");
  add_number_option(command, "--storm-rate", options.storm_rate, {64, 1'000'000},
                    "New pages a second on each host that storms, and each sender");
  add_size_option(command, "--sender-size", options.sender_bytes, "What each sender stores")
      ->needs("--senders");
  add_number_option(command, "--seconds", options.seconds, {1, kMaxFleetSeconds},
                    "How long to measure");
  add_number_option(command, "--warmup", options.warmup_seconds, {0, 3600},
                    "Seconds of the steady load before that");
  command
      .add_option("--kill-at", options.kill_at_second,
                  "Kill a pool node this long after the warm-up's start; repair begins 10 s later")
      ->type_name("SECONDS");
  add_number_option(command, "--pool-cores", options.pool_cores, {0, 1024},
                    "Cores that only the pool nodes use; 0 for no limit");
  add_number_option(command, "--generators", options.generators, {0, 4096},
                    "Processes that run the hosts; 0 for one on each core");
  command.add_option("--json", arguments->json, "Write the figures here")->type_name("FILE");
  command.add_option("--dir", options.directory, "Put the data under this folder")
      ->type_name("DIR");
  command.add_flag("--keep", options.keep_data, "Leave the data and the logs");
  add_part_options(command, *arguments);
  add_init_command(command);
  on_run(command, [arguments, &command]() -> Result<> {
    if (command.count("--storm-rate") > 0 &&
        command.count("--storm") + command.count("--senders") == 0)
      return fail(Code::invalid, "--storm-rate requires --storm or --senders");
    return command.get_subcommands().empty() ? bench_fleet(*arguments) : Result<>();
  });
}

}  // namespace tierswap
