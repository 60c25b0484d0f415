// Bounds the memory that one VM holds for one kind of request. Whatever other VMs do, it may use
// its own part, and each of its connections may have one piece. Beyond that it borrows, if the host
// has some to lend, which only makes it faster. Nothing ever depends on a loan.
#pragma once

#include <algorithm>
#include <atomic>

#include "host/nbd/request_parser.h"
#include "io/signal.h"

namespace tierswap::nbd {

// What all of a host's budgets have borrowed, on every thread.
using Borrowed = std::atomic<uint64_t>;
inline constexpr uint64_t kMostBorrowed = 4 * kMiB;

class Budget {
 public:
  // Borrows until it holds `most_bytes`.
  Budget(Loop& loop, Borrowed& borrowed, uint64_t own_bytes, uint64_t most_bytes)
      : borrowed_(borrowed), own_(own_bytes), most_(most_bytes), fell_(loop) {}

  // One connection's use of a budget.
  class Account {
   public:
    explicit Account(Budget& budget) : budget_(budget) {}

    uint64_t held() const { return held_; }
    bool has_room(uint64_t bytes) const {
      return (held_ == 0 && bytes <= kPieceBytes) || budget_.has_room(bytes);
    }
    // Whether there is room for it, or at least for a piece of it at a time.
    bool can_start(uint64_t bytes) const { return held_ == 0 || budget_.has_room(bytes); }

    // Nobody tells of what other VMs give back, so this also returns now and then.
    Task<> wait_for_change() { return budget_.fell_.wait_for(50ms); }

   private:
    friend class Charge;

    Budget& budget_;
    uint64_t held_ = 0;
  };

 private:
  friend class Charge;

  // Threads that ask at the same instant may each overshoot the host's limit by one request.
  bool has_room(uint64_t bytes) const {
    if (held_ + bytes <= own_) return true;
    return held_ + bytes <= most_ &&
           borrowed_.load(std::memory_order_relaxed) + loan(held_ + bytes) - loan(held_) <=
               kMostBorrowed;
  }

  uint64_t loan(uint64_t held) const { return std::clamp(held, own_, most_) - own_; }

  void set_held(uint64_t bytes) {
    const uint64_t more = loan(bytes) - loan(held_);  // Modulo 2^64.
    if (more != 0) borrowed_.fetch_add(more, std::memory_order_relaxed);
    if (bytes < held_) fell_.notify();
    held_ = bytes;
  }

  Borrowed& borrowed_;
  uint64_t own_;
  uint64_t most_;
  uint64_t held_ = 0;
  Signal fell_;
};

// A request's memory, from its start until its reply has been sent. The account must outlive it.
class Charge {
 public:
  Charge() = default;
  Charge(Budget::Account& account, uint64_t bytes) : account_(&account), bytes_(bytes) {
    account.held_ += bytes;
    account.budget_.set_held(account.budget_.held_ + bytes);
  }
  Charge(Charge&& other) noexcept
      : account_(std::exchange(other.account_, nullptr)), bytes_(other.bytes_) {}
  ~Charge() {
    if (account_ == nullptr) return;
    account_->held_ -= bytes_;
    account_->budget_.set_held(account_->budget_.held_ - bytes_);
  }

  uint64_t bytes() const { return bytes_; }

 private:
  Budget::Account* account_ = nullptr;
  uint64_t bytes_ = 0;
};

// What the smallest request is charged, which bounds the number of requests as well.
inline constexpr uint64_t kLeastCharge = 8 * kKiB;

}  // namespace tierswap::nbd
