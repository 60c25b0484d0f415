#include "pool/manager/dispatcher.h"

#include "base/limits.h"
#include "base/rare_path.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

pb::Reply invalid(std::string why) { return error_reply({Code::invalid, std::move(why)}); }

pb::Reply retired(const PoolState& state, const std::string& caller) {
  rare_path<"manager: a request from a retired node">();
  pb::Reply reply = error_reply({Code::retired, caller + " has been retired, or has left"});
  if (const pb::Order* order = state.retirement_of(caller)) *reply.mutable_retirement() = *order;
  return reply;
}

pb::Reply fenced(Epoch highest, const pb::HostSignature& proof) {
  rare_path<"manager: a fenced request">();
  pb::Reply reply = error_reply({Code::fenced, "a later process has taken this host's place"});
  reply.set_highest_epoch(std::to_underlying(highest));
  *reply.mutable_fence_proof() = proof;
  return reply;
}

// Returns the refusal, if the caller may not act for the owner.
std::optional<pb::Reply> check_owner(const PoolState& state, const std::string& caller,
                                     OwnerId owner) {
  if (caller != host_name(owner)) {
    return invalid(caller + " may not act for " + host_name(owner));
  }
  if (state.is_retired(owner)) return retired(state, caller);
  return {};
}

// Returns the refusal, if the request comes from a fenced epoch. A host signs no read, so a read
// raises no fence: there would be no proof for it.
std::optional<pb::Reply> check_fence(Fences& fences, const pb::Request& request) {
  const OwnerId owner{request.owner()};
  const Epoch epoch{request.epoch()};
  if (epoch < fences.highest(owner)) return fenced(fences.highest(owner), fences.proof_of(owner));
  if (request.has_record_ledger() && !request.has_signature() && epoch > fences.highest(owner))
    return error_reply({Code::conflict, "this node has yet to see the signature of that epoch"});
  if (request.has_signature() || !request.has_read_segment())
    fences.raise(owner, epoch, request.signature());
  return {};
}

// A daemon that is cut off from etcd may not know of its successor, and no put may rest on it. One
// that has only just restarted looks the same until its member's address has been asked again.
Task<bool> is_replaced(Peers& peers, PoolNodeId node, pb::InventoryVersion version) {
  if (peers.is_replaced(node, version)) co_return true;
  const InventoryVersion caller = decode(node, version);
  const std::optional<InventoryVersion> known = peers.version_of(caller.node);
  if (!known || known->run == caller.run) co_return false;
  pb::Request heartbeat;
  heartbeat.mutable_replica_query();
  const pb::Reply reply = co_await peers.call(caller.node, std::move(heartbeat));
  co_return reply.has_inventory_version() && reply.inventory_version().run() != caller.run;
}

Task<pb::Reply> read_segment(SegmentStore& store, OwnerId owner, pb::ReadSegment read) {
  const SegmentKey key{owner, decode(read.name())};
  pb::Reply reply;
  const ByteRange range{read.offset(), read.length()};
  if (const StoredSegment* segment = store.find(key)) {
    const auto [generation, signature] = store.origin(*segment, range, read.variant());
    *reply.mutable_generation() = encode(generation);
    if (read.wants_signature())
      reply.set_generation_signature(store.signatures().restore(owner, signature));
  }
  const auto how = read.salvage() ? &SegmentStore::salvage : &SegmentStore::read;
  using enum SegmentStore::Cache;
  auto data =
      co_await (store.*how)(key, range, read.uncached() ? bypassed : may_answer, read.variant());
  if (data) {
    reply.set_data(std::move(*data));
  } else {
    reply = error_reply(data.error());
  }
  if (const StoredSegment* segment = store.find(key))
    reply.set_has_more_variants(read.variant() < store.combinations(*segment, range) - 1);
  co_return reply;
}

Task<pb::Reply> read_segment(SegmentStore& store, Scrub& scrub, OwnerId owner,
                             pb::ReadSegment read) {
  pb::Reply reply = co_await read_segment(store, owner, read);
  if (failed_with(outcome(reply), Code::corrupt)) scrub.suspect({owner, decode(read.name())});
  co_return reply;
}

}  // namespace

