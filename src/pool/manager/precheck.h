// The work for each byte of a put, and its signatures. None of it depends on the node's state, so
// the connection's thread does it before the loop sees the request. The loop then checks the fence
// and the grant, and appends, with no wait in between.
#pragma once

#include "pool/store/segment_store.h"
#include "registry/signatures.h"

namespace tierswap {

struct Precheck {
  // Of a put that a peer relays. The receipt may be sent only once the put is durable.
  bool is_signed = false;
  Bytes receipt;

  // Of a segment or a refill: whether its bytes and its generation are what they claim to be.
  Result<> contents = fail(Code::invalid, "not checked");
  std::vector<NewBlock> blocks;  // Of a segment.
  Digest summary{};              // That a refill must give.
};

// Of a peer's request: whether it is an owner's, which that peer passes on.
bool is_relayed(const pb::Request& request);

// Any thread may call this.
Precheck precheck(Signer& signer, uint64_t block_bytes, const pb::Request& request,
                  bool is_from_peer);

}  // namespace tierswap
