// Asks pool nodes for permits to send segments and refills (pool/owners/upload_permits.h). The
// uploader owns it, on the shard's loop.
//
// While the pool is busy it has one request open at a time, however much it has to send.
#pragma once

#include "base/fading_sum.h"
#include "base/limits.h"
#include "host/pool_client/pool_links.h"
#include "host/pool_client/tuning.h"
#include "io/adaptive_timeout.h"

namespace tierswap {

class PermitRequester {
 public:
  PermitRequester(Loop& loop, PoolLinks& links) : loop_(loop), links_(links), changed_(loop) {}

  // The caller may then choose its nodes, and call request() without waiting for anything else.
  Task<> await_turn();
  // Returns the partner that `primary` has chosen, or null if it has no time now or does not
  // answer.
  Task<Link> request(Link primary, std::vector<Link> partners, uint64_t bytes);

  // Whether an upload has lately had to wait for its turn.
  bool is_pool_busy() const { return held_up_at_ > loop_.now() - tuning::kBusyPoolMemory; }
  // When a request that depended on this node last failed, if none has succeeded since. Time::min()
  // if that is long ago.
  Time last_failure_on(PoolNodeId node) const;

 private:
  Loop& loop_;
  PoolLinks& links_;
  std::list<Done> queue_;
  uint32_t open_requests_ = 0;
  FadingSum permitted_{kUploadFairnessTime};
  Time held_up_at_ = Time::min();
  std::map<PoolNodeId, Time> failed_at_;
  AdaptiveTimeout timeout_{tuning::kMinPermitTimeout, tuning::kPoolWriteTimeout};
  Signal changed_;
};

}  // namespace tierswap
