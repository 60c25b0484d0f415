// Limits the evictions that all of a host's memory guests have in flight, which bounds the memory
// that they take and the time for which each one queues. The shard owns it, and only the shard's
// loop may use it.
//
// It narrows while swap-outs queue for a core or for room, since more of them would only wait too.
// As in TCP Vegas, the time that the disk itself takes does not count, so a slow disk keeps a wide
// window. It also narrows ahead of time as local NVM fills up, since the pool may be far slower.
//
// A guest may have as many in flight as the window has room left for, which is the dynamic
// threshold of a switch's shared buffer. So busy guests end up with equal shares, and one more
// share stays free for a guest that has been calm.
#pragma once

#include <algorithm>
#include <functional>

#include "host/swap/tuning.h"

namespace tierswap {

class EvictionWindow {
 public:
  // `commit_time` says how long the disk took over the last commit, and `room` how many more
  // pages local NVM can take before any must leave it.
  EvictionWindow(std::function<Duration()> commit_time, std::function<int64_t()> room)
      : commit_time_(std::move(commit_time)), room_(std::move(room)) {}

  void on_begun(uint32_t pages) { in_flight_ += pages; }
  void on_ended(uint32_t pages) { in_flight_ -= pages; }

  // Even with no queue, a swap-out waits for the commit under way and then for its own.
  void on_stored(size_t pages, Duration took) {
    const bool has_queued = took - 2 * commit_time_() > tuning::kMaxEvictionQueueTime;
    const double step = has_queued ? -0.5 : 0.125;
    pages_ = std::clamp(pages_ + step * static_cast<double>(pages), tuning::kMinEvictionWindowPages,
                        tuning::kMaxEvictionWindowPages);
  }

  // A guest may begin more evictions while it has fewer than this in flight. It is never zero, so
  // no guest depends on the end of another's.
  uint32_t share() const {
    const double pages =
        std::clamp(static_cast<double>(room_()), tuning::kMinEvictionWindowPages, pages_);
    return static_cast<uint32_t>(std::max(pages - in_flight_, tuning::kMinEvictionSharePages));
  }

 private:
  std::function<Duration()> commit_time_;
  std::function<int64_t()> room_;
  double pages_ = tuning::kMaxEvictionWindowPages;
  uint32_t in_flight_ = 0;
};

}  // namespace tierswap
