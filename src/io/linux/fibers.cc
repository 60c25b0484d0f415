#include "io/linux/fibers.h"

#include <poll.h>
#include <sys/mman.h>
#include <ucontext.h>

#include <boost/container/small_vector.hpp>

#include <algorithm>
#include <span>
#include <utility>

#include "base/result.h"
#include "io/linux/tuning.h"

namespace tierswap {
namespace {

thread_local Fibers* of_this_thread = nullptr;

Time now() { return std::chrono::steady_clock::now(); }

// One call of ppoll(2) for several waits.
class Poll {
 public:
  void add(const ThreadWait& wait) {
    files_.push_back({wait.readable, POLLIN, 0});
    until_ = wait.is_polling || is_due(wait) ? Time{} : std::min(until_, wait.until);
  }

  void sleep() {
    const Duration left = std::max<Duration>(until_ - now(), 0s);
    const timespec timeout{left / 1s, (left % 1s).count()};
    ::ppoll(files_.data(), files_.size(), until_ == kNever ? nullptr : &timeout, nullptr);
  }

  // Waits are numbered in the order in which they were added.
  bool has_ended(size_t number, const ThreadWait& wait) const {
    return files_[number].revents != 0 || is_due(wait);
  }

  static bool is_due(const ThreadWait& wait) {
    return (wait.is_over && wait.is_over()) || now() >= wait.until;
  }

 private:
  boost::container::small_vector<pollfd, 16> files_;
  Time until_ = kNever;
};

}  // namespace

class Fibers::Fiber {
 public:
  // Null if there is no memory for its stack.
  static std::unique_ptr<Fiber> make() {
    void* mapping = ::mmap(nullptr, kMappedBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) return nullptr;
    auto fiber = std::make_unique<Fiber>(static_cast<char*>(mapping));
    if (::mprotect(fiber->stack(), tuning::kFiberStackBytes, PROT_READ | PROT_WRITE) != 0)
      return nullptr;
    return fiber;
  }

  explicit Fiber(char* mapping) : mapping_(mapping) {}
  Fiber(const Fiber&) = delete;
  ~Fiber() { ::munmap(mapping_, kMappedBytes); }

  // Null unless its job is suspended.
  const ThreadWait* wait() const { return wait_; }

  // These two are for the thread's own stack. They return when the job waits or ends.
  void start() {
    ::getcontext(&context_);
    context_.uc_stack = {.ss_sp = stack(), .ss_size = tuning::kFiberStackBytes};
    context_.uc_link = &caller_;
    ::makecontext(&context_, [] { of_this_thread->goes_on_ &= of_this_thread->job_(); }, 0);
    resume();
  }
  void resume() {
    wait_ = nullptr;
    of_this_thread->running_ = this;
    ::swapcontext(&caller_, &context_);
    of_this_thread->running_ = nullptr;
  }

  void suspend(const ThreadWait& wait) {
    wait_ = &wait;
    ::swapcontext(&context_, &caller_);
  }

 private:
  // The lower half is a guard.
  static constexpr size_t kMappedBytes = 2 * tuning::kFiberStackBytes;
  char* stack() const { return mapping_ + tuning::kFiberStackBytes; }

  char* const mapping_;
  ucontext_t context_{};
  ucontext_t caller_{};
  const ThreadWait* wait_ = nullptr;
};

void wait_for(const ThreadWait& wait) {
  if (wait.is_polling && wait.until < now() + tuning::kMinOverlappedWait) {
    while (!Poll::is_due(wait)) {
    }
  }
  if (Poll::is_due(wait)) return;
  Fibers* fibers = of_this_thread;
  if (fibers != nullptr && fibers->running_ != nullptr) return fibers->running_->suspend(wait);
  const auto turn_alone = [&] {
    Poll poll;
    poll.add(wait);
    poll.sleep();
    return poll.has_ended(0, wait);
  };
  while (!(fibers != nullptr ? fibers->turn(wait) : turn_alone())) {
  }
}

Fibers::Fibers(int requests, size_t max_jobs, Job job)
    : requests_(requests), max_fibers_(max_jobs - 1), job_(std::move(job)) {
  ensure(std::exchange(of_this_thread, this) == nullptr, "a thread has one set of fibers");
}

Fibers::~Fibers() { of_this_thread = nullptr; }

bool Fibers::run() {
  goes_on_ &= job_();
  while (waiting_fibers() > 0) turn({});
  return goes_on_;
}

// Jobs that have begun come before new ones.
bool Fibers::turn(const ThreadWait& own) {
  const ThreadWait request{goes_on_ && waiting_fibers() < max_fibers_ ? requests_ : -1};
  Poll poll;
  poll.add(own);
  poll.add(request);
  for (const auto& fiber : fibers_) {
    if (fiber->wait() != nullptr) poll.add(*fiber->wait());
  }
  poll.sleep();
  for (size_t number = 2; const auto& fiber : fibers_) {
    if (fiber->wait() != nullptr && poll.has_ended(number++, *fiber->wait())) fiber->resume();
  }
  if (poll.has_ended(0, own)) return true;
  if (goes_on_ && poll.has_ended(1, request)) start_fiber();
  return false;
}

void Fibers::start_fiber() {
  if (const auto idle = std::ranges::find(fibers_, nullptr, &Fiber::wait); idle != fibers_.end()) {
    (*idle)->start();
  } else if (std::unique_ptr<Fiber> made = Fiber::make()) {
    fibers_.emplace_back(std::move(made))->start();
  } else {
    max_fibers_ = fibers_.size();
  }
}

size_t Fibers::waiting_fibers() const {
  return fibers_.size() - std::ranges::count(fibers_, nullptr, &Fiber::wait);
}

}  // namespace tierswap
