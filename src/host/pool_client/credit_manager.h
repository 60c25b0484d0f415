// Holds pool space for this shard on every node: a floor that backs its VMs' quotas, and spare
// credit that is asked for ahead of need, follows the rate of uploads, and goes back when they
// stop.
#pragma once

#include "host/index/stats.h"
#include "host/pool_client/pool_links.h"

namespace tierswap {

class CreditManager {
 public:
  // `floor_bytes` counts one copy, as in raise_floor().
  CreditManager(Loop& loop, PoolLinks& links, ShardStats& stats, uint64_t segment_bytes,
                uint64_t reservation_bytes, bool overbooks);

  // Reserves room for two copies of this much. If the pool cannot, the floor stays as it was.
  Task<Result<>> raise_reservation(uint64_t bytes);
  void lower_reservation(uint64_t bytes);
  // The floor, counting one copy, or zero if the quotas are overbooked.
  uint64_t guaranteed_bytes() const { return overbooks_ ? 0 : reservation_bytes_; }

  void note_upload(uint64_t bytes);
  // A put of `bytes` to this node and another was refused. If this one seemed to have room, that
  // may be out of date.
  void note_refusal(const PoolLink& link, uint64_t bytes);

 private:
  struct Asked {
    uint64_t connection = 0;
    uint64_t reservation_bytes = 0;
    uint64_t spare_bytes = 0;
    bool in_flight = false;
  };

  Task<> keep_asking();
  Task<> review_rate();
  uint64_t reservation_share() const;
  uint64_t spare_share() const;
  uint64_t reservation_held() const;
  bool leaves_room_for_drains() const;
  bool falls_short(const PoolLink& link) const;
  bool should_ask(const PoolLink& link) const;
  Task<Done> ask(Link link, uint64_t reservation_bytes);

  Loop& loop_;
  PoolLinks& links_;
  ShardStats& stats_;
  uint64_t segment_bytes_;
  uint64_t reservation_bytes_;
  bool overbooks_;
  uint64_t recent_upload_bytes_ = 0;  // Halves every second.
  std::map<PoolNodeId, Asked> asked_;
  Scope scope_;
};

}  // namespace tierswap
