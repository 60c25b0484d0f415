// Linux's calls for NUMA memory. Any thread may make them.
#pragma once

#include <linux/mempolicy.h>
#include <sys/types.h>

#include <bitset>
#include <cstdint>
#include <span>
#include <vector>

#include "base/result.h"

namespace tierswap {

using NodeSet = std::bitset<1024>;  // As many as Linux can have.

// Empty for a node that is not known.
inline NodeSet only(int node) { return node < 0 ? NodeSet() : NodeSet().set(node); }

std::vector<int> nodes_in(const NodeSet& set);

NodeSet nodes_allowed_here();  // By this thread's cpuset. Empty if the kernel has no NUMA.
int node_at(void* address);    // Negative if no page is mapped there.

struct NodePolicy {
  enum class Kind : uint8_t {
    none = MPOL_DEFAULT,
    prefer = MPOL_PREFERRED,
    bind = MPOL_BIND,
    interleave = MPOL_INTERLEAVE,
    local = MPOL_LOCAL,
    prefer_any = MPOL_PREFERRED_MANY
  };

  bool operator==(const NodePolicy&) const = default;

  Kind kind = Kind::none;
  NodeSet nodes;
};

// Both are for a shared mapping, and concern that part of its file. They move no page.
NodePolicy policy_at(void* address);
Result<> set_file_policy(std::span<char> bytes, const NodePolicy& policy);

// Both are for the addresses of another process's pages, and need the right to trace it. They pass
// over a page that it has not mapped.
std::vector<uint64_t> pages_on_nodes(pid_t process, const std::vector<uint64_t>& pages,
                                     const NodeSet& nodes);
size_t move_to_node(pid_t process, const std::vector<uint64_t>& pages, int node);  // How many.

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
  using Kind = NodePolicy::Kind;

  ThreadPolicy(Kind kind, const NodeSet& nodes);
  ThreadPolicy(const ThreadPolicy&) = delete;
  ~ThreadPolicy();

 private:
  bool is_set_ = false;
  int former_mode_ = 0;
  NodeSet former_nodes_;
};

}  // namespace tierswap
