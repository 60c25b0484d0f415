// Puts new segments on two pool nodes, refills them there, and has the nodes drop those that are no
// longer wanted.
//
// Nothing is sent before its first node has given a permit, for which an upload waits however long
// the pool is busy. Otherwise uploads are hedged, within a budget: when an attempt is late, a
// second one starts on other nodes, and the first to succeed counts. The uploader belongs to the
// shard's loop.
#pragma once

#include "host/index/segment_table.h"
#include "host/pool_client/credit_manager.h"
#include "host/pool_client/permit_requester.h"
#include "host/pool_client/pool_room.h"
#include "host/pool_client/tuning.h"
#include "host/pool_client/upload_window.h"
#include "io/adaptive_timeout.h"

namespace tierswap {

class Uploader {
 public:
  Uploader(Loop& loop, PoolLinks& links, CreditManager& credit, PoolRoom& room,
           const SegmentTable& segments)
      : loop_(loop), links_(links), credit_(credit), room_(room), segments_(segments) {}

  // No catalog declares the segment dead until settle() is called with its name. A worker reads the
  // records in place, so the caller must not be destroyed while its loop runs.
  Task<Result<Segment>> upload(const std::vector<ByteView>& records, bool frees_space);
  // The segment is in the index now, or never will be.
  void settle(Serial name) { unsettled_.erase(name); }
  bool is_settled(Serial name) const { return !unsettled_.contains(name); }
  // Every name below this one is settled.
  Serial horizon() const;
  // Every earlier refill has a lower generation, and no later one has.
  Serial next_generation() const { return {links_.epoch(), next_count_}; }
  bool is_pool_busy() const { return permits_.is_pool_busy(); }

  // Sends a refill to two nodes that hold the segment, and returns its new generation. After a
  // failure either node may have either generation. `refill` needs its base, ranges and data.
  Task<Result<Serial>> refill(const Segment& segment, pb::RefillSegment refill,
                              SummaryDigests summaries);

  // With a generation, copies of a later one stay.
  void drop(const std::vector<Serial>& names, std::optional<Serial> up_to_generation = {});

 private:
  struct Upload;
  enum class Claim : uint8_t { own_room, compaction, last_resort };
  struct Route {
    Permit permit;
    Claim claim{};
  };

  Task<Result<Segment>> store(const std::vector<ByteView>& records, bool frees_space);
  bool may_hedge() const;
  Task<std::optional<Route>> await_permit(const Upload& upload, uint64_t bytes);
  std::vector<Link> choose_nodes(const Upload& upload, uint64_t bytes, Claim claim);
  Duration lateness_of(const PoolLink& link) const;
  Task<> attempt(std::shared_ptr<Upload> upload, Segment segment, pb::PutSegment contents,
                 Route route);
  bool needs_last_resort(uint64_t bytes) const;
  std::vector<Link> best_first(uint64_t bytes, Claim claim, bool was_refused);
  Task<Result<>> put(Route route, Segment& segment, pb::PutSegment contents);
  Task<> drop_on(Link link, pb::Request request);

  Loop& loop_;
  PoolLinks& links_;
  CreditManager& credit_;
  PoolRoom& room_;
  const SegmentTable& segments_;
  PermitRequester permits_{loop_, links_};
  UploadWindow window_{loop_};
  uint32_t hedge_debt_ = 0;  // The uploads that have yet to pay for recent hedges.
  uint64_t next_count_ = 0;
  std::set<Serial> unsettled_;
  AdaptiveTimeout hedge_delay_{tuning::kMinPoolWriteHedgeDelay, tuning::kPoolWriteTimeout};
  AdaptiveTimeout refill_timeout_{tuning::kMinRefillTimeout, tuning::kPoolWriteTimeout};
  Scope scope_;
};

}  // namespace tierswap
