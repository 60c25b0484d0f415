#include "host/pool_client/pool_room.h"

#include "format/serial.h"
#include "host/pool_client/tuning.h"

#include <algorithm>

namespace tierswap {
namespace {

double share_of_free(uint64_t free, uint64_t used) {
  return static_cast<double>(free) / static_cast<double>(free + used + 1);
}

}  // namespace

void PoolRoom::note_refusal() {
  full_until_ = loop_.now() + loop_.jitter(tuning::kPoolFullAfterRefusal);
}

// A compaction may use one node's reserve and free space on another. If new data then took that
// space, the reserves would shrink until no compaction fitted, however much garbage there was.
bool PoolRoom::reserves_are_owed() const {
  uint64_t room = 0;
  uint64_t reserves = 0;
  uint64_t in_flight = 0;
  uint64_t unused = 0;
  for (const Link& link : links_.writable()) {
    room += link->credit.compaction_room_bytes();
    reserves += link->credit.reserve_bytes();
    in_flight += link->upload_bytes;
    unused += link->credit.last_resort_room_bytes();
  }
  // Uploads in flight matter only when the nodes are really full. Beside unused reservations they
  // would let a busy compactor hold up new data for good.
  if (unused > in_flight + reserves) in_flight = 0;
  return room < in_flight + reserves * 3 / 4;
}

bool PoolRoom::is_shared() const {
  return std::ranges::any_of(links_.writable(), [](const Link& link) {
    return link->credit.all_used_bytes() > link->credit.used_bytes();
  });
}

Time PoolRoom::last_loss() const {
  Time last = Time::min();
  for (const Link& link : links_.all()) {
    if (!link->reads.responsive()) last = std::max(last, link->reads_changed_at);
  }
  return last;
}

uint64_t PoolRoom::all_used_bytes() const {
  uint64_t used = 0;
  for (const Link& link : links_.writable()) used += link->credit.all_used_bytes();
  return used;
}

bool PoolRoom::is_tight() const { return slack() < tuning::kTightPoolFreeShare; }

double PoolRoom::slack() const {
  if (loop_.now() - tuning::kPoolTightAfterRefusal < full_until_) return 0;
  uint64_t held = 0;
  uint64_t own_used = 0;
  uint64_t shared = 0;
  uint64_t all_used = 0;
  for (const Link& link : links_.writable()) {
    const pb::Credit& credit = link->credit;
    held += std::min(credit.held_bytes(), credit.room_bytes());
    own_used += credit.used_bytes();
    shared += credit.room_bytes() - std::min(credit.held_bytes(), credit.room_bytes());
    all_used += credit.all_used_bytes();
  }
  return all_used == 0
             ? 1
             : std::max(share_of_free(held, own_used), share_of_free(held + shared, all_used));
}

std::optional<PoolNodeId> PoolRoom::underused_node() const {
  const std::vector<Link> nodes = links_.writable();
  if (nodes.size() < 3) return {};
  uint64_t all_room = 0;
  for (const Link& link : nodes) all_room += link->credit.room_bytes();
  // Other shards may be short of room while this one has much of its reservation left.
  if (!is_tight() && share_of_free(all_room, all_used_bytes()) >= tuning::kTightPoolFreeShare)
    return {};
  for (const Link& link : nodes) {
    const uint64_t room = link->credit.room_bytes();
    if (room > 2 * (all_room - room) + tuning::kNegligiblePoolBlocks * block_bytes())
      return link->id();
  }
  return {};
}

uint64_t PoolRoom::on_two_nodes(uint64_t (pb::Credit::*room)() const) const {
  std::vector<uint64_t> rooms = {0, 0};
  for (const Link& link : links_.writable()) rooms.push_back((link->credit.*room)());
  std::ranges::sort(rooms, std::greater());
  return rooms[1] - rooms[1] % block_bytes();
}

std::map<Serial, Serial> PoolRoom::outdated_segments() const {
  std::map<Serial, Serial> segments;
  for (const Link& link : links_.all()) {
    if (!link->is_up()) continue;
    for (const auto& it : link->credit.outdated())
      segments[decode(it.name())] = decode(it.later_generation());
  }
  return segments;
}

std::map<Serial, bool> PoolRoom::damaged_segments() const {
  std::map<Serial, bool> segments;
  for (const Link& link : links_.all()) {
    if (!link->is_up()) continue;
    for (const auto& it : link->credit.damaged()) segments[decode(it.name())] |= it.is_single();
  }
  return segments;
}

std::set<Serial> PoolRoom::packed_segments() const {
  std::set<Serial> segments;
  for (const Link& link : links_.writable()) {
    for (const pb::Serial& name : link->credit.packed()) segments.insert(decode(name));
  }
  return segments;
}

bool PoolRoom::has_quicker_room(const std::vector<PoolNodeId>& nodes, uint64_t bytes) const {
  const auto is_slow = [this](PoolNodeId id) {
    const Link link = links_.find(id);
    return link && link->credit.is_slow();
  };
  const auto is_better = [bytes](const Link& link) {
    return !link->credit.is_slow() && link->credit.room_bytes() >= bytes;
  };
  return std::ranges::any_of(nodes, is_slow) && !reserves_are_owed() &&
         std::ranges::count_if(links_.writable(), is_better) >= 2;
}

size_t PoolRoom::writable_among(const std::vector<PoolNodeId>& nodes) const {
  return std::ranges::count_if(nodes, [this](PoolNodeId id) {
    const Link link = links_.find(id);
    return link && link->takes_writes();
  });
}

uint64_t PoolRoom::block_bytes() const {
  uint32_t largest = 1;
  for (const Link& link : links_.all()) largest = std::max(largest, link->credit.block_bytes());
  return largest;
}

}  // namespace tierswap
