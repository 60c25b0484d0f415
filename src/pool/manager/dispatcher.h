// Decides who may ask what of a manager, and passes each request to the part that answers it.
//
// A request is checked against the owner's fence and takes effect with no wait in between, so
// nothing from a fenced epoch is staged after the fence.
#pragma once

#include "pool/manager/catch_up.h"
#include "pool/manager/forwarder.h"
#include "pool/manager/scrub.h"

namespace tierswap {

class Dispatcher {
 public:
  Dispatcher(Holdings& node, Scrub& scrub, CatchUp& catch_up)
      : node_(node), scrub_(scrub), catch_up_(catch_up), forwarder_(node, scrub) {}

  // `caller` is the name in the caller's certificate.
  Task<pb::Reply> answer(std::string caller, pb::Request request);

 private:
  Task<pb::Reply> answer_owner(pb::Request request);
  Task<pb::Reply> answer_manager(PoolNodeId caller, pb::Request request);
  std::optional<pb::Reply> check_fence(const pb::Request& request);

  Task<pb::Reply> read_segment(OwnerId owner, pb::ReadSegment read);
  Task<pb::Reply> commit_with_credit(OwnerId owner);
  Task<pb::Reply> fence(OwnerId owner);

  pb::Reply list_segments(OwnerId owner) const;
  pb::Reply with_credit(OwnerId owner, pb::Reply reply) const;

  Holdings& node_;
  Scrub& scrub_;
  CatchUp& catch_up_;
  Forwarder forwarder_;
};

}  // namespace tierswap
