// The daemon's hold on a guest's RAM, which keeps none of its pages once that guest is dying. Any
// thread may make or destroy it.
//
// Linux's OOM killer frees no file that another process has open, and so goes on to the next guest.
// The threads that would close this one may all be waiting for a page just then. So one thread of
// the process, the reaper, empties it. That thread allocates nothing, and outranks the fault
// threads. See journal/bugs/3551.
//
// Invariant: only the RAM of a process that will run no more is emptied. A guest that has merely
// hung up may attach again.
#pragma once

#include <sys/types.h>

#include <memory>

#include "base/result.h"
#include "io/linux/fd.h"

namespace tierswap {

class ReapedRam {
 public:
  // A daemon calls it as it starts, so that no guest waits for a thread. Otherwise hold() does.
  static Result<> start_reaper();

  // It fails with `unreachable` if the daemon is short of threads or descriptors. A process that
  // the daemon cannot see is not followed.
  static Result<std::unique_ptr<ReapedRam>> hold(Fd file, pid_t guest);

  ReapedRam(const ReapedRam&) = delete;
  ~ReapedRam();  // It may free all of the RAM, which takes seconds.

  const Fd& file() const { return file_; }
  const Fd& process() const { return process_; }  // A pidfd, unless the process is not followed.

 private:
  ReapedRam(Fd file, Fd process) : file_(std::move(file)), process_(std::move(process)) {}

  Fd file_;
  Fd process_;
};

}  // namespace tierswap
