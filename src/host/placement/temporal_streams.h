// Prefetches pages in the order in which they came in last time, wherever they lie in memory. A
// guest that has been up for long has its pages scattered, but its programs still walk their data
// in the same order each time, as a garbage collector does.
//
// A ring logs the pages that come in. Misses that follow each other in the log are a sequential
// stream of positions, so the stream prefetcher is run on positions in place of page numbers.
#pragma once

#include "base/packed_array.h"
#include "host/placement/streams.h"

namespace tierswap {

class TemporalStreams final : public Prefetcher {
 public:
  TemporalStreams(uint32_t pages, IsAbsent is_absent);

  // Call it before the page is logged again.
  uint32_t on_miss(PageNo page, float price, std::vector<PageNo>& wanted) override;

  void log(PageNo page);
  bool was_ever_logged(PageNo page) const { return positions_[page] != 0; }
  // For a page that was logged. It wraps round once the ring has.
  uint32_t arrivals_since(PageNo page) const {
    return (head_ + capacity_ - positions_[page]) % capacity_;
  }

 private:
  bool is_latest_entry(uint32_t position) const;

  const uint32_t capacity_;
  IsAbsent is_absent_;
  PackedArray log_;
  PackedArray positions_;  // One more than the position of each page's latest entry.
  uint32_t head_ = 0;
  Streams streams_;
};

}  // namespace tierswap
