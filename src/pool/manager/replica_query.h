// Asks the other nodes who holds some segments, and answers when they ask.
#pragma once

#include "pool/manager/scrub.h"

namespace tierswap {

struct Holder {
  InventoryVersion stamp;
  bool original = false;
  bool outgoing = false;
  bool whole = false;  // It knows of no bad block in its copy.
};

struct Finding {
  SegmentKey key;
  bool dead = false;            // Some catalog, here or elsewhere, proves it.
  std::vector<Holder> holders;  // Of a copy that is whole, or has just the same bad blocks as ours.
};

struct ReplicaQuery {
  Time asked_at;
  std::vector<Finding> findings;
  std::vector<PoolNodeId> staying;  // Answered, and may take copies.
  std::set<PoolNodeId> in_doubt;    // Did not answer, but are not yet absent.
};

Task<ReplicaQuery> survey(Holdings& node, const Scrub& scrub, std::vector<SegmentKey> keys);

Task<pb::Reply> answer_inquiry(Holdings& node, const Scrub& scrub, pb::Inquiry inquiry);

}  // namespace tierswap
