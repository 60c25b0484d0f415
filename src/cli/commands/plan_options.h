// The options that size a cluster's nodes, which `up` and `init` share.
#pragma once

#include "admin/setup/plan.h"
#include "cli/command.h"
#include "host/placement/policy.h"

namespace tierswap {

inline void add_plan_options(CLI::App& command, ClusterPlan& plan) {
  add_size_option(command, "--host-dram", plan.host_dram, "Each host's DRAM tier");
  add_size_option(command, "--host-nvm", plan.host_nvm, "Each host's NVM");
  add_size_option(command, "--pool-node-nvm", plan.pool_node_nvm, "Each pool node's NVM");
  command.add_option("--sharing", plan.sharing,
                     "What paged guests may borrow: machine (the default), all, dram-tier or none");
  command.add_option("--guest-group", plan.guest_group,
                     "The group that QEMU runs in, such as libvirt-qemu");
  command.add_option("--policy", plan.policy, "The placement policy: " + policy_names());
  command.add_option("--overbook", plan.overbook, "Quotas may add up to this many times the space")
      ->capture_default_str();
  command.add_option("--threads", plan.threads,
                     "Each host's worker threads; by default they follow its cores");
  const auto add_latency = [&](const char* name, Duration& latency, const char* help) {
    command
        .add_option_function<uint32_t>(
            name, [&latency](uint32_t us) { latency = us * 1us; }, help)
        ->default_str(std::to_string(latency / 1us));
  };
  add_latency("--nvm-read-us", plan.nvm_read_latency, "Latency added to each NVM read");
  add_latency("--nvm-write-us", plan.nvm_write_latency, "Latency added to each durable write");
  command.add_flag(
      "--nvm-direct,!--no-nvm-direct", plan.nvm_direct,
      plan.nvm_direct ? "Bypass the page cache, as by default" : "Bypass the page cache");
}

}  // namespace tierswap
