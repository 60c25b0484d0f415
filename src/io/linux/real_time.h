// Lets a thread preempt all ordinary ones. Any thread may call this.
#pragma once

#include <pthread.h>

namespace tierswap {

// Without the privilege, the thread keeps its priority. Threads that it starts are ordinary.
inline void try_real_time_priority(pthread_t thread) {
  const sched_param lowest{.sched_priority = 1};
  ::pthread_setschedparam(thread, SCHED_FIFO | SCHED_RESET_ON_FORK, &lowest);
}

}  // namespace tierswap
