// Limits the evictions that all of a host's memory guests have in flight, which bounds the memory
// that they take and the time for which each one queues. The shard owns it, and only the shard's
// loop may use it.
//
// It widens on a drive whose syncs are slow, so that their latency does not limit the rate. It
// narrows ahead of time as local NVM fills up, since the pool may be far slower. What it widens by
// must fit the share of the host's memory that the MemoryBudget keeps from entitlements.
//
// A guest may have as many in flight as the window has room left for, which is the dynamic
// threshold of a switch's shared buffer. So busy guests end up with equal shares, and one more
// share stays free for a guest that has been calm.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>

#include "format/record.h"
#include "host/swap/tuning.h"

namespace tierswap {

class EvictionWindow {
 public:
  // How long the drive took over the last commit, and over the last sync that carried no data.
  struct DriveTimes {
    Duration commit{};
    Duration sync{};
  };

  // `room` says how many more pages local NVM can take before any must leave it.
  EvictionWindow(std::function<DriveTimes()> times, std::function<int64_t()> room)
      : times_(std::move(times)), room_(std::move(room)) {}

  // Zero stands for no limit. A snapshot is a record, and its page's contents for the DRAM tier.
  void set_dram(uint64_t bytes) {
    const uint64_t pages =
        bytes / tuning::kCgroupBytesPerReservedByte / (kMaxRecordBytes + kPageSize);
    affordable_pages_ = bytes == 0 ? INFINITY : static_cast<double>(pages);
  }
  void on_begun(uint32_t pages) { in_flight_ += pages; }
  void on_ended(uint32_t pages) { in_flight_ -= pages; }

  // A guest may begin more evictions while it has fewer than this in flight. It is never zero, so
  // no guest depends on the end of another's.
  uint32_t share() const {
    const double pages = std::clamp(static_cast<double>(room_()), tuning::kMinEvictionWindowPages,
                                    tuning::kMaxEvictionWindowPages + pages_for_syncs());
    return static_cast<uint32_t>(std::max(pages - in_flight_, tuning::kMinEvictionSharePages));
  }

 private:
  // A swap-out waits for the commit under way and then for its own, which is four syncs. Once the
  // data takes as long as those, the drive's bandwidth is the limit, and more would only queue.
  double pages_for_syncs() const {
    const auto [commit, sync] = times_();
    const Duration for_data = std::max(commit - 2 * sync, Duration());
    return std::clamp(tuning::kPeakEvictionRate * seconds(4 * sync - for_data), 0.0,
                      std::min(tuning::kMaxEvictionPagesForSyncs, affordable_pages_));
  }

  std::function<DriveTimes()> times_;
  std::function<int64_t()> room_;
  double affordable_pages_ = INFINITY;
  uint32_t in_flight_ = 0;
};

}  // namespace tierswap
