// Linux's calls for NUMA memory. Any thread may make them.
#pragma once

#include <linux/mempolicy.h>

#include <bitset>
#include <cstdint>
#include <span>

namespace tierswap {

using NodeSet = std::bitset<1024>;  // As many as Linux can have.

// Empty for a node that is not known.
inline NodeSet only(int node) { return node < 0 ? NodeSet() : NodeSet().set(node); }

NodeSet nodes_allowed_here();           // By this thread's cpuset. Empty if the kernel has no NUMA.
int node_at(void* address);             // Negative if no page is mapped there.
NodeSet nodes_bound_at(void* address);  // Empty unless the policy there is MPOL_BIND.

bool can_drain_every_core();
// Has each core let go of the pages that it has lately added or used, and waits for all of them.
void drain_every_core();

// Moves each page of a mapping that has no policy to a new frame, unless that page is pinned. The
// policy of the mapping's file stays. It drains every core first, unless there are no bytes.
bool move_to_new_frames(std::span<char> bytes);

// For as long as it lives, this thread's new pages come from those nodes, unless their file has a
// policy of its own. With no nodes it does nothing.
class ThreadPolicy {
 public:
  enum class Kind : uint8_t {
    bind = MPOL_BIND,
    prefer = MPOL_PREFERRED,
    prefer_any = MPOL_PREFERRED_MANY
  };

  ThreadPolicy(Kind kind, const NodeSet& nodes);
  ThreadPolicy(const ThreadPolicy&) = delete;
  ~ThreadPolicy();

 private:
  bool is_set_ = false;
  int former_mode_ = 0;
  NodeSet former_nodes_;
};

}  // namespace tierswap
