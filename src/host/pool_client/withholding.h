// Keeps the slots of one change's pages out of every catalog made while it lives. If the change is
// not made, they return in the next one.
//
// It does not keep an emptied segment from being retired, since the change may be waiting for that
// very room. So it goes by segment names, which unlike handles are never used again.
#pragma once

#include "host/index/segment_table.h"
#include "host/index/vm_state.h"

namespace tierswap {

struct SlotName {
  Serial segment;
  uint32_t slot = 0;
  auto operator<=>(const SlotName&) const = default;
};

class Withholding {
 public:
  Withholding(SegmentTable& segments, const VmState& vm) : segments_(segments), vm_(vm) {}
  Withholding(const Withholding&) = delete;
  ~Withholding();

  // For a page that is in the pool. False if its present slot was withheld already.
  bool add(PageNo page);

  // Ends it early. Returns the slots that a catalog has left out although they hold their page's
  // present contents, except where another change to that page is still under way.
  std::vector<SlotName> release();

 private:
  struct Held {
    PageNo page = 0;
    Version version = Version::none;
  };

  bool is_at_rest(Held held) const;

  SegmentTable& segments_;
  const VmState& vm_;
  std::map<SlotName, Held> slots_;
};

}  // namespace tierswap
