#include "pool/manager/forwarder.h"

#include "base/limits.h"
#include "base/rare_path.h"
#include "io/gather.h"
#include "io/on_worker.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

Purpose purpose_of(const pb::PutSegment& put, bool is_copy) {
  if (is_copy) return put.last_resort() ? Purpose::repair : Purpose::new_data;
  if (put.frees_space()) return Purpose::compaction;
  return put.last_resort() ? Purpose::reserved : Purpose::new_data;
}

Result<> check_not_leaving(const Membership& membership) {
  if (!membership.leaving()) return {};
  return fail(Code::no_space, node_name(membership.self()) + " is leaving the pool");
}

Result<InventoryVersion> reach(const Peers& peers, PoolNodeId self, PoolNodeId partner) {
  if (const auto version = peers.version_of(partner)) return *version;
  return fail(Code::unreachable, node_name(self) + " cannot reach " + node_name(partner));
}

Task<pb::Reply> relay_and_commit(Journal& journal, Peers& peers, PoolNodeId partner,
                                 pb::Request request) {
  Future<> committed = journal.durable();
  pb::Reply reply = co_await peers.call(partner, std::move(request));
  co_await committed;
  co_return reply;
}

Task<pb::Reply> finish(SegmentRefill& refill) {
  const Result<> finished = co_await refill.finish();
  co_return finished ? pb::Reply() : error_reply(finished.error());
}

}  // namespace

Task<pb::Reply> SegmentForwarder::put(pb::Request request, Precheck checked) {
  const pb::PutSegment& put = request.put_segment();
  const SegmentKey key{OwnerId{request.owner()}, decode(put.name())};
  const PoolNodeId partner{put.partner()};
  const Result<InventoryVersion> version = reach(peers_, membership_.self(), partner);
  if (!version) co_return error_reply(version.error());
  const auto added = add(key.owner, put, checked, false, *version);
  if (!added) co_return error_reply(added.error());

  pb::Reply reply = co_await relay_and_commit(journal_, peers_, partner, std::move(request));
  if (outcome(reply)) {
    replicas_.update(key, decode(partner, reply.inventory_version()));
  } else {
    // The owner abandons a name whose put has failed, so this copy is garbage for certain.
    rare_path<"forwarder: the partner did not take a segment">();
    store_.drop(key);
  }
  co_return reply;
}

Task<pb::Reply> SegmentForwarder::accept(PoolNodeId sender, pb::Request request, Precheck checked) {
  const bool is_repair = request.has_copy_segment();
  const pb::PutSegment& put = is_repair ? request.copy_segment() : request.put_segment();
  const SegmentKey key{OwnerId{request.owner()}, decode(put.name())};
  Completion completion;
  if (is_repair && put.last_resort() && !put.holes().empty() && has_possible_holes(put) &&
      checked.contents)
    completion = co_await scrub_.complete_later_copy(key, *request.mutable_copy_segment());
  if (completion)
    checked.blocks = cut_into_blocks(put.data(), journal_.extent_bytes(), Omissions::of(put));
  if (is_repair && put.holes().empty() && co_await scrub_.gives_way_to(key, put)) {
    rare_path<"scrub: a whole copy replaces one whose holes cannot be mended">();
    completion.emplace();
  }
  // A copy that was completed here may have records that its sender lacks.
  const auto added =
      add(key.owner, put, checked, is_repair,
          completion ? kPartnerUnknown : decode(sender, request.inventory_version()), completion);
  if (!added) co_return error_reply(added.error());
  const uint32_t damage = scrub_.damage_of(key, put);
  request = {};  // The journal has its own copy of the data.
  co_await journal_.durable();
  if (damage != 0) scrub_.note_arrived_damaged(key, damage);
  if (damage == 0 && completion) scrub_.suspect(key);  // The check ends the former copy's damage.
  co_return {};
}

// A refill that reaches only one node leaves two generations, and both have every live record. The
// node with the higher one no longer knows of a partner, so repair brings the other up to date.
Task<pb::Reply> SegmentForwarder::refill(std::optional<PoolNodeId> sender, pb::Request given,
                                         Precheck checked) {
  const auto shared = std::make_shared<const pb::Request>(std::move(given));  // With a worker.
  const pb::Request& request = *shared;
  const pb::RefillSegment& refill = request.refill_segment();
  const SegmentKey key{OwnerId{request.owner()}, decode(refill.name())};
  const PoolNodeId partner = sender.value_or(PoolNodeId{refill.partner()});
  if (const auto reached = reach(peers_, membership_.self(), partner); !reached && !sender)
    co_return error_reply(reached.error());
  const auto begun = co_await begin_refill(key, shared, checked);
  if (!begun) co_return error_reply(begun.error());

  std::vector<Task<pb::Reply>> both;
  both.push_back(finish(**begun));
  if (!sender) both.push_back(peers_.call(partner, request));
  const std::vector<pb::Reply> replies = co_await gather(std::move(both));
  const pb::Reply& reply = outcome(replies.front()) ? replies.back() : replies.front();
  if (!outcome(reply)) rare_path<"forwarder: the partner did not take a refill">();
  // If it had another partner, that one has missed the refill, and a replica query will tell it.
  const InventoryVersion former = replicas_.of(key);
  const bool is_settled = outcome(reply) && former.run != 0 && former.node == partner;
  const auto& version = sender ? request.inventory_version() : reply.inventory_version();
  replicas_.update(key, is_settled ? decode(partner, version) : kPartnerUnknown);
  co_return reply;
}

