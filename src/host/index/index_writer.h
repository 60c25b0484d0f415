// The only way to change a page: hand the change to the journal. That cannot be taken back, and it
// orders the change before all later ones. The page is busy until the change has been applied.
//
// The caller has checked, without waiting since, that the page is not busy; and, if the change
// takes it out of the pool, that the catalog no longer has it.
#pragma once

#include "host/index/index.h"

namespace tierswap {

class IndexWriter {
 public:
  IndexWriter(Journal& journal, Index& index) : journal_(journal), index_(index) {}

  void place(VmState& vm, PageNo page, PageEntry entry);
  void clear(VmState& vm, PageRange pages);

  // For changes that are not to pages.
  void append(const pb::HostChange& change);

  Future<> durable() { return journal_.durable(); }
  bool is_backed_up() const { return journal_.is_backed_up(); }
  bool is_overdrawn() const { return journal_.is_overdrawn(); }
  void note_read() { journal_.note_read(); }

 private:
  void begin_change(VmState& vm, PageNo page, PageLocation to);
  void append_placed();

  Journal& journal_;
  Index& index_;
  // The latest changes that place pages. As one change for each VM, they cost a fraction.
  std::map<VmId, pb::HostChange> placed_;
  uint32_t gathered_ = 0;
};

}  // namespace tierswap
