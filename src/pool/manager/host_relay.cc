#include "pool/manager/host_relay.h"

#include "base/rare_path.h"
#include "registry/signatures.h"
#include "rpc/server.h"

namespace tierswap {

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
  } else if (!peers_.version_of(other)) {
    *reply.mutable_relay()->mutable_greeting() = peers_.greeting();
  }
  *reply.mutable_relay()->mutable_version() = peers_.own_version();
  reply.mutable_relay()->set_reaches_other(peers_.version_of(other).has_value());
  co_return reply;
}

Task<pb::Reply> HostRelay::put(PoolNodeId other, pb::Request request, Precheck checked) {
  if (request.has_put_catalog()) hear_incarnation(other, request.relay());
  if (!may_pair_with(other, request)) {
    co_return error_reply(
        {Code::unreachable,
         node_name(membership_.self()) + " does not know that process as " + node_name(other)});
  }
  rare_path<"forwarder: a host carries a put to both nodes">();
  *request.mutable_inventory_version() = request.relay().others_version();
  switch (request.body_case()) {
    case pb::Request::kPutSegment:
      co_return co_await segments_.accept(other, std::move(request), std::move(checked));
    case pb::Request::kPutCatalog:
      request.mutable_put_catalog()->set_partner(std::to_underlying(membership_.self()));
      co_return co_await catalogs_.put(other, std::move(request));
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

// A signed incarnation is as good as a message from that process that has arrived late.
void HostRelay::hear_incarnation(PoolNodeId other, const pb::Relay& relay) {
  const pb::SignedIncarnation& greeting = relay.others_greeting();
  if (PoolNodeId{greeting.node()} != other || !membership_.others().contains(other) ||
      peers_.version_of(other) ||
      greeting.number() <= witnesses_.record_of(other).latest().number() ||
      !proves(peers_.signer(), Claim::has_run, greeting))
    return;
  pb::InventoryVersion version;
  *version.mutable_incarnation() = incarnation_in(greeting);
  witnesses_.admit(other, version, greeting);
}

// A node is the witness of each incarnation that it shares a catalog with, and a host's word cannot
// make it one. So for a catalog it must have heard that incarnation, or seen it signed.
bool HostRelay::may_pair_with(PoolNodeId other, const pb::Request& request) const {
  const pb::Incarnation heard = witnesses_.record_of(other).latest();
  const pb::Incarnation& named = request.relay().others_version().incarnation();
  return membership_.others().contains(other) && !supersedes(heard, named) &&
         (!request.has_put_catalog() || heard.number() == named.number());
}

}  // namespace tierswap
