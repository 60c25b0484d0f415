#include <fmt/core.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "admin/forecast/forecast.h"
#include "base/limits.h"
#include "base/size.h"
#include "cli/command.h"
#include "host/config/host_config.h"
#include "host/daemon/guest_limits.h"
#include "host/daemon/vm_sockets.h"

namespace tierswap {
namespace {

constexpr uint64_t kMinSize = 4 * kMiB;
constexpr uint64_t kMaxSize = 65536 * kGiB;

struct Options {
  Deployment deployment;
  uint64_t request_memory = HostConfig().request_memory;
  bool json = false;
};

uint64_t whole(double bytes) { return std::llround(bytes); }
std::string size(double bytes) { return format_size(whole(bytes)); }

nlohmann::ordered_json pool_as_json(const Forecast& it) {
  return {{"grantable_bytes", whole(it.pool_grantable)},
          {"reserved_bytes", whole(it.pool_reserved)},
          {"used_bytes", whole(it.pool_used)},
          {"read_bytes_per_second", whole(it.pool_reads)},
          {"written_bytes_per_second", whole(it.pool_writes)},
          {"storm_written_bytes_per_second", whole(it.storm_pool_writes)},
          {"intake_bytes_per_second", whole(it.pool_intake)},
          {"node_cores", it.pool_node_cores},
          {"least_nodes", it.least_pool_nodes},
          {"rebuild_seconds", whole(it.rebuild_seconds)},
          {"node_memory_bytes", whole(it.pool_node_memory)},
          {"disk_writes_per_day", it.pool_disk_writes_per_day}};
}

nlohmann::ordered_json as_json(const Deployment& deployment, const Forecast& it) {
  return {{"fits", it.fits},
          {"overflows", it.overflows},
          {"rebuilds", it.rebuilds},
          {"backed_after_loss", it.backed_after_loss},
          {"least_overbook", it.least_overbook},
          {"vm_quota_bytes", whole(it.vm_quota)},
          {"swapped_bytes", whole(it.swapped)},
          {"host",
           {{"swapped_bytes", whole(it.host_swapped)},
            {"dram_bytes", whole(it.host_in_dram)},
            {"nvm_bytes", whole(it.host_in_nvm)},
            {"index_bytes", whole(it.host_memory)},
            {"disk_writes_per_day", it.host_disk_writes_per_day}}},
          {"pool", deployment.has_pool() ? pool_as_json(it) : nlohmann::ordered_json()}};
}

void print_verdict(const Deployment& deployment, const Forecast& it) {
  const char* room = deployment.has_pool() ? "NVM or pool nodes" : "NVM";
  if (it.fits) {
    fmt::print("FITS: all {} VMs would be admitted.\n", deployment.vms);
  } else if (it.least_overbook == 0) {
    fmt::print("DOES NOT FIT: on a host, {}.\n", it.host_refusal);
  } else {
    fmt::print("DOES NOT FIT: add {}, or admit the VMs with --overbook {:.2f}.\n", room,
               it.least_overbook);
  }
  if (it.overflows)
    fmt::print("Every tier would fill up, and swap-outs be refused; add {}.\n", room);
}

void print_pools_verdict(const Deployment& deployment, const Forecast& it) {
  if (!it.overflows && !it.rebuilds) {
    fmt::print("A lost pool node's copies would have nowhere to go; add a pool node.\n");
  } else if (!it.overflows && it.fits && deployment.overbook == 1) {
    fmt::print("After the loss of a pool node, {} quota would still be backed.\n",
               it.backed_after_loss ? "every" : "not every");
  }
  if (deployment.pool_nodes < it.least_pool_nodes) {
    fmt::print("The pool may be too busy to answer faults quickly; use {} pool nodes.\n",
               it.least_pool_nodes);
  }
}

void row(const char* name, const std::string& text) { fmt::print("{:14}{}\n", name, text); }

void print_pools_figures(const Deployment& deployment, const Forecast& it) {
  const auto rate = [&](double total) {
    return fmt::format("{}/s ({}/s a node)", size(total), size(total / deployment.pool_nodes));
  };
  row("Pool", fmt::format("{} used and {} reserved, of {} that it can grant", size(it.pool_used),
                          size(it.pool_reserved), size(it.pool_grantable)));
  row("Pool reads", "up to " + rate(it.pool_reads));
  row("Pool writes", "up to " + rate(it.pool_writes));
  row("In a storm", rate(it.storm_pool_writes) + ", once local NVM is full");
  row("Pool intake", "about " + rate(it.pool_intake) + "; a faster storm slows its guests");
  row("Pool cores",
      fmt::format("up to {:.1f} a node with paged RAM, outside a storm", it.pool_node_cores));
  if (it.rebuilds) {
    row("Rebuild", fmt::format("{:.0f} min after losing a pool node", it.rebuild_seconds / 60));
  }
}

void print_figures(const Deployment& deployment, const Forecast& it) {
  row("Swapped out", fmt::format("{}: {} a VM, {} a host", size(it.swapped), size(it.vm_swapped),
                                 size(it.host_swapped)));
  row("Quota", size(it.vm_quota) + " a VM");
  row("Each host", fmt::format("{} in its {} of NVM, {} of that cached", size(it.host_in_nvm),
                               format_size(deployment.host_nvm), size(it.host_in_dram)));
  std::string wear =
      fmt::format("up to {:.1f} whole disks a day on a host", it.host_disk_writes_per_day);
  std::string memory = fmt::format("up to {} on a host", size(it.host_memory));
  if (deployment.has_pool()) {
    print_pools_figures(deployment, it);
    wear += fmt::format(", {:.1f} on a pool node", it.pool_disk_writes_per_day);
    memory += fmt::format(", {} on a pool node", size(it.pool_node_memory));
  }
  row("Wear", wear);
  row("Index memory", memory);
}

// A host's front ends admit VMs too, before its shard does.
void add_request_limit(const Options& options, Forecast& it) {
  const uint64_t vms = divide_up(options.deployment.vms, options.deployment.hosts);
  const uint64_t bytes = vms * VmSockets::kMaxRequestBytes;
  if (bytes <= options.request_memory) return;
  it.fits = false;
  it.least_overbook = 0;
  it.host_refusal =
      fmt::format("the requests of {} VMs may take {}; raise `request_memory` from {}", vms,
                  format_size(bytes), format_size(options.request_memory));
}

// A host decides this when the guest starts.
Result<uint64_t> quota_of_guest(const Deployment& deployment) {
  pb::GuestStart start;
  start.mutable_limits()->set_quota_bytes(deployment.vm_quota);
  const Result<pb::GuestRecord> guest =
      plan_ram(start, std::nullopt, deployment.vm_memory, deployment.overcommit);
  if (!guest) return fail(guest);
  const uint64_t quota = guest->limits().quota_bytes();
  if (deployment.vm_quota == 0 || quota == deployment.vm_quota) return quota;
  return fail(
      Code::invalid,
      fmt::format("a host would not page such a guest with a quota of {}; its default is {}",
                  format_size(deployment.vm_quota), format_size(quota)));
}

Result<> plan(const Options& options) {
  Deployment deployment = options.deployment;
  if (deployment.pool_nodes == 1)
    return fail(Code::invalid,
                "the pool keeps two copies of everything; give it two nodes or none");
  for (const uint64_t bytes :
       {deployment.vm_memory, deployment.host_nvm, deployment.pool_node_nvm}) {
    if (bytes >= kMinSize && bytes <= kMaxSize) continue;
    return fail(Code::invalid, fmt::format("memory and NVM must each be from {} to {}",
                                           format_size(kMinSize), format_size(kMaxSize)));
  }
  if (deployment.vm_memory > kMaxVmBytes) {
    return fail(Code::invalid, fmt::format("a VM has at most {}", format_size(kMaxVmBytes)));
  }
  const Result<uint64_t> quota = quota_of_guest(deployment);
  if (!quota) return fail(quota);
  deployment.vm_quota = *quota;
  Forecast it = forecast(deployment);
  add_request_limit(options, it);
  if (options.json) {
    fmt::print("{}\n", as_json(deployment, it).dump(2));
  } else {
    print_verdict(deployment, it);
    if (deployment.has_pool()) print_pools_verdict(deployment, it);
    fmt::print("\n");
    print_figures(deployment, it);
  }
  return {};
}

const Command kPlan([](CLI::App& program) {
  CLI::App& command =
      add_command(program, "plan", "Work out whether a cluster fits, and its traffic and wear",
                  "tierswap plan --hosts 1000 --vms 30000 --pool-nodes 20");
  auto options = std::make_shared<Options>();
  Deployment& deployment = options->deployment;
  add_number_option(command, "--hosts", deployment.hosts, {1, 1e5}, "Hosts");
  add_number_option(command, "--vms", deployment.vms, {1, 1e6}, "VMs on all of them");
  add_memory_option(command, "--vm-memory", deployment.vm_memory, "Each guest's memory");
  add_number_option(command, "--overcommit", deployment.overcommit, {1, 100},
                    "Guest memory over the RAM that holds it");
  add_size_option(command, "--quota", deployment.vm_quota,
                  "Each VM's, if `vm add` gives it. By default, what a libvirt domain gets");
  add_size_option(command, "--host-dram", deployment.host_dram, "Each host's DRAM tier");
  add_size_option(command, "--host-nvm", deployment.host_nvm, "Each host's NVM");
  add_size_option(command, "--index-memory", deployment.index_memory, "Each host's `index_memory`");
  add_size_option(command, "--request-memory", options->request_memory,
                  "Each host's `request_memory`");
  add_number_option(command, "--pool-nodes", deployment.pool_nodes, {0, 1000},
                    "Pool nodes; 0 for no pool");
  add_size_option(command, "--pool-node-nvm", deployment.pool_node_nvm, "Each pool node's NVM");
  add_number_option(command, "--overbook", deployment.overbook, {1, 1000},
                    "Quotas may add up to this many times the space");
  add_number_option(command, "--compression", deployment.compression, {1, 100},
                    "How many times smaller a page becomes");
  add_number_option(command, "--swaps", deployment.swaps_per_second, {0, 1e7},
                    "A host's swap-ins a second, and its swap-outs");
  add_number_option(command, "--storm-vms", deployment.storm_vms, {0, 1e6},
                    "VMs that spike at once");
  add_size_option(command, "--storm-rate", deployment.storm_bytes_per_minute,
                  "What each of them swaps out in a minute");
  command.add_flag("--json", options->json, "Print JSON");
  on_run(command, [options] { return plan(*options); });
});

}  // namespace
}  // namespace tierswap
