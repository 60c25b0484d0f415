// What a guest's pages hold: a header with the guest, the page and the write's number, followed by
// a sample page that the header selects. A page's bytes thus say which write they came from, and
// can be checked without keeping a copy.
#pragma once

#include "base/ids.h"
#include "replay/page_sample.h"

namespace tierswap {

// Counts a guest's writes from 1.
using WriteNo = uint32_t;
inline constexpr WriteNo kZeros = 0;
inline constexpr WriteNo kGarbage = UINT32_MAX;  // Nothing that the guest ever wrote to that page.

class Contents {
 public:
  Contents(const PageSample& sample, uint32_t guest) : sample_(sample), guest_(guest) {}

  void fill(PageNo page, WriteNo write_no, char* bytes) const;
  // Looks at every byte.
  WriteNo identify(PageNo page, const char* bytes) const;

 private:
  ByteView body(PageNo page, WriteNo write_no) const;

  const PageSample& sample_;
  const uint32_t guest_;
};

}  // namespace tierswap
