#include "host/pager/node_room.h"

#include <mutex>

#include "base/limits.h"
#include "base/units.h"

namespace tierswap {
namespace {

// A reading takes some tens of microseconds for each node. It serves for this long, which other
// programs may use, or for so many pages, a quarter of the smallest reserve.
constexpr Duration kNodeReadingTime = 50ms;
constexpr int64_t kPagesPerNodeReading = 8 * kMiB / kPageSize;

bool is_within(const NodeSet& some, const NodeSet& all) { return (some & ~all).none(); }

enum class Awaited : uint8_t { ignored, counts };

// A fixed reserve alone would void every binding of a host that is fully sold. So it is also enough
// to have half of the machine's average, as the best node must.
NodeSet roomy_among(const NodeMemories& nodes, Awaited awaited) {
  const auto unclaimed = [&](const MachineMemory& node) {
    return std::max<int64_t>(node.available - (awaited == Awaited::counts ? node.awaited : 0), 0);
  };
  double machine_unclaimed = 0;
  double machine_total = 0;
  for (const auto& [node, memory] : nodes) {
    machine_unclaimed += static_cast<double>(unclaimed(memory));
    machine_total += static_cast<double>(memory.total);
  }
  NodeSet roomy;
  for (const auto& [node, memory] : nodes) {
    const MachineMemory left{.total = memory.total, .available = unclaimed(memory)};
    const double share = machine_unclaimed * static_cast<double>(memory.total) / machine_total;
    roomy[node] = left.room_for_loans() > 0 || static_cast<double>(left.available) >= share / 2;
  }
  return roomy;
}

// Nothing is known to be short, and nothing to be safe.
NodeRoom unknown_room() { return {nodes_allowed_here(), nodes_allowed_here(), {}}; }

struct Shared {
  std::mutex mutex;
  NodeRoom room = unknown_room();
  bool has_been_read = false;
  Time expiry;
  int64_t pages_left = 0;
  NodeMemories set_aside;
};

Shared& shared() {
  static Shared state;
  return state;
}

}  // namespace

Result<NodeMemories> read_allowed_nodes() {
  return read_node_memory(nodes_in(nodes_allowed_here()));
}

// What is awaited may never be touched, so it pushes no page onto a node that is really short.
NodeRoom NodeRoom::of(const NodeMemories& nodes) {
  NodeRoom room;
  for (const auto& [node, memory] : nodes) {
    room.all[node] = true;
    room.safe[node] = memory.room() > 0;
    room.overbooked[node] = memory.awaited > std::max<int64_t>(memory.room(), 0);
  }
  const NodeSet today = roomy_among(nodes, Awaited::ignored);
  const NodeSet lastingly = today & roomy_among(nodes, Awaited::counts);
  room.roomy = lastingly.any() ? lastingly : today;
  return room;
}

// One thread reads, and the others do not wait for it.
NodeRoom NodeRoom::for_next(uint32_t pages) {
  Shared& state = shared();
  const Time now = std::chrono::steady_clock::now();
  std::unique_lock lock(state.mutex);
  state.pages_left -= pages;
  if (state.has_been_read && state.pages_left >= 0 && now < state.expiry) return state.room;
  state.pages_left = kPagesPerNodeReading;
  state.expiry = now + kNodeReadingTime;
  lock.unlock();
  Result<NodeMemories> nodes = read_allowed_nodes();
  lock.lock();
  state.has_been_read = true;
  // Otherwise each fault would read again, on a machine so busy that a reading takes that long.
  state.expiry = std::chrono::steady_clock::now() + kNodeReadingTime;
  if (!nodes) {
    state.room.safe.reset();
    return state.room;
  }
  for (auto& [node, memory] : *nodes) {
    if (const auto aside = state.set_aside.find(node); aside != state.set_aside.end())
      memory.awaited = aside->second.awaited;
  }
  return state.room = of(*nodes);
}

void NodeRoom::set_aside(NodeMemories nodes) {
  const std::scoped_lock lock(shared().mutex);
  shared().set_aside.swap(nodes);
}

// A mere preference passes over a node whose room is cached files, and may then take the reserve of
// a short one. So it is only for a machine that is nearly full.
NodeRoom::Placement NodeRoom::place(const NodePolicy& wish) const {
  using enum NodePolicy::Kind;
  const NodeSet wanted = (wish.nodes & all).any() ? wish.nodes & all : all;
  const bool spills = (wanted & roomy).none();
  const NodeSet nodes = spills ? roomy : wanted & roomy;
  if (wish.kind == interleave && nodes.count() > 1) return {{interleave, nodes}, spills};
  if (nodes == all) return {};
  return {{is_within(nodes, safe) ? bind : prefer_any, nodes}, spills};
}

bool NodeRoom::allows(const NodePolicy& policy) const {
  return is_ample() ||
         (policy.kind == NodePolicy::Kind::bind && is_within(policy.nodes, roomy & safe));
}

}  // namespace tierswap