Task<pb::Reply> answer_while_starting(const PoolState& state, SegmentStore& store,
                                      std::string caller, pb::Request request) {
  if (!request.has_read_segment() || node_named(caller)) {
    co_return error_reply(
        {Code::unreachable, "it serves only reads until its disk works, and is checked with etcd"});
  }
  const OwnerId owner{request.owner()};
  if (auto refusal = check_owner(state, caller, owner)) co_return std::move(*refusal);
  const auto fence = state.fences().find(owner);
  if (fence != state.fences().end() && fence->second > Epoch{request.epoch()}) {
    co_return fenced(fence->second, state.fence_proof_of(owner));
  }
  rare_path<"manager: a read before the disk has been checked">();
  co_return co_await read_segment(store, owner, request.read_segment());
}

Task<pb::Reply> OwnerDispatcher::answer(std::string caller, pb::Request request, Precheck checked) {
  const OwnerId owner{request.owner()};
  if (auto refusal = check_owner(state_, caller, owner)) co_return std::move(*refusal);
  if (request.has_read_ledger() && request.epoch() == 0)
    co_return co_await ledgers_.read(owner, request.read_ledger());
  if (const PoolNodeId other{request.relay().other()};
      request.has_relay() && is_relayed(request) &&
      co_await is_replaced(peers_, other, request.relay().others_version()))
    co_return error_reply({Code::conflict, "another process serves as " + node_name(other)});
  if (auto refusal = check_fence(fences_, request)) co_return std::move(*refusal);
  pb::Reply reply = co_await dispatch(std::move(request), std::move(checked));
  reply.clear_inventory_version();
  co_return reply;
}

Task<pb::Reply> OwnerDispatcher::dispatch(pb::Request request, Precheck checked) {
  const OwnerId owner{request.owner()};
  if (request.has_relay()) {
    pb::Reply reply = co_await relay_.answer(std::move(request), std::move(checked));
    co_return with_credit(owner, reply);
  }
  switch (request.body_case()) {
    case pb::Request::kReadSegment:
      co_return co_await read_segment(store_, scrub_, owner, request.read_segment());
    case pb::Request::kGrant:
      if (request.grant().starved()) segment_forwarder_.note_starved_owner();
      packer_.note_running(owner);
      replicas_.note_reached_by(owner, request.grant());
      co_await grants_.request(owner, request.grant());
      co_return with_credit(owner, {});
    case pb::Request::kPutSegment:
      co_return with_credit(
          owner, co_await segment_forwarder_.put(std::move(request), std::move(checked)));
    case pb::Request::kRefillSegment:
      co_return with_credit(
          owner, co_await segment_forwarder_.refill({}, std::move(request), std::move(checked)));
    case pb::Request::kDropSegments:
      drop_segments(owner, request.drop_segments());
      co_return co_await commit_with_credit(owner);
    case pb::Request::kReleaseSlots: {
      if (!checked.contents) co_return error_reply(checked.contents.error());
      const Result<> kept = packer_.add_releases(owner, request.release_slots());
      co_await journal_.durable();
      co_return kept ? pb::Reply() : error_reply(kept.error());
    }
    case pb::Request::kListSegments: {
      pb::Reply reply;
      pb::Segments& list = *reply.mutable_segments();
      list = store_.list(owner, decode(request.list_segments().after()));
      for (int i = 0; i < list.names_size(); ++i) {
        if (scrub_.damage({owner, decode(list.names(i))}) != 0) set_bit(*list.mutable_damaged(), i);
      }
      co_return reply;
    }
    case pb::Request::kSuspectSegments:
      for (const auto& name : request.suspect_segments().names())
        scrub_.suspect({owner, decode(name)});
      co_return {};
    case pb::Request::kRecordLedger:
      co_return co_await ledgers_.record(owner, Epoch{request.epoch()},
                                         std::move(*request.mutable_record_ledger()));
    case pb::Request::kReadLedger:
      co_return co_await ledgers_.read(owner, request.read_ledger());
    default:
      co_return invalid("a pool node takes no such request from a host");
  }
}

