// A trial's instruments: designs that take turns by the clock, and fine stamps within a fault.
#pragma once
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>
#include <chrono>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <thread>
#include <vector>
namespace tierswap::trial {
enum Mark { polled, read, added, predicted, asked, queued, pread, moved, waited, nrecv, nsend, pwoke, pgot, opened, unpacked, bound, copied, posted, ended, kTimes,
  design = 24, remote, tier, form, pages, woke_loop, woke_worker, extra, kMarks };
inline constexpr int kOffset = 2048;
inline constexpr int64_t kTurn = 197'000'000;
inline thread_local int64_t* marks = nullptr;
inline thread_local uint32_t bits = 0;
inline int64_t now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
inline void mark(Mark m) { if (marks) marks[m] = now(); }
inline void note(Mark m, int64_t v) { if (marks) marks[m] = v; }
inline uint32_t env(const char* n) { const char* v = std::getenv(n); return v ? std::strtoul(v, nullptr, 0) : 0; }
inline const uint32_t vary = env("TRIAL_VARY"), fixed = env("TRIAL_ON");
inline int64_t* shared() {
  static int64_t none[512];
  static int64_t* p = std::getenv("TRIAL_LOG") ? (int64_t*)mmap(0, 4096, 3, MAP_SHARED, ::open((std::getenv("TRIAL_LOG") + std::string("/.shared")).c_str(), O_RDWR), 0) : none;
  return p;
}
inline uint32_t bits_at(int64_t t) {
  if (!shared()[64]) return 0;
  uint64_t x = (t / kTurn) * 0x9e3779b97f4a7c15; x ^= x >> 31; x *= 0xbf58476d1ce4e5b9; x ^= x >> 29;
  return (x >> 20 & vary) | fixed;
}
inline void begin() {
  mark(polled);
  bits = bits_at(marks[polled]);
  for (int i = design; i < kMarks; ++i) marks[i] = 0;
  marks[design] = bits;
}
inline bool on(int bit) { return bits >> bit & 1; }
inline cpu_set_t all;
inline std::vector<int> cores;  // The highest first.
inline int host = 0;
inline int core(int i) { return cores[i % cores.size()]; }
inline void pin(int c) { cpu_set_t s{}; CPU_SET(c, &s); sched_setaffinity(0, sizeof s, &s); }
inline void next_turn() { std::this_thread::sleep_for(std::chrono::nanoseconds(kTurn - now() % kTurn)); }
inline void start(bool is_host) {
  sched_getaffinity(0, sizeof all, &all);
  for (int c = 255; c >= 0; --c) if (CPU_ISSET(c, &all)) cores.push_back(c);
  if (!(vary | fixed)) return;
  if (is_host) host = __atomic_fetch_add(&shared()[128], 1, 0) % 2;
  if (is_host) for (int i : {0, 1}) std::thread([i] {
    pthread_setname_np(pthread_self(), "spin");
    sched_param p{}; sched_setscheduler(0, SCHED_IDLE, &p); pin(core(host * 2 + i));
    for (;;) { int m = bits_at(now()) & 7; if (!(m == 4 || ((m == 3 || m == 7) && !i))) next_turn(); }
  }).detach();
  if (is_host) std::thread([] {
    pthread_setname_np(pthread_self(), "spin");
    pin(core(host * 2));
    for (;;) (bits_at(now()) & 7) != 6 ? next_turn() : std::this_thread::yield();
  }).detach();
  std::thread([is_host] {
    for (uint32_t last = 0;; next_turn()) {
      const uint32_t b = bits_at(now()) & (is_host ? 8 : 0x30);
      if (b == last) continue;
      last = b;
      cpu_set_t s{};
      for (int i = 0; i < 4; ++i) CPU_SET(core(i + (is_host ? 4 : 8)), &s);
      std::error_code e;
      for (auto& t : std::filesystem::directory_iterator("/proc/self/task", e)) {
        std::string name; std::ifstream(t.path() / "comm") >> name;
        const int id = atoi(t.path().filename().c_str());
        if (name == "faults" || name == "spin" || (is_host && id == getpid())) continue;
        sched_setaffinity(id, sizeof s, b & 0x18 ? &s : &all);
        sched_param p{b & 0x20 ? 1 : 0};
        if (!is_host && name == "urgent") sched_setscheduler(id, b & 0x20 ? SCHED_FIFO : SCHED_OTHER, &p);
      }
    }
  }).detach();
}
}
