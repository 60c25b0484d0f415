// Guests with any wishes must not run a node out of memory, whichever of the nodes Linux picks.
#include "host/pager/node_room.h"

#include <gtest/gtest.h>

#include <random>

#include "base/limits.h"
#include "base/units.h"
#include "host/pager/untouched_ram.h"

namespace tierswap {
namespace {

using enum NodePolicy::Kind;

constexpr int64_t kPagesPerGiB = 1024 * kMiB / kPageSize;
constexpr int64_t kStep = 8 * kMiB / kPageSize;  // What is placed on one reading.

class RandomMachine {
 public:
  explicit RandomMachine(uint32_t seed) : random_(seed) {
    for (int node = pick(2, 8); node-- > 0;) {
      const int64_t total = pick(2, 24) * kPagesPerGiB;
      nodes[node] = {.total = total, .available = total * pick(25, 100) / 100};
    }
  }

  int pick(int least, int most) { return std::uniform_int_distribution(least, most)(random_); }

  NodePolicy pick_policy() {
    const NodeSet some(pick(0, (1 << nodes.size()) - 1));
    const NodeSet wanted = pick(0, 1) == 0 ? some : only(0);
    return {wanted.none() ? none : std::array{bind, prefer_any, interleave}[pick(0, 2)], wanted};
  }

  MachineMemory whole() const {
    MachineMemory sum;
    for (const auto& [node, memory] : nodes) {
      sum.total += memory.total;
      sum.available += memory.available;
      sum.awaited += memory.awaited;
    }
    return sum;
  }

  // Places one step of a guest whose file has this policy. Returns the node that has suffered.
  MachineMemory& take_step(const NodePolicy& policy) {
    const NodeRoom room = NodeRoom::of(nodes);
    const NodeRoom::Placement placed = room.place(policy);
    const NodePolicy in_force = policy.kind != none && room.allows(policy) ? policy : placed.policy;
    const NodeSet allowed = in_force.nodes.any() ? in_force.nodes : room.all;
    EXPECT_EQ(placed.spills, policy.nodes.any() && (policy.nodes & room.roomy).none());
    if (policy.nodes.any() && !placed.spills) {
      EXPECT_EQ(allowed & policy.nodes, allowed);
    }
    const auto room_on = [&](const auto& node) {
      return allowed[node.first] ? node.second.available - node.second.awaited : INT64_MAX;
    };
    MachineMemory& worst = std::ranges::min_element(nodes, {}, room_on)->second;
    EXPECT_TRUE(in_force.kind != bind || worst.room() > 0) << "a strict policy may kill";
    worst.available -= kStep;
    return worst;
  }

  NodeMemories nodes;

 private:
  std::mt19937 random_;
};

TEST(NodeRoomTest, EachNodeKeepsAReserveUntilTheMachineIsFull) {
  for (uint32_t seed = 0; seed < 300 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomMachine machine(seed);
    while (machine.whole().room() > kStep && !HasFailure()) {
      const NodePolicy policy = machine.pick_policy();
      for (int steps = machine.pick(1, 200); steps > 0 && machine.whole().room() > kStep; --steps) {
        const MachineMemory& node = machine.take_step(policy);
        ASSERT_GE(node.available, node.total / 128 - kStep);
      }
    }
  }
}

TEST(NodeRoomTest, LoansLeaveABoundUnpagedGuestsRamOnItsNodes) {
  for (uint32_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomMachine machine(seed);
    const NodeSet bound = only(0) | only(machine.pick(0, 1));
    const auto available_there = [&] {
      return machine.nodes[0].available + (bound[1] ? machine.nodes[1].available : 0);
    };
    const int64_t pages = available_there() * machine.pick(1, 9) / 10;
    const UntouchedRam unpaged{.pages = pages, .bindings = {{bound, pages}}};
    while (machine.whole().room_for_loans() > kStep) {
      for (auto& [node, memory] : machine.nodes) memory.awaited = 0;
      charge_to_nodes({&unpaged, 1}, machine.nodes);
      machine.take_step(machine.pick_policy());
      ASSERT_GE(available_there(), pages);
    }
  }
}

TEST(NodeRoomTest, AnIdleUnpagedGuestCostsNoOtherNodeItsReserve) {
  for (uint32_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomMachine machine(seed);
    machine.nodes[0].awaited = machine.nodes[0].total;
    while (machine.whole().room() > kStep && !HasFailure()) {
      const MachineMemory& node = machine.take_step(machine.pick_policy());
      ASSERT_GE(node.available, node.total / 128 - kStep);
    }
  }
}

TEST(NodeRoomTest, ABindingHoldsOnAHostThatIsFullEverywhere) {
  const MachineMemory node{.total = 160 * kPagesPerGiB, .available = 4 * kPagesPerGiB};
  ASSERT_LT(node.room_for_loans(), 0);
  const NodeRoom room = NodeRoom::of({{0, node}, {1, node}});
  EXPECT_EQ(room.place({bind, only(1)}).policy, (NodePolicy{bind, only(1)}));
}

}  // namespace
}  // namespace tierswap
