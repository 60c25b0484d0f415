#include "host/pager/guarded_mapping.h"

#include <sys/mman.h>

#include <atomic>
#include <csignal>
#include <mutex>

namespace tierswap {

// The signal handler walks their list without a lock, so they are used again, and never freed.
struct GuardedMapping::Guard {
  static Guard* take(std::span<char> bytes) {
    static std::mutex taking;
    const std::scoped_lock lock(taking);
    if (first == nullptr) {
      struct sigaction action{};
      action.sa_sigaction = on_bus_error;
      action.sa_flags = SA_SIGINFO;
      ::sigaction(SIGBUS, &action, &former_action);
    }
    Guard* guard = first;
    while (guard != nullptr && guard->start != nullptr) guard = guard->next;
    if (guard == nullptr) first = guard = new Guard{.next = first};
    guard->is_damaged = false;
    guard->size = bytes.size();
    guard->start = bytes.data();
    return guard;
  }

  static void on_bus_error(int number, siginfo_t* about, void* /*context*/) {
    const bool is_sent = about->si_code <= 0;
    for (Guard* guard = first; guard != nullptr && !is_sent; guard = guard->next) {
      if (guard->try_replace_page(static_cast<char*>(about->si_addr))) return;
    }
    ::sigaction(number, &former_action, nullptr);
    if (is_sent || about->si_code == BUS_MCEERR_AO) ::raise(number);  // An access is repeated.
  }

  bool try_replace_page(const char* address) {
    char* const from = start;
    if (from == nullptr || address < from || address >= from + size || from != start) return false;
    is_damaged = true;
    return ::mmap(from + (address - from) / kPageSize * kPageSize, kPageSize,
                  PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1,
                  0) != MAP_FAILED;
  }

  static inline std::atomic<Guard*> first;
  static inline struct sigaction former_action;

  Guard* next = nullptr;
  std::atomic<char*> start = nullptr;  // Null while it is free.
  std::atomic<size_t> size = 0;
  std::atomic<bool> is_damaged = false;
};

void GuardedMapping::Release::operator()(Guard* guard) const { guard->start = nullptr; }

GuardedMapping::GuardedMapping(Mapping mapping)
    : mapping_(std::move(mapping)), guard_(Guard::take(mapping_.bytes())) {}

bool GuardedMapping::is_damaged() const { return guard_ && guard_->is_damaged; }

}  // namespace tierswap
