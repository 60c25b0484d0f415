// Bounds the memory that one VM holds for one kind of request. The VM's export owns its budgets,
// and only the VM's thread may use them.
//
// Whatever other VMs do, a budget may use its reserved bytes, and each connection may have one
// chunk. Beyond that it borrows from an amount that the whole host shares. Borrowing only makes a
// VM faster: every request can finish without it.
#pragma once

#include <algorithm>
#include <atomic>

#include "host/nbd/tuning.h"
#include "io/signal.h"

namespace tierswap::nbd {

// What all of a host's budgets have borrowed.
using BorrowedBytes = std::atomic<uint64_t>;

class Budget {
 public:
  // It borrows until it holds `max_bytes`.
  Budget(Loop& loop, BorrowedBytes& borrowed, uint64_t reserved_bytes, uint64_t max_bytes)
      : borrowed_(borrowed), reserved_(reserved_bytes), max_(max_bytes), released_(loop) {}
  Budget(const Budget&) = delete;
  ~Budget() { borrowed_ -= own_loan_; }

  // One connection's use of a budget.
  class Account {
   public:
    explicit Account(Budget& budget) : budget_(budget) {}

    uint64_t held() const { return held_; }
    // If one of these two says yes, what has to be borrowed is set aside for the next Charge.
    bool has_room(uint64_t bytes) {
      return (held_ == 0 && bytes <= tuning::kNbdChunkBytes) || budget_.has_room(bytes);
    }
    // Whether there is room for it, or at least for a chunk of it at a time.
    bool can_start(uint64_t bytes) { return held_ == 0 || budget_.has_room(bytes); }

    // Returns when this budget has released memory, and periodically in case another VM has.
    Task<> wait_for_change() { return budget_.released_.wait_for(tuning::kNbdBudgetPollInterval); }

   private:
    friend class Charge;

    Budget& budget_;
    uint64_t held_ = 0;
  };

 private:
  friend class Charge;

  bool has_room(uint64_t bytes) {
    if (held_ + bytes <= reserved_ + own_loan_) return true;
    if (held_ + bytes > max_) return false;
    const uint64_t more = borrowed_part(held_ + bytes) - own_loan_;
    uint64_t all = borrowed_;
    do {
      if (all + more > tuning::kNbdMaxBorrowedBytes) return false;
    } while (!borrowed_.compare_exchange_weak(all, all + more));
    own_loan_ += more;
    return true;
  }

  uint64_t borrowed_part(uint64_t held) const {
    return std::clamp(held, reserved_, max_) - reserved_;
  }

  void set_held(uint64_t bytes) {
    const uint64_t more = borrowed_part(bytes) - own_loan_;  // Modulo 2^64.
    if (more != 0) borrowed_ += more;
    own_loan_ += more;
    if (bytes < held_) released_.notify();
    held_ = bytes;
  }

  BorrowedBytes& borrowed_;
  uint64_t reserved_;
  uint64_t max_;
  uint64_t held_ = 0;
  uint64_t own_loan_ = 0;  // Its part of `borrowed_`.
  Signal released_;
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

}  // namespace tierswap::nbd
