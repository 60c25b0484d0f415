// One guest's figures. They live in memory shared with the benchmark, so that they outlast a guest
// that hangs or dies. The guest writes them. While it lives, others read only the atomic fields.
#pragma once

#include <array>
#include <atomic>

#include "base/histogram.h"
#include "replay/stall_timeline.h"
#include "replay/wait_cause.h"

namespace tierswap {

// A histogram with no pointers in it, so that it can live in shared memory.
class FlatHistogram {
 public:
  void record(Duration time) {
    ++counts_[Histogram::bucket_of(time)];
    max_ = std::max(max_, time);
    sum_ += time;
  }

  Histogram to_histogram() const {
    Histogram histogram{.max = max_, .sum = sum_};
    for (uint32_t bucket = 0; bucket < counts_.size(); ++bucket) {
      if (counts_[bucket] > 0) histogram.buckets[bucket] = counts_[bucket];
    }
    return histogram;
  }

 private:
  std::array<uint64_t, Histogram::kBuckets> counts_{};
  Duration max_{};
  Duration sum_{};
};

// The part of a guest's stall that has one cause.
struct CauseTally {
  CauseTally& operator+=(const CauseTally& other) {
    stalled += other.stalled;
    in_long_waits += other.in_long_waits;
    waits += other.waits;
    return *this;
  }

  Duration stalled{};
  Duration in_long_waits{};  // Of Recorder::kLongWait or more, with all their causes.
  uint64_t waits = 0;
};

struct Tally {
  enum class Phase : uint8_t { attaching, ready, warmed, verified, stopped_at_lost_page, failed };

  std::atomic<Phase> phase = Phase::attaching;
  std::array<char, 300> why_stopped{};
  std::atomic<Time> started = kNever;
  std::atomic<Time> trace_ended = kNever;

  // Of the whole run.
  std::atomic<Time> access_began = kNever;  // kNever between accesses.
  std::atomic<Duration> waited{};
  std::atomic<uint64_t> accesses = 0;
  std::atomic<uint64_t> wrong = 0;
  std::atomic<uint64_t> lost = 0;
  uint64_t all_refusals = 0;
  uint64_t unverified_pages = 0;
  uint64_t peak_resident_bytes = 0;
  uint64_t events = 0;  // Recorded, or dropped for want of room.

  // Of the measured part.
  Duration stalled{};
  StallTimeline timeline;
  std::array<CauseTally, kWaitCauses.size()> causes{};
  Duration trace_replayed{};  // In the time that it would take with no stall.
  uint64_t refusals = 0;
  uint64_t dirty_pages = 0;
  uint64_t used_prefetches = 0;
  FlatHistogram faults;
  FlatHistogram swap_outs;
  // How late each sleep ended. That is no stall, so a pager's use of cores could hide there.
  FlatHistogram late_wake_ups;
};

}  // namespace tierswap
