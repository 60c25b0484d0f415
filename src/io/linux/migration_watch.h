// Learns from the kernel when another thread starts to run on a new core, through a software event
// of perf_event_open(2). Its descriptor becomes readable each time, and hangs up when that thread
// ends. Each report costs the watched thread an interrupt. It belongs to one thread.
#pragma once

#include <memory>
#include <optional>

#include "io/linux/fd.h"

struct perf_event_mmap_page;

namespace tierswap {

class MigrationWatch {
 public:
  // It takes CAP_PERFMON on most machines. The watch is off at first.
  static Result<MigrationWatch> of(pid_t thread);

  int fd() const { return event_.get(); }
  bool is_on() const { return is_on_; }
  void set_on(bool is_on);
  // None if the watch is off, or the thread has not migrated since it was turned on.
  std::optional<int> new_core() const;

 private:
  struct Unmap {
    void operator()(perf_event_mmap_page* ring) const;
  };

  MigrationWatch(Fd event, perf_event_mmap_page* ring) : event_(std::move(event)), ring_(ring) {}
  uint64_t head() const;

  Fd event_;
  std::unique_ptr<perf_event_mmap_page, Unmap> ring_;
  uint64_t head_when_turned_on_ = 0;
  bool is_on_ = false;
};

}  // namespace tierswap
