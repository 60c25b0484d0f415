#include "host/pager/numa.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>

#include "base/deferred.h"
#include "io/linux/fd.h"

namespace tierswap {
namespace {

// A bitset is an array of longs, as Linux's masks are. These calls take one more than its length.
static_assert(sizeof(NodeSet) * 8 == NodeSet().size());
constexpr long kMaskLength = NodeSet().size() + 1;

bool set_policy(int mode, const NodeSet& nodes) {
  return ::syscall(SYS_set_mempolicy, long{mode}, &nodes, kMaskLength) == 0;
}

// A request to move no pages at all still drains every core's lists. Without nodes it does nothing.
bool move_no_pages(const int* nodes) {
  return ::syscall(SYS_move_pages, 0, 0L, nullptr, nodes, nullptr, 0) == 0;
}

// Returns each page's node afterwards, or a negative number. To Linux, process 0 is the caller.
std::vector<int> move_pages_of(pid_t process, const std::vector<uint64_t>& pages, const int* to) {
  std::vector<int> places(pages.size(), -1);
  if (process > 0)
    ::syscall(SYS_move_pages, process, pages.size(), pages.data(), to, places.data(), MPOL_MF_MOVE);
  return places;
}

}  // namespace

std::vector<int> nodes_in(const NodeSet& set) {
  std::vector<int> nodes;
  for (int node = 0; nodes.size() < set.count(); ++node) {
    if (set[node]) nodes.push_back(node);
  }
  return nodes;
}

NodeSet nodes_allowed_here() {
  NodeSet nodes;
  ::syscall(SYS_get_mempolicy, nullptr, &nodes, kMaskLength, nullptr, long{MPOL_F_MEMS_ALLOWED});
  return nodes;
}

int node_at(void* address) {
  int node = -1;
  ::syscall(SYS_move_pages, 0, 1L, &address, nullptr, &node, 0);
  return node;
}

NodePolicy policy_at(void* address) {
  int mode = MPOL_DEFAULT;
  NodeSet nodes;
  ::syscall(SYS_get_mempolicy, &mode, &nodes, kMaskLength, address, long{MPOL_F_ADDR});
  return {static_cast<NodePolicy::Kind>(mode & ~MPOL_MODE_FLAGS), nodes};
}

// A copy of the mapping is used, since each call would split the original for good. Linux tells the
// file only of a change to that copy's own policy, which is none at first.
Result<> set_file_policy(std::span<char> bytes, const NodePolicy& policy) {
  void* const copy = ::mremap(bytes.data(), 0, bytes.size(), MREMAP_MAYMOVE);
  if (copy == MAP_FAILED) return fail_errno("cannot map memory to change its NUMA policy");
  const Deferred unmap([&] { ::munmap(copy, bytes.size()); });
  const auto set = [&](const NodePolicy& to) {
    return ::syscall(SYS_mbind, copy, bytes.size(), static_cast<long>(to.kind), &to.nodes,
                     kMaskLength, 0L) == 0;
  };
  if ((policy.kind != NodePolicy::Kind::none || set({NodePolicy::Kind::local})) && set(policy))
    return {};
  return fail_errno("cannot change a NUMA policy");
}

std::vector<uint64_t> pages_on_nodes(pid_t process, const std::vector<uint64_t>& pages,
                                     const NodeSet& nodes) {
  const std::vector<int> places = move_pages_of(process, pages, nullptr);
  std::vector<uint64_t> found;
  for (size_t i = 0; i < pages.size(); ++i) {
    if (places[i] >= 0 && nodes[places[i]]) found.push_back(pages[i]);
  }
  return found;
}

size_t move_to_node(pid_t process, const std::vector<uint64_t>& pages, int node) {
  const std::vector<int> targets(pages.size(), node);
  return std::ranges::count(move_pages_of(process, pages, targets.data()), node);
}

bool can_drain_every_core() { return move_no_pages(nullptr); }

void drain_every_core() {
  const int node = 0;
  move_no_pages(&node);
}

// It moves each page that is on none of the given nodes, and none is given.
bool move_to_new_frames(std::span<char> bytes) {
  return ::syscall(SYS_mbind, bytes.data(), bytes.size(), long{MPOL_DEFAULT}, nullptr, 0L,
                   MPOL_MF_MOVE_ALL) == 0;
}

ThreadPolicy::ThreadPolicy(Kind kind, const NodeSet& nodes) {
  is_set_ =
      nodes.any() &&
      ::syscall(SYS_get_mempolicy, &former_mode_, &former_nodes_, kMaskLength, nullptr, 0L) == 0 &&
      set_policy(static_cast<int>(kind), nodes);
}

ThreadPolicy::~ThreadPolicy() {
  if (is_set_) set_policy(former_mode_, former_nodes_);
}

}  // namespace tierswap
