// The only way to change a page: hand the change to the journal. That cannot be taken back, and it
// orders the change before all later ones. The page is busy until the change has been applied.
//
// The caller has checked, without waiting since, that the page is not busy; and, if the change
// takes it out of the pool, that the catalog no longer has it.
#pragma once

#include <span>

#include "host/index/index.h"

namespace tierswap {

class Stage {
 public:
  Stage(Journal& journal, Index& index) : journal_(journal), index_(index) {}

  void place(VmState& vm, PageNo page, PageEntry entry);
  void clear(VmState& vm, std::span<const PageNo> ascending);

  // For changes that are not to pages.
  void append(const pb::HostChange& change);

  Future<> durable() { return journal_.durable(); }
  void note_read() { journal_.note_read(); }

 private:
  void begin_change(VmState& vm, PageNo page, Place to);
  void append_placed();

  Journal& journal_;
  Index& index_;
  // The latest changes, if they all place pages of one VM. As one, they cost a fraction.
  pb::HostChange placed_;
};

}  // namespace tierswap
