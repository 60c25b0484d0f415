// A simulated event loop, which can be killed, paused, or have its clock moved. One object serves
// every run of a daemon: kill() it, destroy what was built on it, and revive() it.
#pragma once

#include <map>

#include "io/loop.h"
#include "sim/scheduler.h"

namespace tierswap::sim {

class Process final : public Loop {
 public:
  Process(Scheduler& scheduler, std::string name);
  Process(const Process&) = delete;
  ~Process() override;

  Time now() const override { return scheduler_.now() + clock_lead_; }
  // It takes no part in jump_clock(), so a pause and a jump back by as much are a suspend.
  BootTime boot_time() const override { return BootTime(scheduler_.now().time_since_epoch()); }
  void post(Callback callback) override { at(now(), std::move(callback)); }
  TimerId at(Time due, Callback callback) override;
  void cancel(TimerId timer) override;
  bool is_past(Time time) override { return now() >= time || scheduler_.random().chance(0.1); }
  Future<> offload(Callback work) override;
  void post_to_worker(Callback work) override { after_a_moment(std::move(work)); }
  void post_from_any_thread(Callback callback) override { after_a_moment(std::move(callback)); }
  void preemption_point(Callback rest) override;
  uint64_t random() override { return scheduler_.random().next(); }
  Future<> halt(std::string reason) override;

  const std::string& name() const { return name_; }
  bool alive() const { return alive_; }
  bool paused() const { return paused_; }
  // Why it stopped itself, if it has in this life.
  const std::optional<std::string>& halted() const { return halted_; }

  // Drops every callback, and ignores new ones until revive().
  void kill();
  void revive();

  void pause();
  void resume();
  void jump_clock(Duration forward);

  Duration callback_cost = 100ns;  // Each callback takes from this to twice this.
  bool are_workers_stuck = false;  // What is offloaded meanwhile never begins.
  // Called inside halt(), so it must not destroy anything that is running.
  std::function<void()> on_halt;

 private:
  friend class Scheduler;
  Time next_due() const {
    if (paused_ || queue_.empty() || queue_.begin()->first.due == kNever) return kNever;
    return std::max(queue_.begin()->first.due - clock_lead_, busy_until_);
  }
  void after_a_moment(Callback callback);
  void run_next();
  void update_turn();  // After every change to next_due().

  Scheduler& scheduler_;
  std::string name_;
  Scheduler::Turn turn_{kNever, scheduler_.processes_made_++};
  std::map<TimerId, Callback> queue_;  // By this process's clock.
  uint64_t sequence_ = 0;
  Duration clock_lead_{};
  Time busy_until_;
  bool alive_ = true;
  bool paused_ = false;
  std::optional<std::string> halted_;
};

}  // namespace tierswap::sim
