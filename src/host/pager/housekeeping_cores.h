// Keeps the host daemon's background threads, such as the shard's loop and its workers, on the last
// few of the daemon's cores. They outrank the guests and run for up to a millisecond at a time. One
// that wakes on a core where a fault is being served therefore runs before that fault's guest does,
// and a scheduler that avoids waking idle cores often puts it there. See journal/449.
//
// They get every core again as soon as the daemon has much to do, or those few cores are busy. They
// are not confined on a small machine, nor without a memory guest. Fault threads and the threads
// of swap disks always keep every core. So do the workers that only a burst reaches, since a storm
// would otherwise queue for those few cores until it has been noticed. The daemon's cores are those
// of its main thread, whose affinity is never changed. That thread owns this, and makes every call.
#pragma once

#include <sched.h>

#include <functional>
#include <map>
#include <vector>

#include "base/task.h"
#include "io/linux/fd.h"
#include "io/loop.h"

namespace tierswap {

class HousekeepingCores {
 public:
  struct Usage {  // So far.
    std::map<int, Duration> idle_by_core;
    Duration daemon{};
  };

  HousekeepingCores();  // For this machine.
  HousekeepingCores(int count, int min_allowed, std::function<Usage()> read_usage);

  Task<> update_loop(Loop& loop);
  void update(Time now);

 private:
  struct Thread {
    pid_t id = 0;
    std::string name;

    bool operator==(const Thread&) const = default;
  };

  bool has_room(const cpu_set_t& few, Time now);
  bool list_threads();  // Returns whether they have changed.

  const int count_;
  const int min_allowed_;
  const std::function<Usage()> read_usage_;
  const Fd process_;
  Usage usage_;
  Time sampled_at_;
  Time confine_from_;
  std::vector<Thread> threads_;
  bool were_threads_new_ = false;
  cpu_set_t allowed_{};
  bool is_confined_ = false;
  bool was_ever_confined_ = false;
};

}  // namespace tierswap
