// The changes to swap disks that are committed, or about to be, but do not count yet
// (lab/spec/ledger.md). A reboot on an older copy of the disk would undo those unnoticed, so none
// of them is acknowledged or read. The shard owns this list, and only the shard's loop may use it,
// except where noted.
//
// A daemon that restarts serves without asking any other node, so the list is also kept in the
// rollback marker. If it does not fit there, the last slot stands for every page.
#pragma once

#include <map>
#include <mutex>

#include "host/ledger/ledger.h"

namespace tierswap {

class UnrecordedChanges {
 public:
  UnrecordedChanges(Machine machine, Index& index, IndexWriter& index_writer, Ledger& ledger);

  // Call it in the same turn of the loop as the change is appended.
  void add(VmId vm, PageRange pages);
  // Returns once the changes to these pages that were added so far are durable and recorded.
  Task<> await_recorded(VmId vm, PageRange pages);

  // Any thread may call these two.
  bool contains(VmId vm, PageNo page) const { return longest_wait(vm, {page, 1}).has_value(); }
  std::optional<Duration> longest_wait(VmId vm, PageRange pages) const;

 private:
  struct Change : RollbackMarker::Unrecorded {
    bool touches(VmId other_vm, PageRange other) const;

    size_t slot = 0;
    Time added_at;
  };
  struct Followed {
    Followed(Loop& loop, Change change, uint64_t number)
        : change(change), number(number), recorded(loop) {}

    Change change;
    uint64_t number;  // In the journal's order.
    Signal recorded;
  };

  Task<> follow(Change change);
  void for_each_touching(this auto& self, VmId vm, PageRange pages, auto visit);

  Loop& loop_;
  const DropList& drops_;
  IndexWriter& index_writer_;
  Ledger& ledger_;
  RollbackMarker::UnrecordedSlots& slots_;
  std::vector<size_t> free_slots_;
  size_t last_slot_users_ = 0;
  mutable std::mutex mutex_;                  // The loop holds it to change `changes_`.
  std::multimap<PageRef, Followed> changes_;  // By page. Those of several pages share one key.
  uint64_t added_ = 0;
  Scope scope_;
};

}  // namespace tierswap
