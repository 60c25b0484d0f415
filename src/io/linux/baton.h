// The right to run a loop's callbacks. The loop's own thread has it from the start, and lets go
// only to sleep or to let a visitor in. Visitors go first, because a guest is waiting for each of
// them.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace tierswap {

class Baton {
 public:
  // False if asked to stop first.
  [[nodiscard]] bool take_as_visitor(const std::stop_token& stop);
  void take_after_visitors();
  void give();

  bool is_wanted() const { return visitors_.load(std::memory_order_relaxed) > 0; }

 private:
  bool try_take(bool visitor);
  bool spin_for_it(bool visitor);
  bool sleep_for_it(bool visitor, const std::stop_token& stop);

  std::atomic<bool> held_ = true;
  std::atomic<int> holders_core_ = -1;
  std::atomic<int> visitors_ = 0;       // Waiting ones.
  std::atomic<bool> reserved_ = false;  // For the loop, which has waited long enough.
  std::atomic<int> sleepers_ = 0;
  std::mutex mutex_;
  std::condition_variable_any given_;
};

}  // namespace tierswap
