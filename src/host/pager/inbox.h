// Carries reports from a guest's fault thread and from the workers to its pager's loop. Waking the
// loop would add several microseconds to a fault, so a report that can wait does: while reports
// keep coming the loop collects them on a timer. Any thread may post; the rest is for the loop.
#pragma once

#include <functional>
#include <mutex>
#include <variant>

#include "host/pager/frames.h"
#include "io/signal.h"
#include "io/worker_scope.h"

namespace tierswap {

// An arriving page has been installed.
struct Installed {
  PageNo page = 0;
  Need need = Need::read;
  Origin origin;
  Tier from = Tier::dram;
  Time began;
  Duration took{};
  std::optional<PackedPage> promotable;  // If the guest read it from the pool.
};

// An arriving page could not be read directly, and is now the loop's to fetch.
struct HandedOver {
  PageNo page = 0;
  Need need = Need::read;
  Time began;
};

class Inbox {
 public:
  // A Fault is one that the fault thread could not act on, and an Error ends the guest.
  using Report = std::variant<Installed, HandedOver, Fault, Error>;
  using Reader = std::function<void(std::span<const Report>)>;

  Inbox(Loop& loop, WorkerScope& workers, Reader reader);

  void post(std::span<const Report> reports, bool urgent);
  // Whether the loop is so far behind that no more faults should be posted.
  bool is_full() const;
  // Gives the reader the reports that are waiting, which may be none.
  void deliver();

 private:
  bool count_tick();  // False if the timer is to stop.
  Task<> delivery_loop();

  Loop& loop_;
  WorkerScope& workers_;
  Reader reader_;

  mutable std::mutex mutex_;  // For the next three members.
  std::vector<Report> reports_;
  uint32_t ticks_left_ = 0;  // Until the timer stops.
  bool loop_was_woken_ = false;

  Signal woken_;
  Scope tasks_;
};

}  // namespace tierswap
