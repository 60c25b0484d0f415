// A stream prefetcher. It follows one guest's sequential and strided runs, several at once and in
// either direction, and fetches a window of pages ahead of each. The window grows with the run.
//
// A memory guest's use of a prefetched page makes no fault. So, as in Linux's readahead, one page
// of each large window is a marker, which is left absent. The fault on it shows that the pages
// before it were used, and starts the next window before the guest needs that.
#pragma once

#include "host/placement/policy.h"
#include "host/placement/run_lengths.h"

namespace tierswap {

class Streams final : public Prefetcher {
 public:
  Streams(uint32_t pages, IsAbsent is_absent);

  uint32_t on_miss(PageNo page, float price, std::vector<PageNo>& wanted) override;

 private:
  struct Stream {
    int64_t stride = 0;
    int64_t head = 0;      // The furthest page that the guest has used.
    int64_t frontier = 0;  // The furthest that was fetched, or found to need no fetching.
    std::optional<PageNo> marker;
    uint32_t length = 1;
    uint32_t last_miss = 0;
    std::vector<PageNo> ahead;  // The marker and the fetched pages beyond the head, in order.

    int64_t steps(int64_t from, int64_t to) const { return (to - from) / stride; }
  };

  bool is_absent(int64_t page) const { return !is_absent_ || is_absent_(page); }
  bool adjoins(int64_t from, int64_t to, int64_t stride) const;
  bool continues(const Stream& stream, PageNo page) const;
  Stream* start_stream(PageNo page);
  Stream& add_stream(PageNo head, int64_t stride);
  uint32_t advance(Stream& stream, PageNo page);
  void refill(Stream& stream, float price, std::vector<PageNo>& wanted);

  uint32_t pages_;
  IsAbsent is_absent_;
  uint32_t max_window_;
  uint32_t misses_ = 0;
  RunLengths lengths_;
  std::vector<Stream> streams_;
  std::vector<PageNo> unmatched_;  // The last few misses that belonged to no stream, oldest first.
};

}  // namespace tierswap
