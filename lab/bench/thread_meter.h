// Finds the busiest thread of some processes and their children, from outside. A daemon can be
// saturated while most of its cores idle, and only this shows it. One thread uses it.
#pragma once

#include <sys/types.h>

#include <map>
#include <span>
#include <string>

#include "base/units.h"

namespace tierswap {

// Of the threads that have one name.
struct ThreadLoad {
  double cores = 0;
  double busiest = 0;  // One thread's share of a core.
};

class ThreadMeter {
 public:
  // The first call begins the measurement, and the last ends it. A thread that exits counts up to
  // the last call that found it.
  void sample(std::span<const pid_t> processes);

  // The largest share of a core that one thread used.
  double busiest() const;
  std::string name_of_busiest() const;
  double cores() const;  // What all of them used.
  std::map<std::string, ThreadLoad> by_name() const;

 private:
  struct Used {
    Duration first{};
    Duration last{};
    std::string name;
  };

  void sample(pid_t process, bool is_first);
  double share(const Used& used) const;

  Time began_ = kNever;
  Time ended_ = kNever;
  std::map<std::string, Used> threads_;  // By their folders in /proc.
};

}  // namespace tierswap
