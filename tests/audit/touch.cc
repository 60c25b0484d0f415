// A memory guest's accesses. Python would leave gaps between them as wide as the races that they
// are to hit, and would run one thread at a time. memory.py compiles this file when it needs it.
#include <cstdint>
#include <cstring>
#include <ctime>

static double now() {
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

extern "C" {

void gather(char* const* places, size_t count, size_t length, char* out) {
  for (size_t n = 0; n < count; ++n) std::memcpy(out + n * length, places[n], length);
}

void scatter(char* const* places, size_t count, size_t length, const char* in) {
  for (size_t n = 0; n < count; ++n) std::memcpy(places[n], in + n * length, length);
}

// Exchanges each word once a round until the time is up, and leaves `value` in it. `found` gets
// what each held at first. `slips` gets the greatest surprise of a later round, plus one: 0 for
// none.
void hammer(uint64_t* const* words, size_t count, double seconds, uint64_t value, uint64_t* found,
            uint64_t* slips) {
  const double deadline = now() + seconds;
  uint64_t expected = 0;
  for (uint64_t round = 1; expected != value; ++round) {
    const uint64_t next = now() < deadline ? round << 32 | value : value;
    for (size_t n = 0; n < count; ++n) {
      const uint64_t old = __atomic_exchange_n(words[n], next, __ATOMIC_SEQ_CST);
      if (round == 1) {
        found[n] = old;
      } else if (old != expected && old >= slips[n]) {
        slips[n] = old + 1;
      }
    }
    expected = next;
  }
}
}
