// Which NUMA nodes have room for guests' next pages. Any thread may call it.
//
// Invariant: no page goes to a node that is short while another is not. So nothing is promised of a
// node, and each keeps a reserve for what must lie on it, such as a confined QEMU's own memory. A
// guest's binding is a wish, which holds while its nodes have room. See journal/3550.
#pragma once

#include <map>

#include "host/pager/numa.h"
#include "host/swap/machine_memory.h"

namespace tierswap {

using NodeMemories = std::map<int, MachineMemory>;

// Of the nodes that this process may use.
Result<NodeMemories> read_allowed_nodes();

struct NodeRoom {
  struct Placement {
    NodePolicy policy;  // For the thread that makes the pages. It has no nodes if any will do.
    bool spills = false;
  };

  static NodeRoom of(const NodeMemories& nodes);
  // The machine's, for so many new pages. It is read again before a reserve could be used up.
  static NodeRoom for_next(uint32_t pages);
  // From now on that leaves each node's `awaited` alone.
  static void set_aside(NodeMemories nodes);

  Placement place(const NodePolicy& wish) const;
  // Whether Linux may be left to follow this policy of a guest's file.
  bool allows(const NodePolicy& policy) const;
  bool is_ample() const { return (roomy & safe) == all; }

  NodeSet all;
  NodeSet roomy;       // There always is one.
  NodeSet safe;        // So far from full that to insist on them gets nothing killed.
  NodeSet overbooked;  // What is awaited there does not fit.
};

}  // namespace tierswap
