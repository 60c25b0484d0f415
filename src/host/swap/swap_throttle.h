// Paces swap-outs, so that each VM keeps to its swap rate and the host to its budget of NVM writes.
// It only delays, and never refuses. The shard owns it, and only the shard's loop may use it. It
// has no timer while nothing is limited.
//
// Both limits are token buckets. The write budget is paid to the VMs in equal shares, and what a VM
// leaves unused goes to a reserve that any may draw on. So a VM that writes less than its share is
// never delayed by the others. A page is charged 4 KiB, and the reserve bears the difference from
// what was really written, which compression lowers and the journal and the cleaner raise.
#pragma once

#include <functional>
#include <list>

#include "format/status.pb.h"
#include "io/signal.h"

namespace tierswap {

class SwapThrottle {
 public:
  // One VM's buckets.
  class Account {
   public:
    // It follows changes to the spec's swap rate.
    Account(SwapThrottle& throttle, const pb::VmSpec& spec);
    Account(const Account&) = delete;
    ~Account() { throttle_.accounts_.remove(this); }

    // For a swap disk: returns when the pages may be written. Callers are served in order.
    Task<> take(uint32_t pages);

    // For a pager: how many of the wanted evictions may begin. After zero, await refilled().
    uint32_t take_up_to(uint32_t wanted, uint32_t in_flight);
    Task<> refilled() { return refilled_.wait(); }
    // A neighbour may be waiting for these frames, so the evictions that vacate them never wait.
    void set_frames_owed(uint32_t frames) { frames_owed_ = frames; }

    void on_written(size_t pages);
    // Whether the host may write what no guest waits for, such as a promotion.
    bool allows_optional_writes() const;
    // The limit that has delayed the VM in the last few seconds.
    pb::Throttle held_by() const;

   private:
    friend class SwapThrottle;
    bool is_limited() const { return spec_.swap_rate_bytes() > 0 || throttle_.has_budget(); }
    uint32_t allowed(uint32_t wanted, uint32_t in_flight);
    void refill_rate(Duration elapsed);

    SwapThrottle& throttle_;
    const pb::VmSpec& spec_;
    double rate_pages_ = 0;   // Below zero after a long write.
    double share_bytes_ = 0;  // What is left of its share of the budget.
    uint32_t frames_owed_ = 0;
    pb::Throttle held_by_ = pb::NOT_THROTTLED;
    Time held_at_;
    Signal refilled_{throttle_.loop_};
  };

  // Zero bytes a day is no budget. `written_bytes` counts all writes to local NVM.
  explicit SwapThrottle(Loop& loop, uint64_t bytes_per_day = 0,
                        std::function<uint64_t()> written_bytes = {});

  // Starts with what an earlier daemon had spent of the budget that can be saved up. `on_spent` is
  // told that figure as it changes, for the next daemon.
  void carry_over(uint64_t spent_bytes, std::function<void(uint64_t)> on_spent);

 private:
  bool has_budget() const { return bytes_per_second_ > 0; }
  double budget_for(Duration time) const { return bytes_per_second_ * seconds(time); }
  Task<> refill_loop();
  void pay_out_budget(Duration elapsed);
  void report_spent();

  Loop& loop_;
  double bytes_per_second_;
  std::function<uint64_t()> written_bytes_;
  uint64_t charged_bytes_ = 0;  // Meets `written_bytes_` at each refill.
  double reserve_bytes_;        // Below zero while the host is in debt.
  std::function<void(uint64_t)> on_spent_;
  double reported_bytes_ = 0;
  std::list<Account*> accounts_;
  Scope refilling_;
};

}  // namespace tierswap
