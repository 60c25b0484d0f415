#include "host/config/host_config.h"

#include <fmt/core.h>
#include <unistd.h>

#include "base/limits.h"

namespace tierswap {
namespace {

constexpr uint32_t kMaxThreads = 64;
// A page's location can name 2^23 extents, which have 2 MiB at most.
constexpr uint64_t kMaxNvmBytes = 16 * 1024 * kGiB;
// The DRAM tier allocates its empty hash tables at the start, a million of them for this size.
constexpr uint64_t kMaxDramBytes = 16 * 1024 * kGiB;
// By default, one part in so many of the machine's DRAM is left for the kernel, the hypervisors and
// the daemon. For Kestrel's hosts that is 21 GiB, of which page tables may take 7.
constexpr uint64_t kMemoryPerReserve = 16;

}  // namespace

std::optional<Sharing> parse_sharing(std::string_view name) {
  if (name == "none") return Sharing::none;
  if (name == "dram-tier") return Sharing::dram_tier;
  if (name == "all") return Sharing::all;
  if (name == "machine") return Sharing::machine;
  return std::nullopt;
}

uint64_t memory_for_guests(const HostConfig& config) {
  const uint64_t physical = ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE);
  return config.memory > 0 ? std::min(config.memory, physical)
                           : physical - physical / kMemoryPerReserve;
}

Settings settings_of(HostConfig& config) {
  return node_settings(config) +
         Settings{
             {"dram", &config.dram, "The size of the DRAM tier.", kRequired},
             {"memory", &config.memory,
              "The DRAM for paged guests and the DRAM tier together. 0: the machine's, less a "
              "sixteenth."},
             {"secret", &config.secret, "32 random bytes that encrypt every page. Back them up.",
              kRequired},
             {"sockets", &config.sockets,
              "The folder for the VMs' sockets. Empty: the runtime folder."},
             {"guest_group", &config.guest_group,
              "The group that QEMU runs in, such as libvirt-qemu. It may use this host's VMs, and "
              "add them for its guests. Empty: only the daemon's user may."},
             {"overcommit", &config.overcommit,
              "A libvirt domain has this many times the RAM that it may keep resident."},
             {"policy", &config.policy, "The placement policy: " + policy_names() + "."},
             {"sharing", &config.sharing,
              "What paged guests may borrow: machine (whatever it can spare), all (only each "
              "other's memory and the DRAM tier's), dram-tier or none."},
             {"stall_target", &config.stall_target,
              "The guests' mean stall, from 0 to 1, for which spare memory is estimated."},
             {"overbook", &config.overbook,
              "Quotas may add up to this many times the space behind them."},
             {"write_budget", &config.write_budget,
              "What may be written to NVM in a day. Beyond it, the heaviest writers are slowed. 0: "
              "no limit."},
             {"index_memory", &config.index_memory,
              "The most memory that VMs' page tables and pagers may be promised. 0: a quarter of "
              "`nvm`, and 256MiB."},
             {"threads", &config.threads,
              "How many compress and encrypt, besides each VM's own. 0: one for each core, from 2 "
              "to 8, or for every other core up to 16."},
             {"write_timeout_s", &config.write_timeout_s,
              "How long attempts to free space may fail before a swap disk's write is refused."},
             {"request_memory", &config.request_memory,
              "The most that all VMs' requests may hold. Each VM is charged 16 MiB of it."},
             {"has_pool", &config.has_pool,
              "Whether the cluster has pool nodes. If so, an etcd that lists none has forgotten "
              "them."},
             {"shield", &config.shield,
              "Whether to lock the daemon's memory, keep the OOM killer off it, and have that take "
              "guests last."},
             {"vm_metrics", &config.vm_metrics, "Whether the metrics include series for each VM."},
             {"public_vm_metrics", &config.public_vm_metrics,
              "Whether other machines get those series too. They name each VM, and need no key."},
         } +
         storage_settings(config);
}

Result<> check(const HostConfig& config) {
  if (config.threads > kMaxThreads)
    return fail(Code::invalid, fmt::format("`threads` must be at most {}", kMaxThreads));
  if (config.nvm > kMaxNvmBytes) return fail(Code::invalid, "`nvm` must be at most 16TiB");
  if (config.dram > kMaxDramBytes) return fail(Code::invalid, "`dram` must be at most 16TiB");
  if (config.write_budget != 0 && config.write_budget < kGiB)
    return fail(Code::invalid, "`write_budget` is for a whole day, and must be 0 or at least 1GiB");
  if (config.memory != 0 && config.memory < config.dram + kMiB)
    return fail(Code::invalid,
                "`memory` includes the DRAM tier, so it must exceed `dram`, or be 0");
  if (!(config.overbook >= 1)) return fail(Code::invalid, "`overbook` must be 1 or more");
  if (!(config.overcommit >= 1)) return fail(Code::invalid, "`overcommit` must be 1 or more");
  if (!(config.stall_target > 0 && config.stall_target < 1)) {
    return fail(Code::invalid, "`stall_target` must be above 0 and below 1");
  }
  if (!parse_sharing(config.sharing)) {
    return fail(Code::invalid, "`sharing` must be machine, all, dram-tier or none");
  }
  if (!make_policy(config.policy)) {
    return fail(Code::invalid,
                fmt::format("there is no policy '{}'; use {}", config.policy, policy_names()));
  }
  return check(static_cast<const StorageConfig&>(config));
}

}  // namespace tierswap
