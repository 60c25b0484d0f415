#include "replay/ram.h"

#include <sys/resource.h>

namespace tierswap {

FaultCounter::Faults FaultCounter::since_last_call() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return {.minor = std::exchange(minor_, usage.ru_minflt) != usage.ru_minflt,
          .major = std::exchange(major_, usage.ru_majflt) != usage.ru_majflt};
}

}  // namespace tierswap
