#include "cli/commands/advise.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "admin/admin.h"
#include "advice/advice.h"
#include "base/size.h"
#include "registry/names.h"

namespace tierswap {
namespace {

struct Options {
  std::string cluster;
  bool json = false;
};

void print_headroom(const Advice& advice) {
  static constexpr auto kRow = "{:<9} {:>9} {:>9} {:>9} {:>11}\n";
  fmt::print(kRow, "HOST", "DRAM", "PROMISED", "NEEDED", "HEADROOM");
  uint64_t headroom = 0;
  for (const Advice::Host& host : advice.hosts) {
    headroom += host.headroom_bytes;
    const auto size = [&](uint64_t bytes) {
      return host.capacity_bytes > 0 ? format_size(bytes) : "?";
    };
    fmt::print(kRow, host_name(host.id), size(host.capacity_bytes), size(host.promised_bytes),
               size(host.needed_bytes),
               host.why_closed.empty() ? size(host.headroom_bytes) : host.why_closed);
  }
  fmt::print(kRow, "all", "", "", "", format_size(headroom));
}

std::string how_to_entitle(const Advice::Step& step) {
  std::string options = fmt::format("--resident {}MiB", step.resident_bytes / kMiB);
  if (step.maximum_bytes > 0) options += fmt::format(" --max {}MiB", step.maximum_bytes / kMiB);
  if (step.vm_there.empty()) return "give its VM there " + options + ", with `vm set`";
  return fmt::format("tierswap vm set {} {}", step.vm_there, options);
}

void print_steps(const Advice& advice) {
  for (const Advice::Step& step : advice.steps) {
    const std::string command = how_to_entitle(step);
    if (step.from == step.to) {
      fmt::print("Give {} more of {}: {}\n", step.vm, host_name(step.to), command);
    } else {
      fmt::print("Move {} from {} ({}) to {}{}\n", step.vm, host_name(step.from), step.reason,
                 host_name(step.to), step.resident_bytes > 0 ? ", then: " + command : "");
    }
  }
  for (const uint32_t id : advice.unrelieved)
    fmt::print("No other host has headroom for {}guests of {}\n",
               advice.steps.empty() ? "" : "further ", host_name(id));
  if (advice.steps.empty() && advice.unrelieved.empty()) fmt::print("No VM needs to move\n");
}

Result<> print_advice(const Options& options) {
  const auto admin = Admin::open(options.cluster);
  if (!admin) return fail(admin);
  const Advice advice = advise((*admin)->patient_view().hosts);
  if (std::ranges::none_of(advice.hosts, &Advice::Host::capacity_bytes))
    return fail(Code::unreachable, "no host tells of its memory; see `tierswap status`");
  if (options.json) {
    fmt::print("{}\n", advice_json(advice).dump(2));
    return {};
  }
  print_headroom(advice);
  fmt::print("\n");
  print_steps(advice);
  return {};
}

}  // namespace

CLI::App& define_host_advise(CLI::App& host) {
  CLI::App& command =
      add_command(host, "advise", "Show the hosts' headroom of DRAM, and which VMs to move where",
                  "tierswap host advise --cluster ./cluster");
  const auto options = std::make_shared<Options>();
  add_cluster_option(command, options->cluster);
  command.add_flag("--json", options->json, "Print JSON");
  on_run(command, [options] { return print_advice(*options); });
  return command;
}

}  // namespace tierswap
