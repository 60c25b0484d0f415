#include "host/pool_client/permit_requester.h"

#include "base/deferred.h"
#include "host/pool_client/reply_unless.h"

namespace tierswap {
namespace {

// After any other answer the put goes ahead, and meets its own fate.
Link partner_in(const pb::Reply& reply, const std::vector<Link>& partners) {
  if (!reply.has_permit()) return reply.id() != 0 ? partners[0] : nullptr;
  const auto named =
      std::ranges::find(partners, PoolNodeId{reply.permit().partner()}, &PoolLink::id);
  return reply.permit().has_partner() && named != partners.end() ? *named : nullptr;
}

}  // namespace

Task<> PermitRequester::await_turn() {
  return line_.pass([this] { return open_requests_ > 0 && is_pool_busy() ? kNever : Time::min(); });
}

Task<std::optional<Permit>> PermitRequester::request(Link primary, std::vector<Link> partners,
                                                     uint64_t bytes) {
  const Time start = loop_.now();
  pb::Request request;
  pb::PermitRequest& wanted = *request.mutable_upload_permit();
  for (const Link& partner : partners) wanted.add_partners(partner->member.id());
  wanted.set_bytes(bytes);
  wanted.set_recent_kib(permitted_.get(start) / kKiB);

  ++open_requests_;
  const Deferred close([this] {
    --open_requests_;
    line_.check();
  });
  // In a busy pool all of the host's uploads wait for this answer.
  const pb::Reply reply = co_await reply_unless(
      loop_, scope_, links_.call(primary, &PoolLink::reads, std::move(request), timeout_.get()),
      [&] { return links_.is_silent_beside_others(*primary); });
  const Time now = loop_.now();
  timeout_.note_answer(now - start);
  if (reply.permit().is_contended()) held_up_at_ = now;
  const Link partner = partner_in(reply, partners);
  if (!partner) {
    failed_at_[primary->id()] = now;
    if (partners.size() == 1) failed_at_[partners[0]->id()] = now;
    co_await Retry(loop_, tuning::kPermitRetry).wait(now - start);
    co_return std::nullopt;
  }
  // What nobody else wanted is not held against a host. It would get nothing for seconds when the
  // other hosts of a storm begin.
  if (is_pool_busy()) permitted_.add(bytes, now);
  failed_at_.erase(primary->id());
  // This node has a queue too. A host that kept to it would get more or less than its share.
  if (reply.permit().is_contended()) failed_at_.clear();
  Permit permit{{primary, partner}};
  if (reply.permit().has_partners_version())
    permit.versions = {reply.permit().own_version(), reply.permit().partners_version()};
  co_return permit;
}

// If this is lost, the permit lapses.
Task<> PermitRequester::send_back(Permit permit) {
  pb::Request request;
  request.set_return_permit(permit.nodes[1]->member.id());
  co_await links_.call(permit.nodes[0], &PoolLink::reads, std::move(request), timeout_.get());
}

Time PermitRequester::last_failure_on(PoolNodeId node) const {
  const auto found = failed_at_.find(node);
  const bool is_recent =
      found != failed_at_.end() && found->second > loop_.now() - tuning::kBusyPoolMemory;
  return is_recent ? found->second : Time::min();
}

}  // namespace tierswap
