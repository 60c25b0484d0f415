// A replaying guest's memory, whoever pages it. One thread uses it.
#pragma once

#include "replay/recorder.h"
#include "replay/trace.h"

namespace tierswap {

class Ram {
 public:
  struct Page {
    char* bytes = nullptr;  // Good until the next open(), free() or idle_until().
    bool lost = false;      // The swap-in failed, and the caller is to write the page afresh.
  };

  virtual ~Ram() = default;

  // Either this or touching the bytes may wait.
  virtual Page open(PageNo page, Op op) = 0;
  // Call it after changing the open page's bytes, which may be a copy. It may wait too.
  virtual void write_back(PageNo /*page*/) {}
  virtual void free(PageRange pages) = 0;

  // Whether anything was waited for since the last call. This tells a wait on swap from an access
  // that was slow because of cold caches or a busy processor.
  virtual bool waited() = 0;
  // Call it once, after that has returned true. The first step begins at `from`.
  virtual WaitSteps explain_wait(Time from, Time /*until*/) { return {{WaitCause::swap_in, from}}; }

  // Does what a kernel does in the background, and never waits for swap. Call it between accesses.
  // It may return early.
  virtual void idle_until(Time now, Time until) = 0;

  // Whether this sees the swap traffic, and so records it itself.
  virtual bool records_traffic() const = 0;
};

// Notices this thread's page faults, whether the kernel or a pager serves them.
class FaultCounter {
 public:
  struct Faults {
    bool minor = false;
    bool major = false;  // The thread had to sleep.

    bool any() const { return minor || major; }
  };

  Faults since_last_call();

 private:
  int64_t minor_ = 0;
  int64_t major_ = 0;
};

// How often a guest asks the kernel which of its pages are present.
inline constexpr Duration kResidencyScanInterval = 250ms;

}  // namespace tierswap
