// What one page may rightly read as, given the changes sent to it, their answers, and earlier
// reads.
//
// A change takes effect at one instant between its beginning and its end, or, unless it was
// acknowledged, never. The model keeps those changes that could still be the last to have done so.
#pragma once

#include <vector>

#include "sim/content_id.h"

namespace tierswap::sim {

class PageModel {
 public:
  using Ticket = uint64_t;

  Ticket begin(ContentId stamp);
  void acknowledge(Ticket ticket);
  void abandon(Ticket ticket);               // It ends with no answer.
  [[nodiscard]] bool refuse(Ticket ticket);  // False if it has been read.
  [[nodiscard]] bool read(ContentId stamp);  // False if the page cannot hold this.

  // Faults may have destroyed every copy. The next acknowledged change makes the page safe again.
  void doom() { doomed_at_ = ++clock_; }
  void pardon() { doomed_at_ = 0; }
  bool is_doomed() const { return doomed_at_ != 0; }

  bool may_hold(ContentId stamp) const;
  bool is_changing() const;
  bool is_surely_stored() const { return !is_doomed() && !may_hold(kZeros); }
  uint64_t most_bytes() const;  // Of its packed contents.
  std::string describe() const;

 private:
  static constexpr uint64_t kOpen = UINT64_MAX;

  struct Change {
    ContentId stamp = kZeros;
    uint64_t begun = 0;  // Also its ticket.
    uint64_t ended = 0;
    bool effective = true;
  };

  Change* find(Ticket ticket);
  void take_effect(Change& change);

  std::vector<Change> changes_{Change{}};
  uint64_t clock_ = 0;
  uint64_t doomed_at_ = 0;
};

}  // namespace tierswap::sim
