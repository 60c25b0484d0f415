// Reclaims pool space, by copying the live records of several segments into a new one, or back to
// local NVM if that has room to spare and the pool has none. The shard owns one, which works in the
// background on the shard's loop.
//
// The emptied segments are freed by the next catalog. A segment stays for as long as no node has a
// good copy of one of its live records. Only a copy of it that has missed a refill is emptied and
// dropped even then.
//
// It also writes anew the segments whose damage the pool nodes cannot mend, and those that they
// have packed.
#pragma once

#include "host/ledger/reclaimer.h"
#include "host/mover/demoter.h"
#include "host/mover/source_chooser.h"
#include "host/store/page_writer.h"

namespace tierswap {

class Compactor {
 public:
  Compactor(Loop& loop, Index& index, const PoolRoom& pool_room, PoolReader& reader, Ledger& ledger,
            const Reclaimer& reclaimer, PageWriter& writer, BatchUploader& uploader,
            Refiller& refiller, Demoter& demoter, SourceChooser::Limits limits, MoverStats& stats);

 private:
  // What becomes of a segment's other records if no node has a good copy of one. With the last,
  // they also move if a node that is down may yet have it.
  enum class IfOneIsLost : uint8_t { none_moves, others_move, others_move_in_doubt };

  // A segment can be retired during any wait. So each step works on a copy, and looks nothing up
  // again without allowing for that.
  struct Snapshot : Segment {
    SegmentHandle handle;
  };

  template <class T>
  static bool is_missing(const Result<T>& read, IfOneIsLost if_lost) {
    return failed_with(read, Code::lost) ||
           (failed_with(read, Code::unreachable) && if_lost == IfOneIsLost::others_move_in_doubt);
  }

  std::optional<Snapshot> snapshot_of(Serial name) const;
  bool may_free_segments() const;
  Task<> compaction_loop();
  Task<> probing_loop();
  Task<MoveBatch> collect_all(std::vector<Serial> names);
  Task<bool> take_back(std::vector<Serial> names);
  Task<bool> compact(std::vector<Serial> names);
  Task<bool> upload(MoveBatch& batch, bool frees_space = true);
  Task<bool> rescue(Serial name, IfOneIsLost if_lost);
  Task<Result<Summary>> find_owners(Snapshot segment, IfOneIsLost if_lost);
  Task<> empty_outdated_copy(Serial name, Serial missed_generation = {});
  Task<> empty_half_refilled_copy(Serial name, Serial latest);
  Task<bool> publish();
  Task<Result<>> collect(Serial name, MoveBatch& batch);
  Task<Result<>> collect(const Segment& segment, const Summary& summary, MoveBatch& batch,
                         IfOneIsLost if_lost = IfOneIsLost::none_moves);
  Task<Result<ByteView>> read(Serial name, uint32_t offset, uint32_t length,
                              const MovedRecord* expected, MoveBatch& batch);

  Loop& loop_;
  Index& index_;
  const PoolRoom& pool_room_;
  PoolReader& reader_;
  Ledger& ledger_;
  const Reclaimer& reclaimer_;
  PageWriter& writer_;
  BatchUploader& uploader_;
  Refiller& refiller_;
  Demoter& demoter_;
  MoverStats& stats_;
  SourceChooser chooser_;
  std::map<Serial, Summary> owners_from_index_;  // Of segments whose summary no node has.
  uint32_t consecutive_refusals_ = 0;
  Scope scope_;
};

}  // namespace tierswap
