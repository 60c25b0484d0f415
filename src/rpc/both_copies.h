// For a sender that writes both copies itself.
#pragma once

#include "format/messages.pb.h"

namespace tierswap {

inline uint32_t partner_of(const pb::Request& put) {
  return put.has_put_segment() ? put.put_segment().partner() : put.put_catalog().partner();
}

inline pb::Request direct_copy(pb::Request put, uint32_t other_holder) {
  put.set_direct(true);
  put.has_put_segment() ? put.mutable_put_segment()->set_partner(other_holder)
                        : put.mutable_put_catalog()->set_partner(other_holder);
  return put;
}

}  // namespace tierswap
