#include "pool/manager/borrowing.h"

#include <algorithm>

#include "registry/names.h"

namespace tierswap {

bool Borrowing::is_needed_for(const pb::Request& request, uint64_t segment_bytes) const {
  const pb::PutSegment& put = request.put_segment();
  if (!put.last_resort() || put.frees_space()) return false;
  const OwnerId owner{request.owner()};
  const uint64_t space = store_.space_for(segment_bytes);
  return space > grants_.room_for(owner, Purpose::new_data) &&
         space <= grants_.room_for(owner, Purpose::reserved);
}

Task<Result<>> Borrowing::check(OwnerId owner, uint64_t segment_bytes) {
  const uint64_t space = store_.space_for(segment_bytes);
  checking_[owner] += space;
  std::vector<pb::HostUsage> answers = {usage_of(owner)};
  pb::Request request;
  request.set_usage_of_host(host_of(owner));
  std::vector<PoolNodeId> asked = peers_.reachable();
  std::erase_if(asked, [this](PoolNodeId node) { return !keeps_its_shares(node); });
  uint64_t unknown = peers_.all().size() - asked.size() + (state_.catching_up() ? 1 : 0);
  for (const pb::Reply& reply : co_await peers_.call_all(asked, request))
    reply.has_host_usage() ? answers.push_back(reply.host_usage()) : void(++unknown);
  if ((checking_[owner] -= space) == 0) checking_.erase(owner);

  __uint128_t used = 0;
  __uint128_t reserved = 0;
  for (const pb::HostUsage& answer : answers) {
    used += answer.used_bytes();
    reserved += answer.reservation_bytes();
  }
  unknown += std::ranges::max(answers, {}, &pb::HostUsage::uncovered_leavers).uncovered_leavers();
  if (unknown >= 2 || used <= (1 + unknown) * reserved) co_return {};
  co_return fail(Code::no_space, "the pool's free room is reserved for other hosts, and " +
                                     host_name(owner) + " has used up its own reservation");
}

pb::HostUsage Borrowing::usage_of(OwnerId owner) const {
  const auto checking = checking_.find(owner);
  pb::HostUsage usage;
  usage.set_used_bytes(store_.used_by_originals(owner) +
                       (checking == checking_.end() ? 0 : checking->second));
  usage.set_reservation_bytes(grants_.reservation_due(owner));
  usage.set_uncovered_leavers(grants_.uncovered_leavers(owner));
  return usage;
}

bool Borrowing::keeps_its_shares(PoolNodeId node) const {
  const auto member = state_.members().find(node);
  return member != state_.members().end() && member->second.state() == pb::PoolMember::ACTIVE &&
         !peers_.loads()[node].refilling;
}

}  // namespace tierswap
