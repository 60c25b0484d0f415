// Asks pool nodes for permits to send segments and refills (pool/owners/upload_permits.h). The
// uploader owns it, on the shard's loop.
//
// While the pool is busy it has one request open at a time, however much it has to send.
#pragma once

#include "base/fading_sum.h"
#include "base/limits.h"
#include "host/pool_client/pool_links.h"
#include "host/pool_client/tuning.h"
#include "host/pool_client/waiting_line.h"
#include "io/adaptive_timeout.h"

namespace tierswap {

struct Permit {
  std::array<Link, 2> nodes;  // The one that has given it, and the partner that it has chosen.
  std::optional<PairVersions> versions;
};

class PermitRequester {
 public:
  PermitRequester(Loop& loop, PoolLinks& links) : loop_(loop), links_(links), line_(loop) {}

  // The caller may then choose its nodes, and call request() without waiting for anything else.
  Task<> await_turn();
  // Returns nothing if `primary` has no time now or does not answer.
  Task<std::optional<Permit>> request(Link primary, std::vector<Link> partners, uint64_t bytes);
  // For a put that the first node does not relay, since it cannot see when that has ended.
  void give_back(const Permit& permit) { scope_.spawn(send_back(permit)); }

  // Whether an upload has lately had to wait for its turn.
  bool is_pool_busy() const { return held_up_at_ > loop_.now() - tuning::kBusyPoolMemory; }
  // When a request that depended on this node last failed, if none has succeeded since. Time::min()
  // if that is long ago.
  Time last_failure_on(PoolNodeId node) const;

 private:
  Task<> send_back(Permit permit);

  Loop& loop_;
  PoolLinks& links_;
  WaitingLine line_;
  uint32_t open_requests_ = 0;
  FadingSum permitted_{kUploadFairnessTime};
  Time held_up_at_ = Time::min();
  std::map<PoolNodeId, Time> failed_at_;
  AdaptiveTimeout timeout_{tuning::kMinPermitTimeout, tuning::kPoolWriteTimeout};
  Scope scope_;
};

}  // namespace tierswap
