// What one generator has counted. It lies in memory that is shared with the benchmark, which reads
// only the atomic fields until the generator is done.
#pragma once

#include "replay/run_clock.h"
#include "replay/tally.h"

namespace tierswap {

// A page is done if it is finished within this time of being due.
inline constexpr Duration kFleetDeadline = 1s;

enum class Work : uint8_t { pool_read, pool_change, local_write, storm_write };
inline constexpr std::array kWorkNames{"pool_reads", "pool_changes", "local_writes",
                                       "storm_writes"};

// Of the measured time, in pages.
struct WorkFigures {
  uint64_t offered = 0;
  uint64_t done = 0;
  uint64_t finished = 0;  // However late.
  FlatHistogram latency;
};

struct RequestCount {
  uint64_t count = 0;
  uint64_t bytes = 0;
  FlatHistogram latency;  // Of those that got a reply.
};
// By the position of the body among the fields of pb::Request.
using RequestCounts = std::array<RequestCount, 64>;

// Of the work that fell due in one second.
struct SecondFigures {
  uint64_t offered = 0;
  uint64_t done = 0;
  Duration longest_read{};
  Duration longest_write{};
  uint64_t uploaded_bytes = 0;  // By storm senders, in that second.
  // Of the reads that were sent then, and got a reply.
  Duration slowest_reply{};
  uint32_t slowest_node = 0;
};
inline constexpr size_t kMaxFleetSeconds = 3600;

struct GeneratorFigures {
  enum class Phase : uint8_t { filling, ready, checked };

  // Null outside the measured time.
  SecondFigures* second_of(const RunClock& clock, Time time) {
    return clock.measures(time) ? &timeline.at((time - clock.measured_from()) / 1s) : nullptr;
  }

  std::atomic<Phase> phase = Phase::filling;
  std::atomic<uint64_t> progress = 0;  // It rises as pages are written or checked.

  // Of the whole run.
  uint64_t checked = 0;
  uint64_t wrong = 0;
  uint64_t lost = 0;
  uint64_t refused = 0;
  uint64_t uploaded_bytes = 0;  // By storm senders, counting one copy.
  FlatHistogram uploads;        // Of each of their segments, with its wait for a permit.

  // Of the measured time.
  std::array<WorkFigures, kWorkNames.size()> work;
  RequestCounts requests;
  std::array<SecondFigures, kMaxFleetSeconds> timeline;
  FlatHistogram probes;  // See ReadProbe.
  FlatHistogram lag;     // How late the generator woke to offer work.
};

}  // namespace tierswap
