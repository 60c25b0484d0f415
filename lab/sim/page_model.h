// The model of one page: the contents that a read may return, given the changes that were sent,
// their answers, and earlier reads. It is an online check of linearizability.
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

  Ticket begin(ContentId content);
  void acknowledge(Ticket ticket);
  void abandon(Ticket ticket);                 // It ends with no answer.
  [[nodiscard]] bool refuse(Ticket ticket);    // False if it has been read.
  [[nodiscard]] bool read(ContentId content);  // False if the page cannot hold this.

  // The page may have been lost with its host's disk, so a read may fail. A change that begins
  // later and is acknowledged makes the page safe again.
  void mark_may_be_lost() { loss_at_ = ++clock_; }
  void clear_may_be_lost() { loss_at_ = 0; }
  bool may_be_lost() const { return loss_at_ != 0; }

  bool may_hold(ContentId content) const;
  bool is_changing() const;
  uint64_t max_bytes() const;  // Of its packed contents.
  std::string describe() const;

 private:
  static constexpr uint64_t kOpen = UINT64_MAX;

  struct Change {
    ContentId content = kZeros;
    uint64_t begun = 0;  // Also its ticket.
    uint64_t ended = 0;
    bool effective = true;
  };

  Change* find(Ticket ticket);
  void take_effect(Change& change);

  std::vector<Change> changes_{Change{}};
  uint64_t clock_ = 0;
  uint64_t loss_at_ = 0;
};

}  // namespace tierswap::sim
