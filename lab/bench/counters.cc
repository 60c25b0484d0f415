#include "bench/counters.h"

#include <ctime>

#include "format/histogram.h"

namespace tierswap {

Counters& Counters::operator+=(const Counters& other) {
  for (size_t i = 0; i < kCounts; ++i) counts[i] += other.counts[i];
  for (size_t i = 0; i < kLatencies; ++i) latencies[i] += other.latencies[i];
  return *this;
}

Counters Counters::since(const Counters& earlier) const {
  Counters later;
  for (size_t i = 0; i < kCounts; ++i) {
    later.counts[i] = counts[i] - std::min(counts[i], earlier.counts[i]);
  }
  for (size_t i = 0; i < kLatencies; ++i) {
    later.latencies[i] = latencies[i].since(earlier.latencies[i]);
  }
  return later;
}

Counters counters_of(const pb::HostStatus& host) {
  Counters total;
  auto& [counts, latencies] = total;
  const pb::ShardStatus& shard = host.shard();
  for (size_t index = 0; const auto* tier : {&shard.dram(), &shard.local(), &shard.pool()}) {
    counts[index] += tier->swap_ins();
    latencies[index++] += decode(tier->demand_swap_in());
  }
  latencies[Counters::swap_out] += decode(shard.swap_out());
  latencies[Counters::grant] += decode(shard.grant());
  counts[Counters::refused] += shard.refused();
  counts[Counters::nvm_written] += shard.nvm_written_bytes();
  counts[Counters::cleaned] += shard.cleaned_bytes();
  counts[Counters::demoted] += shard.demoted_bytes();
  counts[Counters::promoted] += shard.promoted_bytes();
  counts[Counters::compacted] += shard.compacted_bytes();
  counts[Counters::prefetched] += shard.prefetched_pages();
  counts[Counters::prefetches_used] += shard.used_prefetched_pages();
  counts[Counters::pingpong] += shard.pingpong_bytes();
  return total;
}

Counters counters_of(const pb::PoolNodeStatus& node) {
  Counters total;
  total.counts[Counters::nvm_written] = node.nvm_written_bytes();
  total.counts[Counters::repaired] = node.repaired_bytes();
  return total;
}

Duration cpu_time_of(pid_t process) {
  clockid_t clock{};
  timespec used{};
  if (process == 0 || clock_getcpuclockid(process, &clock) != 0) return {};
  clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec);
}

}  // namespace tierswap
