#include "io/linux/linux_loop.h"

#include <openssl/rand.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/dispatch.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <map>

#include "io/linux/baton.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;

// Going to sleep and being woken takes about this long.
constexpr Duration kSpinWithin = 30us;
// A stream that is always ready must not keep posted callbacks waiting.
constexpr int kHandlersPerTurn = 32;
constexpr int kRandomAtOnce = 256;

}  // namespace

struct LinuxLoop::State {
  // Asio waits for I/O without the baton, so each handler takes it first.
  struct Executor {
    asio::execution_context& query(asio::execution::context_t) const noexcept {
      return state->context;
    }
    Executor require(asio::execution::blocking_t::never_t) const { return {state, true}; }
    void execute(auto handler) const {
      auto held = [state = state, handler = std::move(handler)]() mutable {
        state->wake();
        std::move(handler)();
      };
      if (later) return asio::post(state->context, std::move(held));
      asio::dispatch(state->context, std::move(held));
    }
    bool operator==(const Executor&) const noexcept = default;

    State* state;
    bool later = false;
  };

  Time next_due() const { return timers.empty() ? kNever : timers.begin()->first.due; }

  void let_visitors_in() {
    if (!baton.is_wanted()) return;
    const Time asked = std::chrono::steady_clock::now();
    if (asked < own_until) return;
    baton.give();
    baton.take_after_visitors();
    const Time back = std::chrono::steady_clock::now();
    if (back - asked > 100us) own_until = back + std::min<Duration>(back - asked, 1ms);
  }

  void between_callbacks() {
    let_visitors_in();
    if (timers.empty()) return;
    for (const Time now = std::chrono::steady_clock::now(); next_due() <= now; let_visitors_in()) {
      timers.extract(timers.begin()).mapped()();
    }
  }

  // Timers and visitors are looked at between callbacks, so they are late by a callback at most.
  void turn() {
    const size_t ready = posted.size();
    for (int i = 0; i < kHandlersPerTurn && context.poll_one() > 0; ++i) between_callbacks();
    for (size_t i = 0; i < ready; ++i) {
      Callback callback = std::move(posted.front());
      posted.pop_front();
      callback();

      between_callbacks();
    }
    between_callbacks();
  }

  std::optional<TimerId> near_timer_set_after(uint64_t sequence) const {
    const Time soon = std::chrono::steady_clock::now() + kSpinWithin;
    for (auto timer = timers.begin(); timer != timers.end() && timer->first.due <= soon; ++timer) {
      if (timer->first.sequence > sequence) return timer->first;
    }
    return std::nullopt;
  }

  // The alarm is only ever brought forward. Most timers are cancelled, and waking once for nothing
  // is cheaper than a system call for each.
  void sleep() {
    if (next_due() < alarm_due) {
      alarm_due = next_due();
      alarm.expires_at(alarm_due);
      alarm.async_wait([this](boost::system::error_code cancelled) {
        if (!cancelled) alarm_due = kNever;
      });
    }
    asleep = true;
    baton.give();
    context.run_one();
    wake();
  }

  void wake() {
    if (!asleep) return;
    baton.take_after_visitors();
    asleep = false;
  }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
  asio::steady_timer alarm{Executor{this}};
  Time alarm_due = kNever;
  std::map<TimerId, Callback> timers;
  std::map<TimerId, Callback> visitors_timers;
  uint64_t timers_set = 0;
  Baton baton;
  bool asleep = false;
  Time own_until;
  std::deque<Callback> posted;
  std::vector<uint64_t> random_numbers;
  bool stopped = false;
  std::optional<asio::thread_pool> worker;
};

LinuxLoop::LinuxLoop() : state_(std::make_unique<State>()) {}

LinuxLoop::~LinuxLoop() {
  // A callback that never ran may own something that cancels a timer as it goes.
  state_->worker.reset();
  std::exchange(state_->posted, {});
  std::exchange(state_->timers, {});
}

void LinuxLoop::run() {
  State& state = *state_;
  while (!std::exchange(state.stopped, false)) {
    if (state.posted.empty() && state.next_due() > now() + kSpinWithin) {
      state.sleep();
    } else {
      state.turn();
    }
  }
}

void LinuxLoop::stop() {
  post_from_any_thread([this] { state_->stopped = true; });
}

void LinuxLoop::post_from_any_thread(Callback callback) {
  State::Executor{state_.get(), true}.execute(std::move(callback));
}

asio::any_io_executor LinuxLoop::executor() { return State::Executor{state_.get()}; }

void LinuxLoop::visit(const Visit& visit, const std::stop_token& stop) {
  State& state = *state_;
  if (!state.baton.take_as_visitor(stop)) return;
  uint64_t earlier = state.timers_set;
  visit.work();
  while (visit.unfinished()) {
    const std::optional<TimerId> timer = state.near_timer_set_after(earlier);
    if (!timer) break;
    state.visitors_timers.insert(state.timers.extract(*timer));
    state.baton.give();
    while (now() < timer->due) continue;
    if (!state.baton.take_as_visitor(stop)) return;
    earlier = state.timers_set;
    if (const auto entry = state.visitors_timers.extract(*timer)) entry.mapped()();
  }
  const bool left_work = !state.posted.empty() || state.next_due() < state.alarm_due;
  const bool rouse = left_work && state.asleep;
                     state.baton.give();
                     visit.leave();
                     if (rouse) post_from_any_thread([] {});
}

void LinuxLoop::recall_timers() { state_->timers.merge(state_->visitors_timers); }

void LinuxLoop::post(Callback callback) { state_->posted.push_back(std::move(callback)); }

TimerId LinuxLoop::at(Time due, Callback callback) {
  const TimerId timer{due, ++state_->timers_set};
  state_->timers.emplace(timer, std::move(callback));
  return timer;
}

void LinuxLoop::cancel(TimerId timer) {
  if (!state_->timers.extract(timer)) state_->visitors_timers.extract(timer);
}

Future<> LinuxLoop::offload(Callback work) {
  if (!state_->worker) state_->worker.emplace(1);
  Promise<> done;
  Future<> future = done.future();
  asio::post(*state_->worker, [this, work = std::move(work), done = std::move(done)]() mutable {
    std::exchange(work, nullptr)();
    post_from_any_thread([done = std::move(done)] { done.set(); });
  });
  return future;
}

// Every swap-out draws a number, and OpenSSL's price is for the call, not the bytes.
uint64_t LinuxLoop::random() {
  std::vector<uint64_t>& unused = state_->random_numbers;
  if (unused.empty()) {
    unused.resize(kRandomAtOnce);
    ensure(RAND_bytes(reinterpret_cast<unsigned char*>(unused.data()),
                      kRandomAtOnce * sizeof(uint64_t)) == 1,
           "the system has randomness");
  }
  const uint64_t number = unused.back();
  unused.pop_back();
  return number;
}

Future<> LinuxLoop::halt(std::string reason) {
  spdlog::critical("stopping: {}", reason);
  spdlog::default_logger()->flush();
  _exit(EXIT_FAILURE);
}

}  // namespace tierswap
