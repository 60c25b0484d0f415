// Asks the other nodes who holds some segments, and answers when they ask.
#pragma once

#include "manager/scrub.h"

namespace tierswap {

struct Holder {
  Stamp stamp;
  bool original = false;
  bool leaving = false;
};

struct Finding {
  SegmentKey key;
  bool dead = false;  // Some catalog, here or elsewhere, proves it.
  std::vector<Holder> holders;
};

struct Survey {
  Time asked_at;
  std::vector<Finding> findings;
  std::vector<PoolNodeId> staying;  // Answered, and may take copies.
  std::set<PoolNodeId> in_doubt;    // Did not answer, but are not yet absent.
};

Task<Survey> survey(Holdings& node, std::vector<SegmentKey> keys);

Task<pb::Reply> answer_inquiry(Holdings& node, const Scrub& scrub, pb::Inquiry inquiry);

}  // namespace tierswap
