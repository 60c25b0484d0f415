#include "io/linux/migration_watch.h"

#include <linux/perf_event.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <atomic>
#include <cstring>

namespace tierswap {
namespace {

// A page for the header, and one for the samples.
size_t ring_bytes() { return 2 * static_cast<size_t>(::getpagesize()); }

// The event makes no other kind of record, so none wraps round the ring's end.
struct Sample {
  perf_event_header header;
  uint32_t core;
  uint32_t reserved;
};

}  // namespace

Result<MigrationWatch> MigrationWatch::of(pid_t thread) {
  perf_event_attr wanted{.type = PERF_TYPE_SOFTWARE,
                         .size = sizeof wanted,
                         .config = PERF_COUNT_SW_CPU_MIGRATIONS,
                         .sample_period = 1,
                         .sample_type = PERF_SAMPLE_CPU,
                         .disabled = 1,
                         .wakeup_events = 1};
  Fd event(static_cast<int>(
      ::syscall(SYS_perf_event_open, &wanted, thread, -1, -1, PERF_FLAG_FD_CLOEXEC)));
  if (!event) return fail_errno("cannot watch a thread's migrations");
  // In a ring that is mapped only for reading, the kernel overwrites the oldest samples.
  void* ring = ::mmap(nullptr, ring_bytes(), PROT_READ, MAP_SHARED, event.get(), 0);
  if (ring == MAP_FAILED) return fail_errno("cannot map the reports of a thread's migrations");
  return MigrationWatch(std::move(event), static_cast<perf_event_mmap_page*>(ring));
}

void MigrationWatch::Unmap::operator()(perf_event_mmap_page* ring) const {
  ::munmap(ring, ring_bytes());
}

uint64_t MigrationWatch::head() const {
  return std::atomic_ref(ring_->data_head).load(std::memory_order_acquire);
}

void MigrationWatch::set_on(bool is_on) {
  if (std::exchange(is_on_, is_on) == is_on) return;
  head_when_turned_on_ = head();
  ::ioctl(fd(), is_on ? PERF_EVENT_IOC_ENABLE : PERF_EVENT_IOC_DISABLE, 0);
}

std::optional<int> MigrationWatch::new_core() const {
  const uint64_t end = head();
  if (!is_on_ || end == head_when_turned_on_) return std::nullopt;
  const char* samples = reinterpret_cast<const char*>(ring_.get()) + ring_->data_offset;
  Sample last{};
  std::memcpy(&last, samples + (end - sizeof last) % ring_->data_size, sizeof last);
  return last.core;
}

}  // namespace tierswap
