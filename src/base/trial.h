// A trial's instruments: designs that take turns by the clock, and fine stamps within a fault.
#pragma once
#include <chrono>
#include <cstdint>
#include <cstdlib>
namespace tierswap::trial {
enum Mark { polled, read, added, predicted, asked, queued, pread, located, moved, waited, opened, unpacked, bound, copied, released, printed, posted, ended, kTimes,
  design = 24, remote, tier, form, pages, woke_loop, woke_worker, extra, kMarks };
inline constexpr int kOffset = 2048;
inline thread_local int64_t* marks = nullptr;
inline thread_local uint32_t bits = 0;
inline int64_t now() { return std::chrono::steady_clock::now().time_since_epoch().count(); }
inline void mark(Mark m) { if (marks) marks[m] = now(); }
inline void note(Mark m, int64_t v) { if (marks) marks[m] = v; }
inline uint32_t env(const char* n) { const char* v = std::getenv(n); return v ? std::strtoul(v, nullptr, 0) : 0; }
inline const uint32_t vary = env("TRIAL_VARY"), fixed = env("TRIAL_ON");
inline uint32_t bits_at(int64_t t) {
  uint64_t x = (t / 97'000'000) * 0x9e3779b97f4a7c15; x ^= x >> 31; x *= 0xbf58476d1ce4e5b9; x ^= x >> 29;
  return (x >> 20 & vary) | fixed;
}
inline void begin() {
  mark(polled);
  bits = bits_at(marks[polled]);
  for (int i = design; i < kMarks; ++i) marks[i] = 0;
  marks[design] = bits;
}
inline thread_local void (*meanwhile)() = nullptr, (*after)() = nullptr;
inline bool on(int bit) { return bits >> bit & 1; }
}
