#include "commands/sim_storm.h"

#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "sim/scale/storm_run.h"

namespace tierswap {
namespace {

struct Options {
  sim::Shape shape;
  std::string event = "power-loss";
  bool json = false;
};

const std::map<std::string, sim::Event> kEvents = {{"none", sim::Event::none},
                                                   {"power-loss", sim::Event::power_loss},
                                                   {"crash", sim::Event::crash},
                                                   {"add", sim::Event::add},
                                                   {"drain", sim::Event::drain}};

Result<> time_storm(Options options) {
  sim::Shape& shape = options.shape;
  shape.event = kEvents.at(options.event);
  if (shape.storm_hosts >= shape.hosts) {
    return fail(Code::invalid, "--storm-hosts must be below --hosts, to leave some bystanders");
  }
  if (shape.storm_vms > shape.storm_hosts * shape.vms_per_host) {
    return fail(Code::invalid, fmt::format("a host has {} VMs; lower --storm-vms or raise "
                                           "--storm-hosts",
                                           shape.vms_per_host));
  }
  nlohmann::ordered_json json;
  for (const auto& [name, value] : sim::run_storm(shape).all) {
    json[name] = value;
    if (!options.json) fmt::print("{:36} {:>10}\n", name, std::round(100 * value) / 100);
  }
  if (options.json) fmt::print("{}\n", json.dump(2));
  return {};
}

}  // namespace

CLI::App& add_storm_command(CLI::App& sim) {
  CLI::App& command = add_command(
      sim, "storm", "Time a storm in a simulated cluster of full size; by default Kestrel's",
      "tierswap sim storm --hosts 1000 --pool-nodes 20 --storm-hosts 250 --storm-vms 7500");
  auto options = std::make_shared<Options>();
  sim::Shape& shape = options->shape;
  add_number_option(command, "--hosts", shape.hosts, {2, 1e4}, "Hosts, of 30 VMs each");
  add_number_option(command, "--pool-nodes", shape.pool_nodes, {3, 100}, "Pool nodes");
  add_number_option(command, "--storm-hosts", shape.storm_hosts, {1, 1e4},
                    "Hosts on which VMs storm");
  add_number_option(command, "--storm-vms", shape.storm_vms, {1, 3e5}, "VMs that storm");
  add_number_option(command, "--seconds", shape.storm_seconds, {1, 60},
                    "How long each of them does");
  add_number_option(command, "--intensity", shape.intensity, {0.1, 20},
                    "Their rate, in GiB a minute");
  add_number_option(command, "--pool-size", shape.pool_size, {0.5, 10},
                    "The pool, in times what the guests need of it");
  command.add_option("--event", options->event, "What happens to a pool node at the peak")
      ->check(CLI::IsMember(kEvents))
      ->capture_default_str();
  command.add_option("--seed", shape.seed, "Seeds every random choice")->capture_default_str();
  command.add_flag("--json", options->json, "Print JSON");
  on_run(command, [options] { return time_storm(*options); });
  return command;
}

}  // namespace tierswap
