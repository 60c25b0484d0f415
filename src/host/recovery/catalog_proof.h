// Decides whether the highest catalog that a recovery has found is the newest there was.
//
// Every acknowledged catalog was on two nodes. So a newer one can exist only if there are two nodes
// that might both have had it without showing it now. A node is in such doubt if it is silent, if
// it was retired, or if it has lost data for good since the catalog that was found.
// And no catalog is the newest if it is below the host's floor (host/pool_client/floor_recorder.h).
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "format/messages.pb.h"
#include "format/registry.pb.h"

namespace tierswap {

// What a recovery knows of one pool node that has not drained.
struct NodeEvidence {
  PoolNodeId id{};
  bool is_retired = false;
  std::optional<pb::FenceReply> reply;
  pb::DiskRecord record;  // Read before the node was asked.
};

struct CatalogProof {
  enum class Verdict : uint8_t {
    newest,
    needs_more_answers,
    unprovable,  // No answer that is still to come could change this.
  };

  Verdict verdict = Verdict::newest;
  pb::Catalog highest;
  std::vector<PoolNodeId>
      obstacles;  // The silent nodes; or else two that may have had a newer one, if known.
};

CatalogProof prove_catalog(const std::vector<NodeEvidence>& answers, Serial floor = {});

// The nodes that are not retired, and have not answered or are catching up.
std::vector<PoolNodeId> silent_nodes(const std::vector<NodeEvidence>& nodes);

}  // namespace tierswap
