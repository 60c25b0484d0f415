#include "io/linux/linux_loop.h"

#include <openssl/rand.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include <deque>
#include <map>
#include <thread>

#include "io/linux/busy_poll_policy.h"
#include "io/linux/cores.h"
#include "io/linux/longest_turn.h"
#include "io/linux/thread_pool.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

namespace asio = boost::asio;

}  // namespace

struct LinuxLoop::State {
  Time next_due() const { return timers.empty() ? kNever : timers.begin()->first.due; }

  void fire_timers() {
    if (timers.empty()) return;
    const Time now = std::chrono::steady_clock::now();
    while (next_due() <= now) timers.extract(timers.begin()).mapped()();
  }

  // Timers and I/O are checked between callbacks, so neither is late by much more than one.
  void turn() {
    const size_t ready = posted.size();
    Time began = std::chrono::steady_clock::now();
    Time next_poll = poll_io(began);
    for (size_t i = 0; i < ready; ++i) {
      Callback callback = std::move(posted.front());
      posted.pop_front();
      callback();
      fire_timers();
      if (i + 1 < ready && std::chrono::steady_clock::now() >= next_poll) {
        began = end_turn(began);
        next_poll = poll_io(began);
      }
    }
    fire_timers();
    end_turn(began);
  }

  // Returns when to look again. Posted callbacks get as long as the input took, or endless input
  // would let only one of them run between two looks, and their queue could be seconds long.
  Time poll_io(Time began) {
    for (int i = 0; i < tuning::kIoHandlersPerTurn && context.poll_one() > 0; ++i) fire_timers();
    return began +
           std::max(tuning::kIoPollInterval, 2 * (std::chrono::steady_clock::now() - began));
  }

  Time end_turn(Time began) {
    const Time now = std::chrono::steady_clock::now();
    longest_turn.record(now, now - began);
    return now;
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
    // Asio does not say when the sleep ended, so the handler that ends it is timed in CPU time.
    const Duration before = thread_cpu_time();
    context.run_one();
    longest_turn.record(std::chrono::steady_clock::now(), thread_cpu_time() - before);
  }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work{context.get_executor()};
  asio::steady_timer alarm{context};
  Time alarm_due = kNever;
  std::map<TimerId, Callback> timers;
  uint64_t timers_set = 0;
  std::deque<Callback> posted;
  std::vector<uint64_t> random_numbers;
  BusyPollPolicy busy_poll;
  LongestTurn longest_turn;
  bool stopped = false;
  size_t worker_count = 0;
  std::optional<ThreadPool> workers;
};

LinuxLoop::LinuxLoop() : state_(std::make_unique<State>()) {}

LinuxLoop::~LinuxLoop() {
  // A callback that never ran may own something that cancels a timer in its destructor.
  state_->workers.reset();
  std::exchange(state_->posted, {});
  std::exchange(state_->timers, {});
}

void LinuxLoop::run() {
  State& state = *state_;
  while (!std::exchange(state.stopped, false)) {
    const Time time = now();
    const bool idle = state.posted.empty() && state.next_due() > time + tuning::kTimerSpinThreshold;
    if (idle && !state.busy_poll.should_poll(time)) {
      state.sleep();
      continue;
    }
    if (idle) std::this_thread::yield();  // A guest that this loop woke is often put on its core.
    state.turn();
  }
}

void LinuxLoop::stop() {
  post_from_any_thread([this] { state_->stopped = true; });
}

void LinuxLoop::post_from_any_thread(Callback callback) {
  asio::post(state_->context, std::move(callback));
}

BootTime LinuxLoop::boot_time() const {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return BootTime(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

void LinuxLoop::expect_requests() { state_->busy_poll.on_request(now()); }

void LinuxLoop::expect_requests_for(Duration time) { state_->busy_poll.on_request(now(), time); }

bool LinuxLoop::is_polling() { return state_->busy_poll.should_poll(now()); }

Duration LinuxLoop::longest_turn() const { return state_->longest_turn.recent(now()); }

asio::io_context& LinuxLoop::context() { return state_->context; }

void LinuxLoop::post(Callback callback) { state_->posted.push_back(std::move(callback)); }

TimerId LinuxLoop::at(Time due, Callback callback) {
  const TimerId timer{due, ++state_->timers_set};
  state_->timers.emplace(timer, std::move(callback));
  return timer;
}

void LinuxLoop::cancel(TimerId timer) { state_->timers.extract(timer); }

void LinuxLoop::set_workers(size_t count) { state_->worker_count = count; }

Future<> LinuxLoop::offload(Callback work) {
  if (!state_->workers) {
    const auto cores = static_cast<size_t>(SpareCores::this_machine().usable);
    const size_t most = std::clamp(cores / 2, tuning::kMaxWorkers, tuning::kMaxWorkersOnManyCores);
    const size_t by_cores = std::clamp(cores, tuning::kMinWorkers, most);
    state_->workers.emplace(*this, state_->worker_count > 0 ? state_->worker_count : by_cores,
                            /*grows=*/true, "worker");
  }
  Promise<> done;
  Future<> future = done.future();
  state_->workers->run([work = std::move(work), done = std::move(done)]() mutable -> Callback {
    std::exchange(work, nullptr)();
    return [done = std::move(done)] { done.set(); };
  });
  return future;
}

void LinuxLoop::post_to_worker(Callback work) {
  // NOLINTNEXTLINE(*-optional-access)
  state_->workers->run_detached(std::move(work));
}

uint64_t LinuxLoop::random() {
  std::vector<uint64_t>& unused = state_->random_numbers;
  if (unused.empty()) {
    unused.resize(tuning::kRandomNumbersPerRefill);
    ensure(RAND_bytes(reinterpret_cast<unsigned char*>(unused.data()),
                      tuning::kRandomNumbersPerRefill * sizeof(uint64_t)) == 1,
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
