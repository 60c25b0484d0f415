#include "sim/process.h"

namespace tierswap::sim {

Process::Process(Scheduler& scheduler, std::string name)
    : scheduler_(scheduler), name_(std::move(name)) {
  scheduler_.turns_.emplace(turn_, this);
}

Process::~Process() {
  kill();
  scheduler_.turns_.erase(turn_);
}

TimerId Process::at(Time due, Callback callback) {
  const TimerId timer{due, ++sequence_};
  if (alive_) queue_.emplace(timer, std::move(callback));
  update_turn();
  return timer;
}

void Process::cancel(TimerId timer) {
  queue_.erase(timer);
  update_turn();
}

Future<> Process::offload(Callback work) {
  const Promise<> done;
  if (are_workers_stuck) return done.future();
  after_a_moment([this, done, work = std::move(work)]() mutable {
    work();
    post([done] { done.set(); });
  });
  return done.future();
}

void Process::preemption_point(Callback rest) {
  if (scheduler_.random().chance(0.5)) return rest();
  after_a_moment(std::move(rest));
}

// Another thread is usually quick, but may be kept off its core for longer than a commit takes.
void Process::after_a_moment(Callback callback) {
  Random& random = scheduler_.random();
  at(now() + random.spread(1us, random.chance(0.01) ? 10ms : 300us), std::move(callback));
}

Future<> Process::halt(std::string reason) {
  if (alive_) {
    halted_ = std::move(reason);
    kill();
    if (on_halt) on_halt();
  }
  return Promise<>().future();
}

void Process::kill() {
  alive_ = false;
  // What a callback owns may cancel timers as it goes, so the queue is emptied first.
  const auto dropped = std::exchange(queue_, {});
  update_turn();
}

void Process::revive() {
  alive_ = true;
  halted_.reset();
  resume();
}

void Process::pause() {
  paused_ = true;
  update_turn();
}

void Process::resume() {
  paused_ = false;
  update_turn();
}

void Process::jump_clock(Duration forward) {
  clock_lead_ += forward;
  update_turn();
}

void Process::run_next() {
  busy_until_ = scheduler_.now() + scheduler_.random().stretch(callback_cost);
  const auto next = queue_.extract(queue_.begin());
  update_turn();
  next.mapped()();
}

void Process::update_turn() {
  if (turn_.first == next_due()) return;
  auto entry = scheduler_.turns_.extract(turn_);
  turn_.first = next_due();
  entry.key() = turn_;
  scheduler_.turns_.insert(std::move(entry));
}

}  // namespace tierswap::sim
