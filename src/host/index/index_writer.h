// Changes the index, by appending to the journal. The shard owns one, and only the shard's loop may
// use it.
//
// An appended change cannot be taken back, and is ordered before all later ones. It is pending
// until it is durable and applied, and its page is busy for that long.
//
// Before it changes a page, the caller must have checked that the page is not busy, and must not
// have waited since. If the change gives up a pool copy, the writer adds the drop (drop_list.h),
// and the caller must have checked that there is room for it.
#pragma once

#include "host/index/index.h"

namespace tierswap {

// Whether a write or a free of the page would make a drop. Nobody gets a removed or disowned page,
// and a guest that checks its versions refuses a dead one.
inline bool would_drop(const VmState& vm, PageNo page, PageLocation from) {
  if (vm.guest_checks_versions || vm.is_being_removed || vm.is_disowned) return false;
  const auto departure = vm.departing.find(page);
  return from.in_pool() || (departure != vm.departing.end() && !departure->second.is_dropped);
}

class IndexWriter {
 public:
  IndexWriter(Journal& journal, Index& index) : journal_(journal), index_(index) {}

  void set_entry(VmState& vm, PageNo page, PageEntry entry);
  void clear(VmState& vm, PageRange pages);
  // As set_entry(), but the page's local record stays, as a contender.
  void contest(VmState& vm, PageNo page, PageEntry entry);
  // Removes the contender. If it wins, its page, which must not be busy, gets it as its entry. That
  // lists no drop, since the guest has noted that version and takes no other.
  void settle(VmState& vm, Contender& contender, bool wins);
  void set_guest(VmState& vm, VmState::Guest guest);
  void count_swap_out(VmState& vm);  // Of its memory guest.

  // What the counts of swap-outs in this incarnation are above, and all earlier ones are below.
  uint64_t swap_out_base() const { return uint64_t{journal_.counter().incarnation} << 40; }

  // See DropList. It joins the next change.
  void settle_drops(uint64_t count, Serial floor) { index_.drops().settle(count, floor); }
  // Has that committed, even if no change follows.
  void commit_settled_drops() {
    journal_.append_later([this] { append_batches(); });
  }

  // While this is set, each commit of pages notes that the silence has lasted until then.
  void set_silence(std::optional<pb::HostChange::Silence> silence) {
    silence_ = std::move(silence);
  }

  // See Index.
  void set_in_guest(VmState& vm, PageNo page, bool in_guest) {
    index_.set_in_guest(vm, page, in_guest);
  }

  // For changes that are not to pages.
  void append(const pb::HostChange& change);

  // Whether nothing has changed since the start, so that the host's real disk would still be
  // current if this were the wrong one. Moving a page out of the pool would end that.
  bool is_unchanged() const { return journal_.counter().is_unchanged(); }
  // Whether nothing has changed since a recovery. The disk that it took for lost may then know of
  // pool records that this one does not.
  bool is_stand_in() const { return is_unchanged() && index_.start_state().is_stand_in(); }
  // Ends both, with the next commit.
  void note_change();
  // Whether this is a stand-in, and no operator has told this run to give up pages.
  bool may_be_wrong_disk() const { return is_stand_in() && !has_discarded_; }
  void note_discarded() { has_discarded_ = true; }

  // See Journal.
  CommitCounter counter() const { return journal_.counter(); }
  Future<> durable() { return journal_.durable(); }
  bool next_commit_is_full() const { return journal_.next_commit_is_full(); }
  bool reserve_is_short() const { return journal_.reserve_is_short(); }
  Duration last_commit_time() const { return journal_.last_commit_time(); }
  Time persisting_since() const { return journal_.persisting_since(); }
  void note_read() { journal_.note_read(); }

 private:
  void begin_change(VmState& vm, PageNo page, PageEntry to, bool may_drop = true);
  void count_update();
  void append_batches();

  Journal& journal_;
  Index& index_;
  // Page updates that are not appended yet. One change for each VM is much smaller than one for
  // each
  // page.
  std::map<VmId, pb::HostChange> batches_;
  std::map<VmId, VmState::Guest> guests_;
  uint32_t batched_updates_ = 0;
  bool has_discarded_ = false;
  std::optional<pb::HostChange::Silence> silence_;
};

}  // namespace tierswap
