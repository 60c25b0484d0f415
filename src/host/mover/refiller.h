// Demotes pages into the gaps of segments that are in the pool already: the slots and the bytes of
// records that have died. The live records stay where they are, so this reclaims pool space without
// the writes of a compaction. The shard owns one, and only the shard's loop may use it.
//
// A gap is filled only when nobody can ever look for its former record again. That takes all that
// the dropping of an empty segment does: a later commit, a later catalog on two nodes, and the
// disk's commit counter on record. lab/spec/README.md says what each of these prevents.
#pragma once

#include "host/mover/move_batch.h"
#include "host/pool_client/pool_client.h"
#include "host/pool_client/summary.h"
#include "host/store/page_writer.h"

namespace tierswap {

class Refiller {
 public:
  Refiller(Loop& loop, Index& index, IndexWriter& index_writer, PageWriter& writer,
           PoolClient& pool, Ledger& ledger, Departures& departures)
      : loop_(loop),
        index_(index),
        index_writer_(index_writer),
        writer_(writer),
        pool_(pool),
        ledger_(ledger),
        departures_(departures) {}

  // Whether there may be gaps that are worth filling.
  bool has_gaps() const;
  // Whether it has filled some lately.
  bool is_active() const;

  // Moves as many of the records as the gaps that are worth filling take, and returns the others.
  // The bytes of one copy are added to `written`.
  Task<std::vector<MovedRecord>> refill(std::vector<MovedRecord> records, uint64_t& written);

  // Has the nodes drop their copies of the summary's generation or an earlier one, unless a record
  // that it lists is still needed.
  Task<> drop_outdated_copies(Serial name, const Summary& summary);

 private:
  struct Target;

  double min_gap_share() const;
  bool is_worth_filling(const Segment& segment) const;
  std::vector<Target> choose(uint64_t bytes);
  Task<Done> read_owners(Target& target);
  Task<> drop_copies(const std::vector<Target>& targets);
  void find_gaps(Target& target);
  Task<bool> make_gaps_final();
  Task<bool> fill(Target& target);
  void release(const Target& target, bool was_filled);

  Loop& loop_;
  Index& index_;
  IndexWriter& index_writer_;
  PageWriter& writer_;
  PoolClient& pool_;
  Ledger& ledger_;
  Departures& departures_;
  Serial last_considered_;
  Time last_filled_ = Time::min();
};

}  // namespace tierswap
