// Tells the holders of each segment which of its slots are dead for good, so that they can reclaim
// that room while this host is down (pool/repair/packer.h). The shard owns one, which works in
// the background on the shard's loop.
//
// No catalog proves that much: a recovery may go by an earlier one, a page in doubt may return to
// its former record, and another daemon may have taken over. So a slot is released only after all
// that the Reclaimer awaits before it drops a whole segment, which is rule 5 of lab/spec/ledger.md.
#pragma once

#include "host/ledger/reclaimer.h"

namespace tierswap {

class Releaser {
 public:
  Releaser(Loop& loop, Index& index, IndexWriter& index_writer, PoolLinks& links,
           const Uploader& uploader, Ledger& ledger, const Reclaimer& reclaimer);

  // For a free, before it is answered. If much has died since the last rounds, it waits briefly for
  // the next, so that the room does not stay taken if the host stops at once.
  Task<> catch_up();

 private:
  // What a holder has last been told of a segment.
  struct Told {
    Serial generation;
    uint32_t live_bytes = 0;
  };
  struct Holder {
    uint64_t connection = 0;  // On a later one, it may have an older disk.
    std::map<Serial, Told> told;
    Time next_round = Time::min();
    uint64_t served_demands = 0;
  };
  struct Due {
    pb::Release release;
    Told told;
  };

  Task<> release_loop();
  bool is_far_behind();
  bool may_release() const;
  Task<> run_round(Link link);
  Task<std::vector<Due>> find_due(Link link);
  bool is_due(const Segment& segment, const PoolLink& link) const;
  Task<bool> make_final();
  Task<bool> send(Link link, std::span<const Due> batch);

  Loop& loop_;
  Index& index_;
  IndexWriter& index_writer_;
  PoolLinks& links_;
  const Uploader& uploader_;
  Ledger& ledger_;
  const Reclaimer& reclaimer_;
  std::map<PoolNodeId, Holder> holders_;
  uint64_t known_dead_bytes_ = 0;  // The least that were dead since the last rounds began.
  uint64_t demands_ = 0;           // Counts the calls of catch_up() that have waited.
  Signal round_ended_{loop_};
  Scope scope_;
};

}  // namespace tierswap
