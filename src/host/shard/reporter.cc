#include "host/shard/reporter.h"

#include <algorithm>

#include "base/limits.h"
#include "format/histogram.h"
#include "host/store/backing.h"

namespace tierswap {
namespace {

pb::TierStatus tier_status(const ShardStats::Reads& reads, uint64_t used, uint64_t capacity) {
  pb::TierStatus status;
  status.set_capacity_bytes(capacity);
  status.set_used_bytes(used);
  status.set_swap_ins(reads.swap_ins);
  *status.mutable_demand_swap_in() = encode(reads.demand);
  return status;
}

uint64_t unreachable_bytes(SegmentTable& segments, const PoolLinks& links) {
  const auto answers = [&](PoolNodeId node) {
    const Link link = links.find(node);
    return link && link->writes.responsive();
  };
  uint64_t bytes = 0;
  for (const auto& [name, handle] : segments.by_name()) {
    const Segment& segment = segments.at(handle);
    if (std::ranges::none_of(segment.holders, answers)) bytes += segment.live_bytes;
  }
  return bytes;
}

}  // namespace

Reporter::Reporter(Machine machine, const ShardStats& stats, const Journal& journal)
    : nvm_bytes_(machine.nvm.size()),
      stats_(stats),
      journal_(journal),
      refused_(machine.loop, kTroubleWindow, [&] { return stats.refused; }),
      lost_reads_(machine.loop, kTroubleWindow, [&] { return stats.lost_reads; }),
      corruptions_(machine.loop, kTroubleWindow, [&] { return stats.corrupt_reads; }),
      pingpong_(machine.loop, kTroubleWindow, [&] { return stats.pingpong_bytes; }),
      written_(machine.loop, kTroubleWindow, [&] { return journal.written_bytes(); }) {}

pb::ShardStatus Reporter::status(Tiers tiers, const PoolLinks& links,
                                 const Admission& admission) const {
  pb::ShardStatus status;
  status.set_serving(true);
  for (const Link& link : links.all()) {
    if (link->writes.responsive()) status.add_reachable_pool_nodes(link->member.id());
  }
  for (const auto& [name, vm] : admission.vms()) *status.add_vms() = vm.status();
  for (const auto& [id, vm] : tiers.index.vms()) {
    status.set_index_bytes(status.index_bytes() + vm.table.memory_bytes());
  }
  const Footprint charged = total_footprint(tiers.index);
  status.set_charged_memory_bytes(charged.memory_bytes);
  status.set_charged_journal_bytes(journal_room(charged, nvm_bytes_));
  status.set_journal_bytes((journal_.extent_count() - journal_.data_extents()) *
                           journal_.extent_bytes());
  add_tiers(tiers, links, status);
  add_counts(status);
  *status.mutable_recent() = recent();
  return status;
}

void Reporter::add_tiers(Tiers tiers, const PoolLinks& links, pb::ShardStatus& status) const {
  *status.mutable_dram() = tier_status(tiers.stats.reads(Tier::dram), tiers.dram.used_bytes(),
                                       tiers.dram.capacity_bytes());

  const uint64_t records = tiers.index.local_live_bytes();
  *status.mutable_local() =
      tier_status(tiers.stats.reads(Tier::local), records + journal_.log_bytes(), nvm_bytes_);
  status.set_local_record_bytes(records);
  status.set_local_room_bytes(tiers.local.room_bytes());

  uint64_t granted = 0;
  for (const Link& link : links.all()) granted += link->credit.granted_bytes();
  *status.mutable_pool() =
      tier_status(tiers.stats.reads(Tier::pool), 2 * tiers.index.segments().bytes(), granted);
  status.set_unreachable_pool_bytes(unreachable_bytes(tiers.index.segments(), links));
}

void Reporter::add_counts(pb::ShardStatus& status) const {
  *status.mutable_swap_out() = encode(stats_.swap_out);
  *status.mutable_grant() = encode(stats_.grant);
  status.set_refused(stats_.refused);
  status.set_lost_reads(stats_.lost_reads);
  status.set_corrupt_reads(stats_.corrupt_reads);
  status.set_nvm_written_bytes(journal_.written_bytes());
  status.set_cleaned_bytes(stats_.cleaned_bytes);
  status.set_demoted_bytes(stats_.demoted_bytes);
  status.set_promoted_bytes(stats_.promoted_bytes);
  status.set_compacted_bytes(stats_.compacted_bytes);
  status.set_pingpong_bytes(stats_.pingpong_bytes);
}

pb::Troubles Reporter::recent() const {
  pb::Troubles troubles;
  troubles.set_refused(refused_.lately());
  troubles.set_lost_reads(lost_reads_.lately());
  troubles.set_corruptions(corruptions_.lately());
  troubles.set_pingpong_bytes(pingpong_.lately());
  troubles.set_nvm_written_bytes(written_.lately());
  return troubles;
}

}  // namespace tierswap
