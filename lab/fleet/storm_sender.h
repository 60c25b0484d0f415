// A storming host as the pool sees it, for a fraction of a shard's work. It has no pages and no
// ledger: the shipped pool client uploads full segments of ready-made records, with credit and
// permits. It belongs to its loop, and lives until its process ends.
//
// It keeps only its last few segments, since no test machine's disk would hold a storm.
#pragma once

#include <deque>

#include "fleet/emulated_machine.h"
#include "fleet/options.h"
#include "host/pool_client/pool_client.h"
#include "host/shard/stored_index.h"

namespace tierswap {

class StormSender {
 public:
  StormSender(LinuxLoop& loop, HostConfig config, const FleetOptions& options,
              GeneratorFigures& figures);

  // Returns once it reaches the pool.
  Task<Result<>> start(const RunClock& clock);
  // Stores `sender_bytes`, at the storm's rate or as fast as the pool takes them.
  Task<> send(const RunClock& clock);
  // Reads some records of the segments that it has kept.
  Task<> check();

  uint32_t id() const { return config_.id; }
  CountingNetwork& network() { return machine_.network(); }

 private:
  struct Kept {
    SegmentHandle handle;
    Serial name;
    uint64_t number;
  };

  Task<Done> send_in_turn(const RunClock& clock);
  void keep(Segment segment, uint64_t number);

  LinuxLoop& loop_;
  const HostConfig config_;
  const FleetOptions& options_;
  GeneratorFigures& figures_;
  EmulatedMachine machine_;
  std::optional<StoredIndex> stored_;
  std::optional<IndexWriter> index_writer_;
  std::optional<PoolLinks> links_;
  Histogram grant_latency_;
  uint64_t corrupt_reads_ = 0;
  std::optional<PoolClient> pool_;
  uint64_t segments_begun_ = 0;
  std::deque<Kept> kept_;
};

}  // namespace tierswap
