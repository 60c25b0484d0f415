#include "sim/process.h"

namespace tierswap::sim {

Process::Process(Scheduler& scheduler, std::string name)
    : scheduler_(scheduler), name_(std::move(name)) {
  scheduler_.processes_.push_back(this);
}

Process::~Process() {
  kill();
  std::erase(scheduler_.processes_, this);
}

TimerId Process::at(Time due, Callback callback) {
  const TimerId timer{due, ++sequence_};
  if (alive_) queue_.emplace(timer, std::move(callback));
  return timer;
}

Future<> Process::offload(Callback work) {
  const Promise<> done;
  offloaded_until_ = std::max(offloaded_until_, now()) + scheduler_.random().spread(1us, 300us);
  at(offloaded_until_, [this, done, work = std::move(work)]() mutable {
    work();
    post([done] { done.set(); });
  });
  return done.future();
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
}

void Process::revive() {
  alive_ = true;
  paused_ = false;
  halted_.reset();
}

void Process::run_next() {
  busy_until_ = scheduler_.now() + scheduler_.random().stretch(callback_cost);
  queue_.extract(queue_.begin()).mapped()();
}

}  // namespace tierswap::sim