Task<Result<std::unique_ptr<SegmentRefill>>> SegmentForwarder::begin_refill(
    SegmentKey key, std::shared_ptr<const pb::Request> request, const Precheck& checked) {
  const pb::RefillSegment& refill = request->refill_segment();
  if (const auto open = check_not_leaving(membership_); !open) co_return fail(open);
  if (!checked.contents) co_return fail(checked.contents);
  auto own = co_await scrub_.read_verified(key);
  if (!own) co_return fail(own);
  if (decode(own->generation()) != decode(refill.base()))
    co_return fail(Code::conflict, "this node has another generation of the segment");
  auto make_plan = [base = *store_.find(key), block_bytes = journal_.extent_bytes(),
                    own = std::move(*own), request, summary = checked.summary]() mutable {
    return plan_refill(std::move(base), block_bytes, std::move(own), request->refill_segment(),
                       summary);
  };
  Result<RefillPlan> plan = co_await on_worker(loop_, std::move(make_plan));
  if (!plan) co_return fail(plan);
  while (journal_.next_commit_is_full()) co_await journal_.durable();  // Its ranges are logged.
  if (Epoch{request->epoch()} < fences_.highest(key.owner)) {
    rare_path<"forwarder: a refill is fenced while it is checked">();
    co_return fail(Code::fenced, "a later process has taken this host's place");
  }
  co_return SegmentRefill::begin(journal_, store_, key, refill, std::move(*plan));
}

Result<> SegmentForwarder::add(OwnerId owner, const pb::PutSegment& put, Precheck& checked,
                               bool is_copy, InventoryVersion partner,
                               const Completion& completion) {
  if (!checked.contents) return checked.contents;
  // A copy may have waited for a scrub since the dispatcher's check.
  if (state_.is_retired(owner)) return fail(Code::invalid, host_name(owner) + " has been retired");
  const SegmentKey key{owner, decode(put.name())};
  const uint64_t space = store_.space_for(checked.bytes - Omissions::of(put).bytes());
  const Purpose purpose = purpose_of(put, is_copy);
  Result<> added = check_not_leaving(membership_);
  if (added && !is_copy && purpose != Purpose::compaction)
    added = check_room_for_repairs(owner, space);
  // A copy that replaces another takes no more room than that did, unless that was packed.
  const StoredSegment* former = store_.find(key);
  const uint64_t freed = former ? store_.space_for(former->stored_bytes()) : 0;
  if (added && space > freed) added = grants_.admit(owner, space - freed, purpose);
  if (added)
    added = store_.add(owner, put, checked.bytes, std::move(checked.blocks), !is_copy, completion);
  if (added) replicas_.add(key, space, partner);
  if (purpose == Purpose::repair && failed_with(added, Code::no_space)) {
    packer_.note_refused_repair(space);
    rebalancer_.note_refused_repair(space);
  }
  return added;
}

// Missing second copies have priority over new data. The part of the reserve that repairs may use
// is not counted here, which leaves a margin for stale figures.
//
// Repairs may end up in unused reservations only if the pool has shrunk. So during a drain or a
// refill, a host without a guarantee leaves room for both.
Result<> SegmentForwarder::check_room_for_repairs(OwnerId owner, uint64_t bytes) const {
  const bool is_refilling = state_.recovery_phase() != pb::WHOLE;
  const uint64_t kept = peers_.share_of_repairs(is_refilling);
  if (kept == 0) return {};
  const auto refills = [](const auto& peer) { return peer.second.refilling; };
  const auto drains = [](const auto& it) { return it.second.state() == pb::PoolMember::DRAINING; };
  const bool leaves_both = grants_.reservation_due(owner) == 0 &&
                           (is_refilling || std::ranges::any_of(peers_.loads(), refills) ||
                            std::ranges::any_of(state_.members(), drains));
  if (kept + bytes <= (leaves_both ? grants_.room_for(owner, Purpose::new_data) : grants_.room()))
    return {};
  rare_path<"forwarder: new data gives way to repairs">();
  return fail(Code::no_space, "this pool node keeps its last room for missing second copies");
}

}  // namespace tierswap
