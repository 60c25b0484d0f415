// Adapts the half-life of one guest's LRFU, by comparing its hits with those that LRU would have.
// A long half-life keeps the pages that are used often. That saves misses while their popularity
// lasts, and costs misses where the working set moves.
//
// LRU would hold the pages that were used last, as many as are resident. A hit on an older page is
// a win over LRU, and a miss on one of those pages is a loss. Time is in the ticks of LrfuSet.
#pragma once

#include <array>
#include <cstdint>

namespace tierswap {

// In one turnover, as many pages come in as are resident.
inline constexpr uint32_t kTicksPerTurnover = 64;

class HalfLife {
 public:
  // In turnovers. It starts at the shortest, so frequency counts only once it has shown its worth.
  struct Bounds {
    float shortest;
    float longest;
  };

  HalfLife(Bounds bounds, uint32_t now);

  float ticks() const { return turnovers_ * kTicksPerTurnover; }

  // A page is used now. It was last used at this tick, or at zero if never.
  void on_hit(uint32_t last_use);
  void on_miss(uint32_t last_use);
  void on_use(uint32_t last_use);  // For a use that counts as neither.
  void on_free(uint32_t last_use);
  void next_tick(uint32_t resident_pages);

 private:
  static constexpr uint32_t kRememberedTicks = 4 * kTicksPerTurnover;

  void adapt();

  Bounds bounds_;
  float turnovers_;
  uint32_t now_;
  std::array<uint32_t, kRememberedTicks> pages_by_last_use_{};  // A ring.
  uint32_t oldest_in_lru_;
  float wins_ = 0;
  float losses_ = 0;
};

}  // namespace tierswap
