// Callers that go on in the order of their arrival. Only the first is ever woken, so a long line
// costs nothing, and a caller that is cancelled just leaves. It belongs to its loop.
#pragma once

#include <functional>
#include <list>

#include "base/deferred.h"
#include "io/signal.h"

namespace tierswap {

class WaitingLine {
 public:
  explicit WaitingLine(Loop& loop) : loop_(loop) {}

  // Returns once the caller is first, and `opens_at` is not in the future. That is asked again at
  // that time, and after each check().
  Task<> pass(std::function<Time()> opens_at) {
    const auto own = line_.emplace(line_.end(), loop_);
    const Deferred leave([&] {
      line_.erase(own);
      check();
    });
    while (own != line_.begin()) co_await own->wait();
    for (Time time = opens_at(); time > loop_.now(); time = opens_at()) co_await own->wait(time);
  }

  void check() {
    if (!line_.empty()) line_.front().notify();
  }
  size_t size() const { return line_.size(); }

 private:
  Loop& loop_;
  std::list<Signal> line_;
};

}  // namespace tierswap
