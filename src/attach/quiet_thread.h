// Starts a thread in a guest's process that takes no signal. A handler might touch the paged
// memory, and a fault there would deadlock a thread that the pager depends on.
#pragma once

#include <csignal>
#include <thread>

#include "base/deferred.h"
#include "base/result.h"
#include "io/linux/fd.h"

namespace tierswap {

Result<std::jthread> start_quiet_thread(auto work) {
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  const Deferred unblock([&] { ::pthread_sigmask(SIG_SETMASK, &before, nullptr); });
  try {
    return std::jthread(std::move(work));
  } catch (const std::system_error& error) {
    return fail_errno("paged memory needs one more thread", error.code().value());
  }
}

}  // namespace tierswap
