// Stores and frees pages. The shard owns one, and only the shard's loop may use it.
//
// A change may have to wait: for an earlier change to the page, for room among the drops, or for
// free space. It holds no lock while it waits, so the cleaner is never kept from making room.
// Instead it checks every condition again after each wait, and then appends to the journal without
// waiting in between.
//
// The pages of a guest that checks its versions need no other node. A recovery may then find an
// overwritten pool copy, which that guest refuses.
//
// A swap disk's change must count in the ledger, and so must the drops of any other guest. It is
// refused if that is seen to be impossible beforehand. Once it is appended, it waits for as long as
// that takes.
#pragma once

#include "host/ledger/ledger.h"
#include "host/store/local_log.h"
#include "host/store/unrecorded_changes.h"
#include "host/swap/sealed_page.h"

namespace tierswap {

// For background work. It is asked just before the change is appended, and if it says no, the
// change fails with `cancelled`.
using StillWanted = std::function<bool()>;

// A page's record as a move has found it.
struct MovedRecord {
  PageRef ref;
  PageEntry from;
  ByteView bytes;
};

// The page's VM, if the page is still where the move found it and may be switched now. Else null.
VmState* if_unchanged(Index& index, const MovedRecord& record);

class PageWriter {
 public:
  PageWriter(Loop& loop, Index& index, IndexWriter& index_writer, LocalLog& local, Ledger& ledger,
             UnrecordedChanges& unrecorded)
      : loop_(loop),
        index_(index),
        index_writer_(index_writer),
        local_(local),
        ledger_(ledger),
        unrecorded_(unrecorded) {}

  // Waits until the first of the pages can be stored, and stores as many as then can. Returns their
  // number once the records are durable on local NVM, and the pages point to them.
  Task<Result<size_t>> store(VmState& vm, std::span<const SealedPage> pages, Time deadline,
                             StillWanted wanted = {});

  // Returns once the free is in the journal's next commit, which orders it. It is not durable yet.
  Task<Result<>> submit_free(VmState& vm, PageRange pages, Time deadline);

  // Frees the swap-cache copies of those of the pages that stay resident, and returns when that is
  // durable. It outlives any VM.
  Task<> drop_copies(std::vector<PageRef> pages);
  // Likewise, it moves records from the pool to local NVM, as far as there is room that no swap-out
  // is waiting for. Returns the bytes that it wrote.
  Task<uint64_t> take_back(std::span<const MovedRecord> records);

  UnrecordedChanges& unrecorded() const { return unrecorded_; }
  bool has_waiting_writers() const { return local_.has_waiting_writers(); }
  bool is_unchanged() const { return index_writer_.is_unchanged(); }
  bool is_stand_in() const { return index_writer_.is_stand_in(); }
  bool is_overloaded() const { return local_.is_overloaded(); }
  Duration longest_wait_for_room(VmId vm) const { return local_.longest_wait(vm); }
  // Otherwise a change to a page that is in the pool would have to wait.
  bool can_change_pool_pages() const { return ledger_.can_publish(); }
  bool can_change_pool_pages(const VmState& vm) const {
    return vm.guest_checks_versions || can_change_pool_pages();
  }
  bool lacks_third_record() const { return ledger_.lacks_third_record(); }
  // For a memory VM without pages: whether a recovery could still find dead ones, and a wait until
  // it cannot.
  bool has_listed_pages(VmId vm) const { return ledger_.catalogs().listed_pages(vm) > 0; }
  Task<Result<>> await_unlisted(VmId vm, Time deadline);

  // Called as a move out of the pool, or the dropping of a swap-cache copy, begins. For the
  // simulator.
  std::function<void(VmId, PageNo, BackgroundChange)> on_background_change;

 private:
  Task<Result<>> await_changeable(VmState& vm, std::span<const PageRange> ranges, Deadline timeout,
                                  bool needs_recording);
  Task<> await_drops(VmId vm, std::span<const PageRange> ranges);
  Task<> change_in_background(BackgroundChange kind, std::span<const MovedRecord> records,
                              std::function<void(VmState&, const MovedRecord&)> change);
  size_t append(VmState& vm, std::span<const SealedPage> pages);

  Loop& loop_;
  Index& index_;
  IndexWriter& index_writer_;
  LocalLog& local_;
  Ledger& ledger_;
  UnrecordedChanges& unrecorded_;
};

}  // namespace tierswap
