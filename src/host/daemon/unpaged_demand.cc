#include "host/daemon/unpaged_demand.h"

#include <atomic>

#include "base/limits.h"
#include "host/daemon/tuning.h"

namespace tierswap {
namespace {

std::atomic<uint64_t> demand_bytes;

}  // namespace

UnpagedDemand::UnpagedDemand(Loop& loop, QemuCensus& census)
    : loop_(loop), census_(census), announced_(loop) {
  tasks_.spawn(follow_loop());
}

uint64_t UnpagedDemand::bytes() { return demand_bytes; }

void UnpagedDemand::announce(const ClientProcess& launcher, uint64_t ram_bytes) {
  if (!launcher.is_visible()) return;  // Nothing would show its end.
  starts_.insert_or_assign(launcher.id, Start{launcher, ram_bytes});
  publish();
  announced_.notify();
}

void UnpagedDemand::publish() const {
  uint64_t sum = 0;
  for (const auto& [pid, untouched] : untouched_bytes_) sum += untouched;
  for (const auto& [pid, start] : starts_)
    sum += untouched_bytes_.contains(pid) ? 0 : start.ram_bytes;
  demand_bytes = sum;
}

// A launcher that has daemonized is dropped only with a census that began after its end, and so has
// its QEMU.
Task<> UnpagedDemand::follow_loop() {
  for (;;) {
    std::map<pid_t, Start> ended = starts_;
    std::erase_if(ended, [](const auto& each) { return each.second.launcher.may_be_alive(); });
    if (const Result<std::vector<Qemu>> qemus = co_await census_.take()) {
      for (const auto& [pid, start] : ended) {
        if (starts_.at(pid).launcher.is_same(start.launcher)) starts_.erase(pid);
      }
      untouched_bytes_.clear();
      for (const Qemu& qemu : *qemus) {
        const uint64_t most = std::min(qemu.anonymous_ram_bytes, kMaxVmBytes);
        if (qemu.memory_socket.empty())
          untouched_bytes_[qemu.pid] =
              most - std::min(most, qemu.private_bytes + qemu.shared_bytes);
      }
      publish();
    }
    while (starts_.empty() && untouched_bytes_.empty()) co_await announced_.wait();
    co_await loop_.sleep(tuning::kUnpagedDemandInterval);
  }
}

}  // namespace tierswap
