// A stream prefetcher. It follows one guest's sequential and strided runs, several at once and in
// either direction, and keeps a window of prefetched pages ahead of each. The window doubles
// whenever the guest catches up with it, and narrows for each page that the guest skips.
#pragma once

#include "host/placement/policy.h"
#include "host/placement/run_lengths.h"

namespace tierswap {

class Streams {
 public:
  // `resident` is null for a swap disk.
  Streams(uint32_t pages, ResidentSet* resident);

  // False if the miss is no part of a run that is worth following.
  bool on_miss(PageNo page, Time now, std::vector<PageNo>& wanted);
  void on_tick(Time now, std::vector<PageNo>& wanted);
  Time next_tick() const;

 private:
  // How the use of a prefetched page becomes known.
  enum class UseSignal : uint8_t { as_a_miss, by_accessed_bit, never };

  struct Stream {
    int64_t stride = 0;
    int64_t head = 0;      // The furthest page that the guest has used.
    int64_t frontier = 0;  // The furthest that was fetched, or found to need no fetching.
    uint32_t length = 1;
    uint32_t depth = 0;
    std::vector<PageNo> ahead;  // Fetched, and not yet seen to be used.
    uint32_t last_miss = 0;
    Time last_advance{};
    // Its last miss, moved later by each poll that finds much of the window used.
    Time last_pressure{};
    Time next_poll = kNever;

    int64_t steps(int64_t from, int64_t to) const { return (to - from) / stride; }
  };

  bool is_absent(int64_t page) const;
  bool adjoins(int64_t from, int64_t to, int64_t stride) const;
  bool continues(const Stream& stream, PageNo page) const;
  Stream* start_stream(PageNo page);
  Stream& add_stream(PageNo head, int64_t stride);
  uint32_t advance(Stream& stream, Time now, auto is_used);
  void grow(Stream& stream, PageNo used, Time now);
  void refill(Stream& stream, Time now, std::vector<PageNo>& wanted);

  uint32_t pages_;
  ResidentSet* resident_;
  UseSignal use_signal_;
  uint32_t max_depth_;
  uint32_t misses_ = 0;
  RunLengths lengths_;
  std::vector<Stream> streams_;
  std::vector<PageNo> unmatched_;  // The last few misses that belonged to no stream, oldest first.
};

}  // namespace tierswap
