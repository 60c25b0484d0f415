// The memory that one session holds for requests and replies. A little is its own, so that no
// client depends on another. The rest, up to a limit, is borrowed from what the whole host shares.
#pragma once

#include <algorithm>
#include <atomic>

#include "io/signal.h"

namespace tierswap::nbd {

// What all of a host's sessions have borrowed, on every thread.
using Borrowed = std::atomic<uint64_t>;

class Allowance {
 public:
  static constexpr uint64_t kOwn = 128 * kKiB;
  static constexpr uint64_t kMost = 4 * kMiB;
  static constexpr uint64_t kShared = 5 * kMiB;

  Allowance(Loop& loop, Borrowed& by_all) : by_all_(by_all), fell_(loop) {}
  ~Allowance() { set_held(0); }

  uint64_t held() const { return held_; }
  void take(uint64_t bytes) { set_held(held_ + bytes); }
  void give_back(uint64_t bytes) {
    set_held(held_ - bytes);
    fell_.notify();
  }

  // One request always fits. Threads that ask at the same instant may each overshoot by one.
  bool has_room(uint64_t bytes) const {
    if (held_ == 0 || held_ + bytes <= kOwn) return true;
    return held_ + bytes <= kMost && by_all_.load(std::memory_order_relaxed) + bytes <= kShared;
  }

  // Nobody tells of what other sessions give back, so this looks now and then.
  Task<> wait_for_room(uint64_t bytes) {
    while (!has_room(bytes)) co_await fell_.wait_for(50ms);
  }
  Task<> wait_until_empty() {
    while (held_ > 0) co_await fell_.wait();
  }

 private:
  void set_held(uint64_t bytes) {
    const uint64_t more = std::max(bytes, kOwn) - std::max(held_, kOwn);  // Modulo 2^64.
    if (more != 0) by_all_.fetch_add(more, std::memory_order_relaxed);
    held_ = bytes;
  }

  Borrowed& by_all_;
  uint64_t held_ = 0;
  Signal fell_;
};

}  // namespace tierswap::nbd
