#include "host/pager/node_clearer.h"

#include "base/deferred.h"
#include "io/on_worker.h"

namespace tierswap {
namespace {

// A worker moves so many pages in some milliseconds, and then waits for every core.
constexpr uint32_t kClearedPagesAtOnce = 2048;
constexpr Duration kOverbookingPollInterval = 250ms;
// Between laps over a guest that has nothing there to move. One over 16 GiB takes half a second.
constexpr Duration kFruitlessLapInterval = 60s;

// All guests together take one worker at most.
std::atomic<bool> is_any_clearing;

// Returns how many have moved.
Task<size_t> clear_slice(Loop& loop, LinuxGuestMemory& memory, PageRange slice, NodeRoom room) {
  const pid_t process = memory.process();
  std::vector<uint64_t> addresses(slice.count);
  for (uint32_t i = 0; i < slice.count; ++i)
    addresses[i] = memory.address() + (uint64_t{slice.first} + i) * kPageSize;
  addresses = co_await on_worker(
      loop, std::bind_front(pages_on_nodes, process, std::move(addresses), room.overbooked));
  if (addresses.empty()) co_return 0;
  const auto first = static_cast<PageNo>((addresses.front() - memory.address()) / kPageSize);
  const Result<NodeRoom::Placement> place = memory.placer()->choose({first, 1}, room);
  if (!place) co_return 0;
  const NodeSet wanted = place->policy.nodes.any() ? place->policy.nodes : room.all;
  const std::vector<int> targets = nodes_in(wanted & ~room.overbooked);
  if (targets.empty()) co_return 0;
  const int target = targets[slice.first / kClearedPagesAtOnce % targets.size()];
  const size_t moved = co_await on_worker(
      loop, std::bind_front(move_to_node, process, std::move(addresses), target));
  if (place->spills) memory.placer()->note_spill(moved);
  co_return moved;
}

// Returns whether it has moved any page.
Task<bool> make_lap(Loop& loop, LinuxGuestMemory& memory) {
  size_t moved = 0;
  for (PageRange slice; slice.end() < memory.pages();) {
    slice = {slice.end(), std::min(kClearedPagesAtOnce, memory.pages() - slice.end())};
    const NodeRoom room = NodeRoom::for_next(slice.count);
    if (room.overbooked.none()) break;
    moved += co_await clear_slice(loop, memory, slice, room);
  }
  co_return moved > 0;
}

}  // namespace

Task<> clear_overbooked_nodes(Loop& loop, LinuxGuestMemory& memory) {
  NodeSet cleared;
  Time next_lap;
  while (memory.placer() != nullptr) {
    co_await loop.sleep(kOverbookingPollInterval);
    const NodeSet overbooked = NodeRoom::for_next(0).overbooked;
    cleared &= overbooked;
    const bool is_due = overbooked != cleared || (overbooked.any() && loop.now() >= next_lap);
    if (!is_due || is_any_clearing.exchange(true)) continue;
    const Deferred end_turn([] { is_any_clearing = false; });
    cleared = co_await make_lap(loop, memory) ? NodeSet() : overbooked;
    next_lap = loop.now() + kFruitlessLapInterval;
  }
}

}  // namespace tierswap
