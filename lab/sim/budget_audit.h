// Holds a simulated host to its memory budget, by counting the pages that its guests really hold.
// The host owns it.
//
// The host must be within the budget that its daemon last put in force, also while no daemon runs.
// Lest the daemon name too large a budget, it must also be within a ceiling. That rises with the
// entitlements and the cap at once, and falls to them as the daemon says that it has been repaid.
// So the daemon's word can only make the check stricter. Where guests borrow from the machine,
// their sizes count in place of their entitlements.
#pragma once

#include "format/status.pb.h"

namespace tierswap::sim {

class Host;

class BudgetAudit {
 public:
  explicit BudgetAudit(Host& host) : host_(host) {}

  // Ends the simulation if the host is above the ceiling. Also call it before the budget falls.
  void check();
  void note_status(const pb::MemoryBudgetStatus& status);
  // It must be, once the cluster has healed.
  bool is_within_budget() const { return held_pages() <= allowed_pages(); }
  uint64_t held_pages() const;

 private:
  uint64_t budget_pages() const;
  uint64_t allowed_pages() const;  // More only while the host may be on the wrong disk.

  Host& host_;
  uint64_t ceiling_pages_ = 0;
};

}  // namespace tierswap::sim
