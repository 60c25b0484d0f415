#include "pool/manager/drain.h"

#include <fmt/core.h>

#include <algorithm>

#include "pool/manager/tuning.h"

namespace tierswap {

Task<> Drain::drain_loop() {
  for (bool was_empty = false;; was_empty = store_.used() == 0) {
    co_await loop_.sleep(tuning::kDrainCheckInterval);
    if (membership_.own_state() != pb::PoolMember::DRAINING) {
      obstacle_.clear();
    } else if (const uint64_t damaged = scrub_.damaged_segments()) {
      obstacle_ = fmt::format(
          "{} segments to become readable or be freed, since no other node has their bad blocks; "
          "start {} if it is down, since only it can tell whether those hold a page, and "
          "bring back any node that is down or whose disk has failed. Only if that does not help, "
          "stop this node, and then "
          "`tierswap pool rm {} --force` gives them up",
          damaged, host_name(scrub_.damaged().begin()->first.owner),
          std::to_underlying(membership_.self()));
    } else if (const auto node = repair_.node_of_protocol_6();
               node && !state_.packed_segments().empty()) {
      obstacle_ = fmt::format(
          "its segments to be handed over, which needs room on two other nodes that it reaches; if "
          "that stalls, upgrade {}, which cannot take over packed copies, or start {}",
          node_name(*node), host_name(state_.packed_segments().begin()->owner));
    } else if (const auto owner = repair_.owner_of_disputed_segment()) {
      obstacle_ = fmt::format(
          "a node that can take a segment of {}, whose copies differ; that host's key or a pool "
          "node's has been misused, so revoke it, and add a pool node or retire that host",
          host_name(*owner));
    } else if (!was_empty || store_.used() > 0) {
      // The extra check gives the former partners time to find the new copies.
      obstacle_ =
          "its segments to be handed over, which needs room on two other nodes that it reaches";
    } else if (const auto left = co_await try_to_leave(); !left) {
      obstacle_ = left.error().message;
    }
  }
}

// A host that is down cannot replace its witness, and must not hold the drain up for good.
Task<Result<>> Drain::try_to_leave() {
  emptied_at_ = std::min(emptied_at_, loop_.now());
  const auto roots = co_await read_roots();
  if (!roots) co_return fail(roots);
  for (const auto& [owner, root] : *roots) {
    if (loop_.now() < emptied_at_ + tuning::kDrainWitnessWait &&
        std::ranges::count(root.set().witnesses(), std::to_underlying(membership_.self()),
                           &pb::Witness::node) > 0)
      co_return fail(Code::conflict, host_name(owner) + " to choose another witness");
  }
  if (const std::optional<OwnerId> owner = co_await ledger_repair_.find_one_to_hand_over()) {
    co_return fail(Code::conflict,
                   "two other pool nodes to take over the catalog of " + host_name(*owner));
  }
  if (const std::optional<OwnerId> owner = co_await ledger_repair_.hand_over_heads(*roots)) {
    co_return fail(Code::conflict,
                   fmt::format("{} to choose another witness, or two other pool nodes of this "
                               "release to take over its ledger",
                               host_name(*owner)));
  }
  co_return co_await membership_.leave();
}

Task<Result<std::map<OwnerId, pb::LedgerRoot>>> Drain::read_roots() {
  const auto disks = co_await registry_.disks();
  if (!disks) co_return fail(disks);
  std::map<OwnerId, pb::LedgerRoot> roots;
  for (const auto& [name, record] : *disks) {
    if (const std::optional<uint32_t> host = host_named(name))
      roots[OwnerId{*host}].ParseFromString(record.ledger_root());
  }
  co_return roots;
}

}  // namespace tierswap
