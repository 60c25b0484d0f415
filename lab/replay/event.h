// One entry in the record of what a guest sent and got.
#pragma once

#include "base/ids.h"
#include "replay/contents.h"

namespace tierswap {

struct Event {
  enum class Kind : uint8_t {
    sent,          // A write, or a free with kZeros. Repeated each time that it is resent.
    acknowledged,  // For a memory guest, its last store to a page that it has just waited for.
    refused,
    returned,  // A swap-in returned the contents of `write_no`.
    failed,    // A swap-in ended in an error.
    stopped,   // A memory guest was stopped at a lost page.
    waited,    // For `length`, until `time`. Only long waits are recorded.
  };

  Kind kind{};
  WriteNo write_no = kZeros;
  PageRange pages;
  Time time;
  Duration length{};
};

}  // namespace tierswap
