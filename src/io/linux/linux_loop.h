// The event loop for Linux, built on Boost.Asio. It belongs to the thread that calls run(), and
// outlives all that is built on it. It sleeps when idle, but polls for a timer that is due within
// 30 us, and while it expects requests.
#pragma once

#include <memory>
#include <optional>
#include <type_traits>

#include "base/result.h"
#include "base/task.h"
#include "io/loop.h"

namespace boost::asio {
class io_context;
}

namespace tierswap {

class LinuxLoop final : public Loop {
 public:
  LinuxLoop();
  ~LinuxLoop() override;

  // Returns after stop(), and may then be called again.
  void run();

  // Runs the loop until the task or future ends. Nothing else may stop it meanwhile.
  template <template <class> class Awaitable, class T>
  T run(Awaitable<T> task) {
    std::optional<std::conditional_t<std::is_void_v<T>, Done, T>> result;
    Scope scope;
    scope.spawn(finish(std::move(task), result));
    run();
    ensure(result.has_value(), "the loop runs until its task ends");
    if constexpr (!std::is_void_v<T>) return std::move(*result);  // NOLINT(*-optional-access)
  }

  // These two may be called from any thread, and before run().
  void stop();
  void post_from_any_thread(Callback callback) override;

  void expect_requests() override;
  // As that, for a loop that should poll for less than the usual time after each request.
  void expect_requests_for(Duration time);
  // Whether it is busy polling for such requests, which it does only while cores are idle.
  bool is_polling();

  // The longest that it has gone without looking for I/O, in the last minute or two. Any thread may
  // ask.
  Duration longest_turn() const;

  // For other Linux-side code. Only this loop may run it.
  boost::asio::io_context& context();

  Time now() const override { return std::chrono::steady_clock::now(); }
  BootTime boot_time() const override;
  void post(Callback callback) override;
  TimerId at(Time due, Callback callback) override;
  void cancel(TimerId timer) override;
  // Before the first offload(). With 0, the number follows the cores.
  void set_workers(size_t count);
  Future<> offload(Callback work) override;
  void post_to_worker(Callback work) override;
  uint64_t random() override;
  Future<> halt(std::string reason) override;

 private:
  template <template <class> class Awaitable, class T, class Slot>
  Task<> finish(Awaitable<T> task, Slot& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      result.emplace();
    } else {
      result.emplace(co_await task);
    }
    stop();
  }

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tierswap
