// Puts new segments on two pool nodes, and has the nodes drop those that are no longer wanted.
//
// An attempt that is late gets a rival on other nodes, but is not given up, and the first to end
// well wins. So a dead node costs a moment, and the work of a slow one is not wasted.
#pragma once

#include "host/pool/credit_keeper.h"
#include "host/pool/patience.h"

namespace tierswap {

class Uploader {
 public:
  Uploader(Loop& loop, PoolLinks& links, CreditKeeper& credit)
      : loop_(loop), links_(links), credit_(credit) {}

  // The segment is safe from collection until settle() is called with its name.
  Task<Result<Segment>> upload(const std::vector<ByteView>& records, bool frees_space);
  // The segment is in the index now, or never will be.
  void settle(Serial name) { unsettled_.erase(name); }
  // Every name below this one is settled.
  Serial horizon() const;

  void drop(const std::vector<Serial>& names);

  size_t writable_among(const std::vector<PoolNodeId>& nodes) const;
  // The nodes round a segment up to a multiple of this, or of less.
  uint64_t block_bytes() const;

  // Whether an upload is worth trying.
  bool is_available() const { return !pool_is_full() && links_.writable().size() >= 2; }
  bool pool_is_full() const { return loop_.now() < full_until_; }
  // Whether it was in the last few seconds, or soon will be.
  bool pool_is_tight() const;
  // The share of the pool that is free; none if it has lately refused an upload.
  double pool_slack() const;
  // A node with more room than the others could ever match with second copies, if there is one.
  std::optional<PoolNodeId> underused_node() const;
  // A crowded node on which this shard is above its floor, while its floors on two others lie
  // unused. It then holds more than its due, and that is missing from someone else's floor.
  std::optional<PoolNodeId> overused_node() const;
  // The most that two nodes would take from a compaction.
  uint64_t compaction_room() const;

 private:
  struct Race;

  bool reserves_are_owed() const;
  Task<> attempt(std::shared_ptr<Race> race, Segment segment, Bytes data, bool frees_space);
  std::vector<Link> best_first(uint64_t bytes);
  Task<Result<>> put(Link primary, Link partner, Segment& segment, Bytes data, bool frees_space);
  Task<> drop_on(Link link, pb::Request request);

  Loop& loop_;
  PoolLinks& links_;
  CreditKeeper& credit_;
  uint64_t next_count_ = 0;
  std::set<Serial> unsettled_;
  Time full_until_ = Time::min();
  Patience patience_{kLeastWritePatience, kWriteTimeout};
  Scope scope_;
};

}  // namespace tierswap
