#include "replay/ram.h"

#include <sys/resource.h>

namespace tierswap {

bool FaultCounter::faulted_since_last_call() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const int64_t faults = usage.ru_minflt + usage.ru_majflt;
  return std::exchange(faults_, faults) != faults;
}

}  // namespace tierswap
