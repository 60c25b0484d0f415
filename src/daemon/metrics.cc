#include "daemon/metrics.h"

#include <prometheus/text_serializer.h>

#include <limits>
#include <map>

#include "base/limits.h"
#include "format/histogram.h"

namespace tierswap {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;
using prometheus::MetricType;

constexpr std::array<Duration, 11> kBounds = {25us,   50us, 100us, 250us, 500us, 1ms,
                                              2500us, 10ms, 50ms,  1s,    10s};

Labels operator+(Labels labels, prometheus::ClientMetric::Label more) {
  labels.push_back(std::move(more));
  return labels;
}

class Sheet {
 public:
  // A name that ends in _total is a counter's.
  void number(const std::string& name, const char* help, const Labels& labels, auto value) {
    auto& metric =
        add(name, help, name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge, labels);
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }

  void times(const std::string& name, const char* help, const Labels& labels,
             const pb::Histogram& encoded) {
    const Histogram times = decode(encoded);
    auto& histogram = add(name, help, MetricType::Histogram, labels).histogram;
    histogram.sample_count = times.count();
    histogram.sample_sum = seconds(times.sum);
    for (const Duration bound : kBounds)
      histogram.bucket.push_back({times.count_within(bound), seconds(bound)});
    histogram.bucket.push_back({times.count(), std::numeric_limits<double>::infinity()});
  }

  std::string text() const {
    std::vector<prometheus::MetricFamily> families;
    for (const auto& [name, family] : families_) families.push_back(family);
    return prometheus::TextSerializer().Serialize(families);
  }

 private:
  prometheus::ClientMetric& add(const std::string& name, const char* help, MetricType type,
                                const Labels& labels) {
    auto& family =
        families_.try_emplace(name, prometheus::MetricFamily{"tierswap_" + name, help, type, {}})
            .first->second;
    family.metric.emplace_back().label = labels;
    return family.metric.back();
  }

  std::map<std::string, prometheus::MetricFamily> families_;
};

void add_tier(Sheet& sheet, const Labels& labels, const pb::TierStatus& tier) {
  sheet.number("tier_capacity_bytes", "The tier's size.", labels, tier.capacity_bytes());
  sheet.number("tier_used_bytes", "What the tier holds.", labels, tier.used_bytes());
  sheet.number("swap_ins_total", "Pages read from the tier, prefetches included.", labels,
               tier.swap_ins());
  sheet.times("swap_in_seconds", "Swap-ins that a guest waited for.", labels,
              tier.demand_swap_in());
}

void add_vm(Sheet& sheet, const pb::VmStatus& vm) {
  const Labels labels = {{"vm", vm.spec().name()}};
  sheet.number("vm_quota_bytes", "The most that the VM may have swapped out.", labels,
               vm.spec().quota_bytes());
  sheet.number("vm_swap_ins_total", "The VM's swap-ins.", labels, vm.swap_ins());
  sheet.number("vm_swap_outs_total", "The VM's swap-outs.", labels, vm.swap_outs());
  sheet.number("vm_wait_seconds_total", "Time that the guest was seen waiting.", labels,
               seconds(Duration(vm.wait_ns())));
  for (const auto& [tier, pages] : {std::pair{"dram", vm.dram_pages()},
                                    {"local", vm.local_pages()},
                                    {"pool", vm.pool_pages()}}) {
    sheet.number("vm_stored_bytes", "The VM's pages in the tier, uncompressed.",
                 labels + Labels::value_type{"tier", tier}, pages * kPageSize);
  }
}

void add_shard(Sheet& sheet, const Labels& labels, const pb::ShardStatus& shard) {
  using Label = Labels::value_type;
  add_tier(sheet, labels + Label{"tier", "dram"}, shard.dram());
  add_tier(sheet, labels + Label{"tier", "local"}, shard.local());
  add_tier(sheet, labels + Label{"tier", "pool"}, shard.pool());
  sheet.number("local_record_bytes", "What pages take of local NVM.", labels,
               shard.local_record_bytes());
  sheet.number("local_room_bytes", "What the journal and the reserves leave to pages.", labels,
               shard.local_room_bytes());
  sheet.times("swap_out_seconds", "From choosing a page to its acknowledgement.", labels,
              shard.swap_out());
  sheet.times("grant_seconds", "Requests for pool space.", labels, shard.grant());
  sheet.number("refused_total", "Swap-outs that were refused.", labels, shard.refused());
  sheet.number("lost_reads_total", "Reads of pages with no copy left.", labels, shard.lost_reads());
  sheet.number("corruptions_total", "Checks that stored bytes failed.", labels,
               shard.corrupt_reads());
  sheet.number("nvm_written_bytes_total", "All that was written to NVM here.", labels,
               shard.nvm_written_bytes());
  sheet.number("pingpong_bytes_total", "Moves back to a tier that was just left.", labels,
               shard.pingpong_bytes());
  sheet.number("index_bytes", "Memory for page tables and heat.", labels, shard.index_bytes());
  sheet.number("reachable_pool_nodes", "Pool nodes that answer.", labels,
               shard.reachable_pool_nodes_size());
  for (const auto& [cause, bytes] : {std::pair{"cleaning", shard.cleaned_bytes()},
                                     {"demotion", shard.demoted_bytes()},
                                     {"promotion", shard.promoted_bytes()},
                                     {"compaction", shard.compacted_bytes()}}) {
    sheet.number("moved_bytes_total", "Written to move stored pages.",
                 labels + Label{"cause", cause}, bytes);
  }
  Duration waited{};
  for (const pb::VmStatus& vm : shard.vms()) waited += Duration(vm.wait_ns());
  sheet.number("vms", "VMs served.", labels, shard.vms_size());
  sheet.number("wait_seconds_total", "Time that the present guests were seen waiting.", labels,
               seconds(waited));
}

Checkup conclude(Sheet& sheet, std::string trouble) {
  sheet.number("serving", "1 once the node has recovered and caught up.", {}, trouble.empty());
  return {std::move(trouble), sheet.text()};
}

}  // namespace

Checkup checkup_of(const pb::HostStatus& host, bool each_vm) {
  Sheet sheet;
  std::string trouble;
  for (int id = 0; id < host.shards_size(); ++id) {
    const pb::ShardStatus& shard = host.shards(id);
    if (!shard.serving()) {
      trouble = "waiting for " + shard.waiting_for();
      continue;
    }
    add_shard(sheet, {{"shard", std::to_string(id)}}, shard);
    if (!each_vm) continue;
    for (const pb::VmStatus& vm : shard.vms()) add_vm(sheet, vm);
  }
  return conclude(sheet, trouble);
}

Checkup checkup_of(const pb::PoolNodeStatus& node) {
  Sheet sheet;
  sheet.number("pool_capacity_bytes", "What the node can grant.", {}, node.capacity_bytes());
  sheet.number("pool_granted_bytes", "What it has granted.", {}, node.granted_bytes());
  sheet.number("pool_used_bytes", "What it holds.", {}, node.used_bytes());
  sheet.number("pool_single_copy_bytes", "What no other node is known to hold.", {},
               node.single_copy_bytes());
  sheet.number("pool_repaired_bytes_total", "Copied to restore two copies.", {},
               node.repaired_bytes());
  sheet.number("corruptions_total", "Checks that stored bytes failed.", {},
               node.corrupt_segments());
  sheet.number("nvm_written_bytes_total", "All that was written to NVM here.", {},
               node.nvm_written_bytes());
  return conclude(sheet, node.caught_up() ? "" : "waiting for " + node.waiting_for());
}

}  // namespace tierswap
