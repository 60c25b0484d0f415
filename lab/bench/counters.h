// What the daemons count, summed over any number of them.
#pragma once

#include <sys/types.h>

#include <array>

#include "base/histogram.h"
#include "format/status.pb.h"

namespace tierswap {

struct Counters {
  enum Count : uint8_t {
    dram_swap_ins,  // The first three of each kind are in the order of Tier.
    local_swap_ins,
    pool_swap_ins,
    refused,
    nvm_written,
    cleaned,
    demoted,
    promoted,
    compacted,
    repaired,
    pingpong,
    prefetched,
    prefetches_used,
    cpu_ns,
    pool_cpu_ns,  // The pool nodes' part of that.
    kCounts
  };
  enum Latency : uint8_t { dram_demand, local_demand, pool_demand, swap_out, grant, kLatencies };

  std::array<uint64_t, kCounts> counts{};
  std::array<Histogram, kLatencies> latencies;

  uint64_t prefetches_from(size_t tier) const {
    return counts[tier] - std::min(counts[tier], latencies[tier].count());
  }

  Counters& operator+=(const Counters& other);
  // What was counted after `earlier`, a former state of these counters.
  Counters since(const Counters& earlier) const;
};

Counters counters_of(const pb::HostStatus& host);
Counters counters_of(const pb::PoolNodeStatus& node);

// Zero if the process has gone.
Duration cpu_time_of(pid_t process);

}  // namespace tierswap
