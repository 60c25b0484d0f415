// The order in which a made-up guest touches its pages. The same pattern drives a simulated guest,
// and is written out as a trace for a real one.
#pragma once

#include <string_view>

#include "base/ids.h"
#include "sim/random.h"

namespace tierswap::sim {

class AccessPattern {
 public:
  enum class Kind : uint8_t {
    uniform,    // Every page is as likely as any other, which is the worst case for wear.
    skewed,     // A few pages get most of the accesses, and they lie anywhere.
    ring,       // All pages in order, again and again.
    read_only,  // Like `uniform`, and nothing is written.
    shifting,   // A working set that fits, and jumps elsewhere now and then.
    sweep,      // A working set that fits, beside a slow pass over the other pages.
  };
  static constexpr uint32_t kKinds = 6;

  struct Touch {
    PageNo page = 0;
    bool writes = false;
  };

  AccessPattern(Kind kind, uint32_t pages, double write_share)
      : kind_(kind), pages_(pages), write_share_(kind == Kind::read_only ? 0 : write_share) {}

  Touch next(Random& random);

 private:
  PageNo next_page(Random& random);

  Kind kind_;
  uint32_t pages_;
  double write_share_;
  uint64_t touches_ = 0;
};

std::string_view name_of(AccessPattern::Kind kind);

}  // namespace tierswap::sim
