// The work for each byte of a put, and its signatures. None of it depends on the node's state, so
// the connection's thread does it before the loop sees the request. The loop then checks the fence
// and the grant, and appends, with no wait in between.
#pragma once

#include <atomic>
#include <deque>

#include "io/worker_scope.h"
#include "pool/store/segment_store.h"
#include "registry/signatures.h"

namespace tierswap {

struct Precheck {
  // Of a put that a peer relays. The receipt may be sent only once the put is durable.
  bool is_signed = false;
  Bytes receipt;

  // Of a segment, a refill or releases: whether they are what they claim to be.
  Result<> contents = fail(Code::invalid, "not checked");
  uint64_t bytes = 0;            // Of the data of a segment or a refill.
  std::vector<NewBlock> blocks;  // Of a segment.
  Digest summary{};              // That a refill must give.
};

// Of a peer's request: whether it is an owner's, which that peer passes on.
bool is_relayed(const pb::Request& request);

// Each connection's thread has one.
class Prechecker {
 public:
  // A disk that has grown keeps its block size, so `block_bytes` is zero until the disk is read.
  Prechecker(Loop& loop, Signer& signer, const std::atomic<uint64_t>& block_bytes)
      : loop_(loop), signer_(signer), block_bytes_(block_bytes), workers_(loop) {}
  ~Prechecker() { workers_.close(); }

  // Half of a node's intake comes over the few connections of its peers, and has to be hashed. So
  // workers check those puts, several at a time. A caller's checks still end in the order in which
  // they began. The request must be left alone until then.
  //
  // For `segment`, see Server::ThreadHandler. A put that a host carries goes no further, so after
  // this only its blocks have its data.
  Task<Precheck> check(const std::string& caller, pb::Request& request, SharedBytes segment = {});

 private:
  Loop& loop_;
  Signer& signer_;
  const std::atomic<uint64_t>& block_bytes_;
  std::map<std::string, std::deque<Promise<>>> turns_;  // By peer. Only the first may end.
  WorkerScope workers_;
};

}  // namespace tierswap