void OwnerDispatcher::drop_segments(OwnerId owner, const pb::DropSegments& drop) {
  for (const auto& name : drop.names()) {
    const SegmentKey key{owner, decode(name)};
    const StoredSegment* segment = store_.find(key);
    if (!drop.has_up_to_generation() ||
        (segment && segment->generation <= decode(drop.up_to_generation())))
      store_.drop(key);
  }
}

Task<pb::Reply> OwnerDispatcher::commit_with_credit(OwnerId owner) {
  co_await journal_.durable();
  co_return with_credit(owner, {});
}

pb::Reply OwnerDispatcher::with_credit(OwnerId owner, pb::Reply reply) const {
  *reply.mutable_credit() = grants_.credit(owner);
  reply.mutable_credit()->set_leaving(membership_.leaving());
  replicas_.report_outdated(owner, *reply.mutable_credit());
  replicas_.report_missed_peers(*reply.mutable_credit());
  scrub_.report_damaged(owner, *reply.mutable_credit());
  packer_.report_packed(owner, *reply.mutable_credit());
  return reply;
}

Task<pb::Reply> PeerDispatcher::answer(PoolNodeId caller, pb::Request request, Precheck checked) {
  // A node that has to finish its drain a second time may need this one to take something over. No
  // host's put may rest on it.
  if (membership_.has_left(caller) && (!membership_.drains_again(caller) || is_relayed(request)))
    co_return retired(state_, node_name(caller));
  peers_.note_start(caller, request.inventory_version());
  if (is_relayed(request) && co_await is_replaced(peers_, caller, request.inventory_version()))
    co_return error_reply({Code::conflict, "another process serves as " + node_name(caller)});
  Bytes receipt = std::move(checked.receipt);
  pb::Reply reply = co_await dispatch(caller, std::move(request), std::move(checked));
  if (outcome(reply) && !receipt.empty()) reply.set_receipt(std::move(receipt));
  *reply.mutable_inventory_version() = peers_.own_version();
  co_return reply;
}

Task<pb::Reply> PeerDispatcher::dispatch(PoolNodeId caller, pb::Request request, Precheck checked) {
  const OwnerId owner{request.owner()};
  if ((is_relayed(request) || request.has_copy_segment()) && state_.is_retired(owner)) {
    co_return invalid(host_name(owner) + " has been retired");
  }
  if (is_relayed(request)) {
    if (!checked.is_signed) co_return invalid("the put lacks the signature of " + host_name(owner));
    if (auto refusal = check_fence(fences_, request)) co_return std::move(*refusal);
  }
  switch (request.body_case()) {
    case pb::Request::kPutSegment:
    case pb::Request::kCopySegment:
      co_return co_await segment_forwarder_.accept(caller, std::move(request), std::move(checked));
    case pb::Request::kRefillSegment:
      co_return co_await segment_forwarder_.refill(caller, std::move(request), std::move(checked));
    case pb::Request::kReadSegment:
      // A check of a damaged copy reads the peers', so it must not set off a check there in turn.
      if (scrub_.damage({owner, decode(request.read_segment().name())}) != 0)
        co_return co_await read_segment(store_, owner, request.read_segment());
      co_return co_await read_segment(store_, scrub_, owner, request.read_segment());
    case pb::Request::kReplicaQuery:
      co_return co_await reporter_.answer(decode(caller, request.inventory_version()),
                                          std::move(*request.mutable_replica_query()));
    case pb::Request::kUsageOfHost: {
      pb::Reply reply;
      *reply.mutable_host_usage() = borrowing_.usage_of(OwnerId{request.usage_of_host()});
      co_return reply;
    }
    case pb::Request::kReadLedger:
      co_return co_await ledgers_.read(owner, request.read_ledger());
    case pb::Request::kListLedgers: {
      pb::Reply reply;
      *reply.mutable_ledger_list() = ledger_repair_.list();
      co_return reply;
    }
    case pb::Request::kListReservations: {
      pb::Reply reply;
      *reply.mutable_reservation_list() = catch_up_.reservations();
      co_return reply;
    }
    default:
      co_return invalid("a pool node takes no such request from another");
  }
}

}  // namespace tierswap
