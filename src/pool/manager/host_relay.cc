#include "pool/manager/host_relay.h"

#include "base/rare_path.h"
#include "rpc/server.h"

namespace tierswap {

void HostRelay::introduce(pb::Permit& permit) const {
  if (!permit.has_partner()) return;
  *permit.mutable_own_version() = peers_.own_version();
  *permit.mutable_partners_version() = peers_.last_stated_version(PoolNodeId{permit.partner()});
}

Task<pb::Reply> HostRelay::answer(pb::Request request, Precheck checked) {
  const PoolNodeId other{request.relay().other()};
  pb::Reply reply;
  if (request.body_case() != pb::Request::BODY_NOT_SET) {
    reply = co_await put(other, std::move(request), std::move(checked));
  } else if (const pb::Relay& relay = request.relay(); relay.has_refilled_name()) {
    const SegmentKey key{OwnerId{request.owner()}, decode(relay.refilled_name())};
    if (membership_.others().contains(other) &&
        store_.is_at_rest(key, decode(relay.refilled_generation())))
      replicas_.update(key, decode(other, relay.others_version()));
  }
  *reply.mutable_relay()->mutable_version() = peers_.own_version();
  reply.mutable_relay()->set_reaches_other(peers_.version_of(other).has_value());
  co_return reply;
}

Task<pb::Reply> HostRelay::put(PoolNodeId other, pb::Request request, Precheck checked) {
  if (!membership_.others().contains(other)) {
    co_return error_reply(
        {Code::unreachable, node_name(membership_.self()) + " has no peer " + node_name(other)});
  }
  if (!peers_.version_of(other)) rare_path<"forwarder: a host carries a put to both nodes">();
  *request.mutable_inventory_version() = request.relay().others_version();
  switch (request.body_case()) {
    case pb::Request::kPutSegment:
      co_return co_await segments_.accept(other, std::move(request), std::move(checked));
    case pb::Request::kRefillSegment: {
      const SegmentKey key{OwnerId{request.owner()}, decode(request.refill_segment().name())};
      const bool is_first = request.relay().is_first();
      pb::Reply reply = co_await segments_.refill(other, std::move(request), std::move(checked));
      if (is_first) replicas_.update(key, kPartnerUnknown);  // The other may yet miss it.
      co_return reply;
    }
    default:
      co_return error_reply({Code::invalid, "a host carries only puts between pool nodes"});
  }
}

}  // namespace tierswap
