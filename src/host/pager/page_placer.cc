#include "host/pager/page_placer.h"

#include "base/units.h"

namespace tierswap {
namespace {

constexpr uint32_t kPagesPerSlot = kPageSize / sizeof(Version);
constexpr uint64_t kSlotBytes = kPagesPerSlot * kPageSize;

// Linux refuses a policy that has none of the daemon's own nodes.
NodePolicy never_strict(NodePolicy policy) {
  policy.nodes &= nodes_allowed_here();
  if (policy.kind == NodePolicy::Kind::bind) policy.kind = NodePolicy::Kind::prefer_any;
  return policy;
}

}  // namespace

std::span<char> PagePlacer::ram_of(uint64_t first_slot, uint64_t end_slot) const {
  const std::span<char> all = ram_.bytes();
  return all.first(std::min(end_slot * kSlotBytes, all.size())).subspan(first_slot * kSlotBytes);
}

std::span<char> PagePlacer::versions_of(uint64_t slot) const {
  return {versions_.as<char>(slot * kPageSize), kPageSize};
}

Result<NodeRoom::Placement> PagePlacer::choose(PageRange pages, const NodeRoom& room) {
  bool follows_file = false;
  for (PageNo page = pages.first; !room.is_ample() && page < pages.end(); ++page) {
    const NodePolicy own = policy_at(ram_.as<char>(page * kPageSize));
    if (own.kind == NodePolicy::Kind::none) continue;
    if (room.allows(own)) {
      follows_file |= page == pages.first;
    } else if (const Result<> taken = take_over(page); !taken) {
      return fail(Code::no_space, taken.error().message);
    }
  }
  NodePolicy wish;
  if (has_wishes_ != 0) wish = policy_at(versions_of(pages.first / kPagesPerSlot).data());
  if (wish.nodes.none()) wish.nodes = cpuset_.confining_nodes();
  NodeRoom::Placement placement = room.place(wish);
  placement.spills &= !follows_file;
  return placement;
}

Result<NodePolicy> PagePlacer::place(PageRange pages, const NodeRoom& room) {
  const Result<NodeRoom::Placement> placement = choose(pages, room);
  if (!placement) return fail(placement);
  if (placement->spills) note_spill(pages.count);
  return placement->policy;
}

// The wish is noted first, so a daemon that dies meanwhile leaves the next one all that it needs.
Result<> PagePlacer::take_over(PageNo page) {
  const std::scoped_lock lock(taking_over_);
  const uint64_t slot = page / kPagesPerSlot;
  const NodePolicy wish = never_strict(policy_at(ram_.as<char>(page * kPageSize)));
  if (wish.nodes.any()) {
    has_wishes_ = 1;
    if (Result<> noted = set_file_policy(versions_of(slot), wish); !noted) return noted;
  }
  return set_file_policy(ram_of(slot, slot + 1), {});
}

Result<> PagePlacer::hand_back() {
  const uint64_t slots = divide_up(ram_.bytes().size(), kSlotBytes);
  const auto policy_of = [this](uint64_t slot) {
    const NodePolicy own = policy_at(ram_.as<char>(slot * kSlotBytes));
    return never_strict(own.nodes.any() ? own : policy_at(versions_of(slot).data()));
  };
  for (uint64_t first = 0, end = 1; first < slots; first = end++) {
    const NodePolicy policy = policy_of(first);
    while (end < slots && policy_of(end) == policy) ++end;
    if (policy.nodes.none()) continue;
    if (Result<> set = set_file_policy(ram_of(first, end), policy); !set) return set;
  }
  return {};
}

}  // namespace tierswap
