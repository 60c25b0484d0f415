// Speaks to the pool in the place of a host that has been stopped, through that host's own links
// and permits. It has no guests and no local tier. One thread uses it at a time.
#pragma once

#include <deque>

#include "base/histogram.h"
#include "bench/local/pool_intake.h"
#include "daemon/real_machine.h"
#include "host/config/host_config.h"
#include "host/pool_client/permit_requester.h"
#include "host/shard/stored_index.h"

namespace tierswap {

class IntakeClient {
 public:
  static Result<std::unique_ptr<IntakeClient>> open(const HostConfig& host,
                                                    const IntakeOptions& options);

  // Returns the bytes that were stored, counting both copies. It drops its oldest segments once it
  // has more than `live_bytes`.
  Result<uint64_t> send_until(Time end, uint64_t live_bytes);

  const Histogram& uploads() const { return uploads_; }  // From their permits on.

  struct Probes {
    Histogram reads;
    Histogram grants;
    uint64_t extent_bytes = 0;  // Of the nodes that it has read.
  };
  // Reads one record after another, and checks each. It asks for grants beside that.
  Result<Probes> probe_until(Time end) { return loop_.run(probe_loop(end)); }

 private:
  struct Stored {
    Serial name;
    std::array<Link, 2> holders;
  };

  explicit IntakeClient(const IntakeOptions& options);

  Task<Result<>> connect(const HostConfig& host);
  Task<Result<Stored>> put();
  Task<Result<>> send_loop(Time end, uint64_t live_bytes);
  Task<> drop(Link holder, Serial name);
  Task<Result<Probes>> probe_loop(Time end);
  Task<> grant_loop(Link link, Histogram& waits);

  const IntakeOptions options_;
  const Bytes data_;
  const uint64_t checksum_;
  LinuxLoop loop_;
  RealMachine real_;
  std::unique_ptr<StoredIndex> stored_;
  std::unique_ptr<IndexWriter> index_writer_;
  std::unique_ptr<PoolLinks> links_;
  std::unique_ptr<PermitRequester> permits_;
  uint64_t segments_ = 0;
  uint64_t grants_ = 0;
  std::deque<Stored> live_;
  std::optional<Stored> probed_;
  Histogram uploads_;
  Scope drops_;
};

}  // namespace tierswap
