// A write-ahead log for the records that hosts send at every commit: heads, and differences to
// catalogs. The connections' threads append to it, and one write makes a whole batch durable. So
// these records wait neither for segments nor, unless many hosts are busy, for the node's loop.
// Many times a second, the loop *folds* each host's records into one, and moves that to the
// journal.
//
// It is only a shortcut. It takes records of a host that the loop has *admitted*, in that epoch,
// and leaves every other case to the loop. A pool node owns one, and calls it from its loop. Each
// connection's thread has a Writer.
//
// Invariant: a record that is acknowledged is durable in the log or in the journal. The log has one
// copy only, so open() returns false if it has lost any, or if one may lie in what it cannot read.
#pragma once

#include <memory>

#include "format/messages.pb.h"
#include "io/salvage.h"
#include "pool/store/pool_state.h"

namespace tierswap {

class RecordRing;

class RecordLog {
  struct Shared;

 public:
  using Records = std::map<OwnerId, pb::LedgerRecord>;

  class Writer {
   public:
    Writer(RecordLog& log, Loop& thread);
    Writer(const Writer&) = delete;
    ~Writer();

    // The caller must be the request's owner. Without a reply, the request is as it was.
    Task<std::optional<pb::Reply>> try_record(pb::Request& request);

   private:
    friend Shared;
    using Waiters = std::multimap<uint64_t, Promise<bool>>;  // By the batch that each awaits.

    void wake(uint64_t batch, bool is_durable);  // From any thread.

    const std::shared_ptr<Shared> log_;
    Loop& thread_;
    const std::shared_ptr<Waiters> waiters_ = std::make_shared<Waiters>();
  };

  RecordLog(Machine machine, Journal& journal, const PoolState& state);
  ~RecordLog();

  void claim_extents();  // Just before the journal starts.
  // Just after that. The records that it finds must be folded before the next commit.
  Task<bool> open();

  // The receipt says what is durable in the journal.
  void admit(OwnerId owner, Epoch epoch, const pb::LedgerReceipt& receipt, bool takes_catalogs);
  // Leaves each further record of an earlier epoch to the loop, which refuses it.
  void fence(OwnerId owner, Epoch highest);
  // Ends the admission, and hands over the host's records that are not folded yet.
  std::optional<pb::LedgerRecord> dismiss(OwnerId owner);

  // A fold takes the records, appends them to the journal, and calls trim() before it waits.
  Task<> until_fold_is_due();
  Records take_records();
  Task<> trim();

  uint64_t size() const;
  uint64_t written_bytes() const;

 private:
  struct Findings {
    uint64_t end_in(const pb::PoolChange::RecordLog& log) const {
      return batches.empty() ? log.first_batch() : batches.rbegin()->first + 1;
    }

    std::map<uint64_t, pb::LoggedRecords> batches;
    bool is_certain = false;  // That the ring has no others.
    bool is_sealed = false;   // In every sector.
  };

  Task<Salvaged> read_ring(const pb::PoolChange::RecordLog& found);
  Task<Findings> read_sealed_ring(const pb::PoolChange::RecordLog& found);
  Task<Findings> read_unsealed_ring(const pb::PoolChange::RecordLog& found);
  Task<> blank_and_use(RecordRing ring, uint64_t first_batch);
  void use(RecordRing ring, uint64_t first_batch);
  void replay(const std::map<uint64_t, pb::LoggedRecords>& batches);

  Machine machine_;
  Journal& journal_;
  const PoolState& state_;
  uint64_t first_unfolded_batch_ = 0;
  Signal filled_;
  const std::shared_ptr<Shared> shared_;
  Scope blanking_;
};

}  // namespace tierswap
