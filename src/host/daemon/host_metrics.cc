#include "host/daemon/host_metrics.h"

#include "api/resources.h"
#include "base/limits.h"
#include "host/daemon/tuning.h"
#include "host/pager/memory_endpoint.h"

namespace tierswap {
namespace {

using Labels = MetricSet::Labels;

constexpr std::array kShortages = {std::pair{"quota", pb::QUOTA}, std::pair{"room", pb::ROOM},
                                   std::pair{"pool", pb::POOL_ACCESS}};
constexpr std::array kThrottles = {std::pair{"swap_rate", pb::SWAP_RATE},
                                   std::pair{"write_budget", pb::WRITE_BUDGET}};
constexpr std::array kStallCauses = {
    std::pair{"memory", pb::MEMORY}, std::pair{"local_nvm", pb::LOCAL_NVM},
    std::pair{"free_space", pb::FREE_SPACE}, std::pair{"host_speed", pb::HOST_SPEED},
    std::pair{"pool_speed", pb::POOL_SPEED}};

Labels with(Labels labels, Labels::value_type extra) {
  labels.push_back(std::move(extra));
  return labels;
}

void add_tier(MetricSet& metrics, const Labels& labels, const pb::TierStatus& tier) {
  metrics.number("tier_capacity_bytes", "The tier's size.", labels, tier.capacity_bytes());
  metrics.number("tier_used_bytes", "What the tier holds.", labels, tier.used_bytes());
  metrics.number("swap_ins_total", "Pages read from the tier, prefetches included.", labels,
                 tier.swap_ins());
  metrics.histogram("swap_in_seconds", "Latency of the swap-ins that a guest waited for.", labels,
                    tier.demand_swap_in());
}

// By VM id. A hot-plugged DIMM has a VM of its own, and its guest's domain.
std::map<uint64_t, Labels> domains_of(const pb::ShardStatus& shard, const GuestRecords& records) {
  std::map<uint64_t, Labels> domains;
  for (const pb::VmStatus& vm : shard.vms()) {
    std::optional<pb::GuestRecord> record = records.read(vm.spec().name());
    if (!record || !is_record_of(vm.spec(), *record)) record.emplace();
    // A launcher may have named any text as the UUID.
    const std::string uuid = api::parse_uuid(record->start().uuid()).value_or("");
    const Labels domain = {{"domain", guest_name_of(vm.spec().name())},
                           {"uuid_prefix", uuid.substr(0, tuning::kPublicUuidCharacters)}};
    domains.try_emplace(vm.spec().id(), domain);
    for (const auto& [name, id] : record->dimms()) domains[id] = domain;
  }
  return domains;
}

void add_stall_causes(MetricSet& metrics, const Labels& labels, const pb::VmStatus& vm) {
  std::vector<const char*> causes;
  const auto note = [&](const auto& names, auto value) {
    for (const auto& [name, named] : names) {
      if (named == value) causes.push_back(name);
    }
  };
  note(kStallCauses, vm.stall_cause());
  note(kShortages, vm.shortage());
  note(kThrottles, vm.throttled_by());
  if (causes.empty()) causes.push_back("none");
  for (const char* cause : causes) {
    metrics.number("vm_stall_cause", "1 for each shortage or limit that keeps the guest waiting.",
                   with(labels, {"cause", cause}), 1);
  }
}

void add_vm(MetricSet& metrics, const Labels& labels, const pb::VmStatus& vm) {
  add_stall_causes(metrics, labels, vm);
  metrics.number("vm_quota_bytes", "The most that the VM may have swapped out.", labels,
                 vm.spec().quota_bytes());
  metrics.number("vm_entitlement_bytes", "The host memory that its paged guest is entitled to.",
                 labels, vm.resident_limit_bytes());
  metrics.number("vm_resident_bytes", "The host memory that its paged guest holds.", labels,
                 vm.memory().held_bytes());
  metrics.number("vm_working_set_bytes", "An estimate of the host memory that it needs.", labels,
                 vm.memory().working_set_bytes());
  metrics.number("vm_thrashing", "1 while its own demand for pages stalls the guest.", labels,
                 is_thrashing(vm) ? 1 : 0);
  metrics.number("vm_swap_ins_total", "The VM's swap-ins.", labels, vm.swap_ins());
  metrics.number("vm_swap_outs_total", "The VM's swap-outs.", labels, vm.swap_outs());
  metrics.number("vm_wait_seconds_total", "Time that the guest was seen waiting.", labels,
                 seconds(Duration(vm.wait_ns())));
  for (const auto& [tier, pages] : {std::pair{"dram", vm.dram_pages()},
                                    {"local", vm.local_pages()},
                                    {"pool", vm.pool_pages()}}) {
    metrics.number("vm_stored_bytes", "The VM's pages in the tier, uncompressed.",
                   with(labels, {"tier", tier}), pages * kPageSize);
  }
}

void add_memory(MetricSet& metrics, const Labels& labels, const pb::MemoryBudgetStatus& memory) {
  metrics.number("memory_budget_bytes", "The most DRAM that paged guests and the DRAM tier hold.",
                 labels, memory.budget_bytes());
  metrics.number("memory_capacity_bytes", "The DRAM that they may have.", labels,
                 memory.capacity_bytes());
  metrics.number("memory_promised_bytes", "The sum of their minimums.", labels,
                 memory.promised_bytes());
  metrics.number("memory_held_bytes", "What they hold.", labels, memory.held_bytes());
  metrics.number("memory_owed_bytes", "What they must give back before a lower budget is in force.",
                 labels, memory.owed_bytes());
  metrics.number("memory_spare_bytes", "What they could do without, within the stall target.",
                 labels, memory.spare_bytes());
}

void add_unpaged(MetricSet& metrics, std::span<const Qemu> qemus, const pb::ShardStatus& shard) {
  uint64_t bytes = 0;
  uint64_t guests = 0;
  for (const Qemu& qemu : qemus) {
    const Accounting seen = account_for(qemu, shard);
    bytes += seen.unpaged_bytes;
    guests += seen.vm.empty() ? 1 : 0;
  }
  metrics.number("memory_unpaged_bytes",
                 "What the host's QEMUs hold outside paging: unpaged RAM, and their own memory.",
                 {}, bytes);
  metrics.number("unpaged_guests", "QEMUs whose RAM is not paged.", {}, guests);
}

void add_shard(MetricSet& metrics, const Labels& labels, const pb::ShardStatus& shard) {
  add_tier(metrics, with(labels, {"tier", "dram"}), shard.dram());
  add_tier(metrics, with(labels, {"tier", "local"}), shard.local());
  add_tier(metrics, with(labels, {"tier", "pool"}), shard.pool());
  add_memory(metrics, labels, shard.memory());
  metrics.number("local_record_bytes", "Local NVM that live pages occupy.", labels,
                 shard.local_record_bytes());
  metrics.number("local_room_bytes", "Local NVM for pages, after the journal and the reserves.",
                 labels, shard.local_room_bytes());
  metrics.histogram("swap_out_seconds", "Latency from choosing a page to its acknowledgement.",
                    labels, shard.swap_out());
  metrics.histogram("grant_seconds", "Latency of requests for pool space.", labels, shard.grant());
  metrics.number("refused_total", "Swap-outs that were refused.", labels, shard.refused());
  metrics.number("lost_reads_total", "Reads of pages with no copy left.", labels,
                 shard.lost_reads());
  metrics.number("prefetched_pages_total", "Pages that prefetchers asked for.", labels,
                 shard.prefetched_pages());
  metrics.number("used_prefetched_pages_total",
                 "Prefetched pages that are known to have been used.", labels,
                 shard.used_prefetched_pages());
  metrics.number("corruptions_total", "Checksum failures in stored data.", labels,
                 shard.corrupt_reads());
  metrics.number("nvm_written_bytes_total", "Bytes written to this node's NVM.", labels,
                 shard.nvm_written_bytes());
  metrics.number("write_budget_bytes", "What may be written to it in a day, or 0.", labels,
                 shard.write_budget_bytes());
  metrics.number("pingpong_bytes_total", "Bytes moved back to a tier that they had just left.",
                 labels, shard.pingpong_bytes());
  metrics.number("index_bytes", "Memory for page tables and heat.", labels, shard.index_bytes());
  metrics.number("reachable_pool_nodes", "Pool nodes that answer.", labels,
                 shard.reachable_pool_nodes_size());
  metrics.number("lacks_third_record", "1 while changes to pool pages wait for a third record.",
                 labels, shard.lacks_third_record() ? 1 : 0);
  metrics.number("awaits_lease", "1 while clients of swap disks wait for the host's lease.", labels,
                 shard.awaits_lease() ? 1 : 0);
  for (const auto& [cause, bytes] : {std::pair{"cleaning", shard.cleaned_bytes()},
                                     {"demotion", shard.demoted_bytes()},
                                     {"promotion", shard.promoted_bytes()},
                                     {"compaction", shard.compacted_bytes()}}) {
    metrics.number("moved_bytes_total", "Bytes written to move stored pages.",
                   with(labels, {"cause", cause}), bytes);
  }
  for (const auto& [resource, shortage] : kShortages) {
    metrics.number("blocked_vms", "VMs that were just refused, or have waited a second, for this.",
                   with(labels, {"resource", resource}),
                   std::ranges::count(shard.vms(), shortage, &pb::VmStatus::shortage));
  }
  for (const auto& [limit, throttle] : kThrottles) {
    metrics.number("throttled_vms", "VMs whose swap-outs this limit has just delayed.",
                   with(labels, {"limit", limit}),
                   std::ranges::count(shard.vms(), throttle, &pb::VmStatus::throttled_by));
  }
  for (const auto& [resource, cause] : kStallCauses) {
    metrics.number("stalled_vms", "VMs that keep waiting, mostly for lack of this.",
                   with(labels, {"resource", resource}),
                   std::ranges::count(shard.vms(), cause, &pb::VmStatus::stall_cause));
  }
  Duration waited(shard.former_vms_wait_ns());
  for (const pb::VmStatus& vm : shard.vms()) waited += Duration(vm.wait_ns());
  metrics.number("vms", "VMs served.", labels, shard.vms_size());
  metrics.number("cut_off_guests", "Guests that are not attached to the daemon.", labels,
                 std::ranges::count_if(shard.vms(), &pb::VmStatus::cut_off));
  metrics.number("paused_guests", "Guests that QEMU has paused on an error from a swap disk.",
                 labels, std::ranges::count_if(shard.vms(), &pb::VmStatus::is_paused));
  metrics.number("unreadable_guests", "Guests that wait for a page which does not read right.",
                 labels, std::ranges::count_if(shard.vms(), [](const pb::VmStatus& vm) {
                   return vm.memory().has_unreadable_page();
                 }));
  metrics.number("wait_seconds_total", "Time that its guests, past and present, were seen waiting.",
                 labels, seconds(waited));
}

}  // namespace

Task<HealthReport> health_report(HostControl& control, bool each_vm, MetricSet metrics) {
  const Result<std::vector<Qemu>> qemus = co_await control.census().take_recent();
  const pb::HostStatus host = co_await control.status();
  const pb::ShardStatus& shard = host.shard();
  if (!shard.serving()) co_return metrics.report("waiting for " + shard.waiting_for());
  add_shard(metrics, {}, shard);
  if (qemus) add_unpaged(metrics, *qemus, shard);
  MetricSet of_vms;
  if (each_vm) {
    const std::map<uint64_t, Labels> domains = domains_of(shard, control.records());
    for (const pb::VmStatus& vm : shard.vms())
      add_vm(of_vms, with(domains.at(vm.spec().id()), {"vm", vm.spec().name()}), vm);
  }
  HealthReport report =
      metrics.report(shard.disk_fault().empty() ? "" : "its disk " + shard.disk_fault());
  (control.config().public_vm_metrics ? report.metrics : report.private_metrics) += of_vms.text();
  co_return report;
}

}  // namespace tierswap
