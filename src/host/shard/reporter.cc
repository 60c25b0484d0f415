#include "host/shard/reporter.h"

#include <algorithm>

#include "base/limits.h"
#include "format/histogram.h"
#include "host/shard/tuning.h"
#include "host/store/capacity.h"

namespace tierswap {
namespace {

pb::TierStatus tier_status(const SwapStats::Reads& reads, uint64_t used, uint64_t capacity) {
  pb::TierStatus status;
  status.set_capacity_bytes(capacity);
  status.set_used_bytes(used);
  status.set_swap_ins(reads.swap_ins);
  *status.mutable_demand_swap_in() = encode(reads.demand_latency);
  return status;
}

uint64_t unreachable_bytes(SegmentTable& segments, const PoolLinks& links) {
  const auto answers = [&](PoolNodeId node) {
    const Link link = links.find(node);
    return link && link->is_up();
  };
  uint64_t bytes = 0;
  for (const auto& [holders, live_bytes] : segments.live_bytes_by_holders()) {
    if (std::ranges::none_of(holders, answers)) bytes += live_bytes;
  }
  return bytes;
}

uint64_t inventory_age_ms(const PoolLinks& links, Time now) {
  Time oldest = now;
  for (const Link& link : links.all()) {
    if (!link->is_up()) continue;
    if (!link->inventory_began) return UINT64_MAX;
    oldest = std::min(oldest, *link->inventory_began);
  }
  return std::chrono::ceil<std::chrono::milliseconds>(now - oldest).count();
}

}  // namespace

Reporter::Reporter(Machine machine, const ShardStats& stats, const Journal& journal, Index& index,
                   const DramTier& dram, const LocalLog& local)
    : loop_(machine.loop),
      nvm_bytes_(machine.nvm.size()),
      stats_(stats),
      journal_(journal),
      index_(index),
      dram_(dram),
      local_(local),
      refused_(machine.loop, kRecentWindow, [&] { return stats.swaps.refused; }),
      lost_reads_(machine.loop, kRecentWindow, [&] { return stats.swaps.lost_reads; }),
      corruptions_(machine.loop, kRecentWindow, [&] { return stats.corruptions(); }),
      pingpong_(machine.loop, kRecentWindow, [&] { return stats.mover.pingpong_bytes; }),
      written_(machine.loop, kRecentWindow, [&] { return journal.written_bytes(); }) {}

pb::ShardStatus Reporter::status(const PoolLinks& links, const Admission& admission) const {
  pb::ShardStatus status;
  status.set_serving(true);
  for (const Link& link : links.all()) {
    if (link->is_up()) status.add_reachable_pool_nodes(link->member.id());
  }
  for (const auto& [name, vm] : admission.vms()) *status.add_vms() = vm->status();
  for (const auto& [id, vm] : index_.vms()) {
    status.set_index_bytes(status.index_bytes() + vm.table.memory_bytes());
  }
  const Footprint charged = total_footprint(index_);
  status.set_charged_memory_bytes(charged.memory_bytes);
  status.set_charged_journal_bytes(journal_room(charged, nvm_bytes_));
  status.set_journal_bytes((journal_.extent_count() - journal_.data_extents()) *
                           journal_.extent_bytes());
  status.set_room_bytes(admission.room_bytes());
  if (hangs_.has_hung(journal_.persisting_since()))
    status.set_disk_fault("does not finish a write");
  add_tiers(links, status);
  add_counts(status);
  *status.mutable_recent() = recent();
  return status;
}

void Reporter::add_tiers(const PoolLinks& links, pb::ShardStatus& status) const {
  *status.mutable_dram() =
      tier_status(stats_.swaps.reads(Tier::dram), dram_.used_bytes(), dram_.capacity_bytes());

  const uint64_t records = index_.local_live_bytes();
  *status.mutable_local() =
      tier_status(stats_.swaps.reads(Tier::local), records + journal_.log_bytes(), nvm_bytes_);
  status.set_local_record_bytes(records);
  status.set_local_room_bytes(local_.room_bytes());

  uint64_t granted = 0;
  for (const Link& link : links.all()) granted += link->credit.granted_bytes();
  *status.mutable_pool() =
      tier_status(stats_.swaps.reads(Tier::pool), 2 * index_.segments().bytes(), granted);
  status.set_unreachable_pool_bytes(unreachable_bytes(index_.segments(), links));
  status.set_inventory_age_ms(inventory_age_ms(links, loop_.now()));
}

void Reporter::add_counts(pb::ShardStatus& status) const {
  *status.mutable_swap_out() = encode(stats_.swaps.swap_out_latency);
  *status.mutable_grant() = encode(stats_.grant_latency);
  status.set_refused(stats_.swaps.refused);
  status.set_prefetched_pages(stats_.swaps.prefetches.fetched);
  status.set_used_prefetched_pages(stats_.swaps.prefetches.used);
  status.set_former_vms_wait_ns(stats_.swaps.wait_of_former_vms.count());
  status.set_lost_reads(stats_.swaps.lost_reads);
  status.set_corrupt_reads(stats_.corruptions());
  status.set_nvm_written_bytes(journal_.written_bytes());
  status.set_cleaned_bytes(stats_.mover.cleaned_bytes);
  status.set_demoted_bytes(stats_.mover.demoted_bytes);
  status.set_promoted_bytes(stats_.mover.promoted_bytes);
  status.set_compacted_bytes(stats_.mover.compacted_bytes);
  status.set_pingpong_bytes(stats_.mover.pingpong_bytes);
}

pb::RecentCounters Reporter::recent() const {
  pb::RecentCounters recent;
  recent.set_refused(refused_.recent());
  recent.set_lost_reads(lost_reads_.recent());
  recent.set_corruptions(corruptions_.recent());
  recent.set_pingpong_bytes(pingpong_.recent());
  recent.set_nvm_written_bytes(written_.recent());
  return recent;
}

}  // namespace tierswap
