// Prefetches the pages beside a lone miss, since objects straddle pages and small arrays span a
// few.
//
// Each absent neighbour has a context: where it lies, whether it came in with the missed page last
// time, and how lately the pages around them came in. A context's chance is learnt from probes,
// which are neighbours that are left absent, and are then either missed soon or not. So a guest
// whose misses are random gets no prefetches. One thread at a time may use it.
#pragma once

#include <array>

#include "host/placement/temporal_streams.h"

namespace tierswap {

class Neighbours {
 public:
  // `history` must outlive it.
  Neighbours(uint32_t pages, const TemporalStreams& history, IsAbsent is_absent);

  // For every miss. Returns how many earlier guesses it shows to have been used.
  uint32_t check_probes(PageNo missed);
  // Afterwards, for a miss that no other prefetcher explains, and before it is logged.
  void choose(PageNo missed, float price, std::vector<PageNo>& wanted);

 private:
  static constexpr std::array<int, 4> kOffsets{1, -1, 2, -2};
  static constexpr uint32_t kProbeLifeMisses = 16;
  static constexpr uint32_t kAgeClasses = 4;
  static constexpr PageNo kNoPage = UINT32_MAX;

  struct Context {
    uint8_t probes = 0;
    uint8_t missed = 0;
    uint8_t fetched = 0;  // Since its last probe.
  };
  struct Probe {
    PageNo page = kNoPage;
    uint8_t context = 0;
    uint8_t fetched = 0;  // The prefetches for which it stands.
  };

  std::optional<uint32_t> age_of(int64_t page) const;
  uint32_t residence_class(int64_t page) const;
  uint8_t context_of(PageNo missed, size_t index) const;
  void settle(Probe& probe, bool was_missed);

  const uint32_t pages_;
  const TemporalStreams& history_;
  IsAbsent is_absent_;
  uint32_t misses_ = 0;
  std::array<std::array<Probe, kOffsets.size()>, kProbeLifeMisses> probes_{};  // A ring, by miss.
  std::array<Context, kOffsets.size() * kAgeClasses * kAgeClasses * 2> contexts_{};
};

}  // namespace tierswap
