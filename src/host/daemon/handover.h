// Lets the host that a guest moves to ask the host that it leaves for what QEMU's stream lacks: the
// guest's limits, and which of its pages are hot. It has both ends of that call, and belongs to the
// control loop. A migration goes on without an answer.
//
// Two tenants' domains may have one name, and any host may add a VM of any name. So each end proves
// that it knows the guest's UUID, in a way that is of no use to a third host. Without a UUID, only
// a VM that the user has named is asked.
#pragma once

#include "host/daemon/guest_records.h"
#include "host/daemon/host_control.h"
#include "rpc/peer.h"

namespace tierswap {

Task<pb::Reply> hand_over(const HostConfig& config, HostControl& control, ShardThread& shard,
                          std::string caller, pb::HandoverRequest request);

// The search for one guest's source. All of its calls together take a few seconds at most.
class SourceSearch {
 public:
  SourceSearch(Loop& loop, Network& network, KeyValue& etcd, uint32_t host,
               const std::string& guest, pb::GuestStart start);

  // The guest's record on the other host that runs it, if there is one.
  Task<std::optional<pb::GuestRecord>> find_record();
  Task<Bytes> hot_pages(uint32_t count);  // For afterwards. Empty if no source says.

 private:
  struct Candidate {
    std::string vm;
    std::string host;
    std::unique_ptr<Peer> peer;
  };

  Task<> search();
  Task<> try_candidate(Candidate candidate);
  Task<Result<pb::Handover>> ask(const Candidate& candidate, uint32_t hot_pages);

  Loop& loop_;
  Network& network_;
  Registry registry_;
  const uint32_t host_;
  const std::string guest_;
  const pb::GuestStart start_;
  std::optional<Candidate> source_;
  std::optional<pb::GuestRecord> record_;
  Signal progress_;
  Scope tasks_;
};

}  // namespace tierswap
