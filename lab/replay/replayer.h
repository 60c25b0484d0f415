// Runs one guest, on one thread: waits for its start, warms its memory, replays a trace at the
// trace's pace, and verifies every page at the end.
//
// Each access checks the whole page against what was last written, since a page can leave and be
// prefetched back with no sign. A wait moves the rest of the trace later by as much.
#pragma once

#include "replay/ram.h"

namespace tierswap {

// Several guests are busy one after another, round and round, in scenario time.
struct Turns {
  Duration length{};  // Zero if this guest is never busy.
  uint32_t guests = 1;
  uint32_t place = 0;
  double busy_speed = 0;
};

struct Replay {
  const Trace* trace = nullptr;
  uint32_t pages = 0;
  // The last so many pages are written in a random order, and the trace waits for the warm-up's
  // end.
  uint32_t old_pages = 0;
  Duration start{};  // In scenario time.
  double speed = 1;  // Zero is flat out.
  Turns turns;
  bool loop = false;
  bool warm = false;
  bool warm_by_recency = false;  // Otherwise by page number.
  Duration enter_at{};           // In trace time.

  double speed_at(Duration scenario_time) const;

  // The pages that the guest writes before its trace, in order.
  std::vector<PageNo> warming_order() const;

  // Whether the warm-up's end waits for this guest.
  bool delays_warmup(Duration warmup) const { return (warm || old_pages > 0) && start <= warmup; }

  // Whether it is part of a storm: it plays its trace once, and only after the warm-up.
  bool storms(Duration warmup) const {
    return !loop && !warm && (old_pages > 0 || start >= warmup);
  }

  void await_start(const RunClock& clock) const;
};

class Replayer {
 public:
  Replayer(const Replay& replay, const Contents& contents, Ram& ram, Recorder& recorder);

  // Returns when every page has been verified.
  void run();

  // The two main parts of run(). The first returns when the trace or the run ends.
  void play();
  void verify();

 private:
  void warm();
  std::span<const Access> perform(std::span<const Access> accesses);
  bool await_turn(Duration trace_step);
  bool idle_until(Time until);

  void access(PageNo page, Op op);
  void check(PageNo page, WriteNo found, bool waited);
  void free(PageRange pages);
  template <class Action>
  bool timed(Action action);

  const Replay replay_;
  const Contents& contents_;
  Ram& ram_;
  Recorder& recorder_;
  const RunClock& clock_;
  Tally& tally_;

  std::vector<WriteNo> expected_;
  WriteNo last_write_no_ = kZeros;
  Time due_{};  // When the present access should run.
};

}  // namespace tierswap
