#include "io/linux/cores.h"

#include <sched.h>
#include <unistd.h>

#include <thread>

namespace tierswap {

uint32_t allowed_cores() {
  cpu_set_t allowed{};
  // The call fails on a machine with more cores than the set can hold.
  if (::sched_getaffinity(::getpid(), sizeof allowed, &allowed) != 0)
    return std::thread::hardware_concurrency();
  return CPU_COUNT(&allowed);
}

Duration thread_cpu_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace tierswap
