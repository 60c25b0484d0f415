#include "pool/manager/dispatcher.h"

#include "base/limits.h"
#include "base/rare_path.h"
#include "pool/manager/replica_query.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

pb::Reply invalid(std::string why) { return error_reply({Code::invalid, std::move(why)}); }

pb::Reply retired(const std::string& caller) {
  rare_path<"manager: a request from a retired node">();
  return error_reply({Code::retired, caller + " has been retired"});
}

}  // namespace

Task<pb::Reply> Dispatcher::answer(std::string caller, pb::Request request) {
  const OwnerId owner{request.owner()};
  if (caller == host_name(host_of(owner)) && shard_of(owner) < kMaxShards) {
    if (node_.state.is_retired(owner)) co_return retired(caller);
    if (request.has_record_progress() && request.epoch() == 0)
      co_return co_await node_.host_counters.record(owner, {});
    if (auto refusal = check_fence(request)) co_return std::move(*refusal);
    pb::Reply reply = co_await answer_owner(std::move(request));
    reply.clear_stamp();
    co_return reply;
  }
  if (const auto manager = node_named(caller)) {
    if (node_.membership.was_removed_by_force(*manager)) co_return retired(caller);
    pb::Reply reply = co_await answer_manager(*manager, std::move(request));
    *reply.mutable_stamp() = node_.peers.own_stamp();
    co_return reply;
  }
  co_return invalid(caller + " may not act for " + disk_name(owner));
}

std::optional<pb::Reply> Dispatcher::check_fence(const pb::Request& request) {
  const Epoch highest = node_.fences.raise(OwnerId{request.owner()}, Epoch{request.epoch()});
  if (highest == Epoch{request.epoch()}) return {};
  rare_path<"manager: a fenced request">();
  pb::Reply reply = error_reply({Code::fenced, "a later process has taken this host's place"});
  reply.set_highest_epoch(std::to_underlying(highest));
  return reply;
}

Task<pb::Reply> Dispatcher::answer_owner(pb::Request request) {
  const OwnerId owner{request.owner()};
  switch (request.body_case()) {
    case pb::Request::kReadSegment:
      co_return co_await read_segment(owner, request.read_segment());
    case pb::Request::kGrant:
      co_await node_.grants.request(owner, request.grant());
      co_return with_credit(owner, {});
    case pb::Request::kPutSegment:
      co_return with_credit(owner, co_await forwarder_.put_segment(std::move(request)));
    case pb::Request::kPutCatalog:
      if (PoolNodeId{request.put_catalog().partner()} == node_.membership.self()) {
        co_return invalid("a catalog's partner must be another node");
      }
      co_return co_await forwarder_.put_catalog({}, std::move(request));
    case pb::Request::kDropSegments:
      for (const auto& name : request.drop_segments().names())
        node_.store.drop({owner, decode(name)});
      co_return co_await commit_with_credit(owner);
    case pb::Request::kListSegments:
      co_return list_segments(owner);
    case pb::Request::kSuspectSegments:
      for (const auto& name : request.suspect_segments().names())
        scrub_.suspect({owner, decode(name)});
      co_return {};
    case pb::Request::kFence:
      co_return co_await fence(owner);
    case pb::Request::kRecordProgress:
      co_return co_await node_.host_counters.record(owner, decode(request.record_progress()));
    default:
      co_return invalid("a pool node takes no such request from a host");
  }
}

Task<pb::Reply> Dispatcher::answer_manager(PoolNodeId caller, pb::Request request) {
  const OwnerId owner{request.owner()};
  const bool is_relayed =
      request.has_put_segment() || request.has_put_catalog() || request.epoch() != 0;
  if ((is_relayed || request.has_copy_segment()) && node_.state.is_retired(owner)) {
    co_return invalid(host_name(host_of(owner)) + " has been retired");
  }
  if (is_relayed) {
    if (auto refusal = check_fence(request)) co_return std::move(*refusal);
  }
  switch (request.body_case()) {
    case pb::Request::kPutSegment:
    case pb::Request::kCopySegment:
      co_return co_await forwarder_.accept_segment(caller, std::move(request));
    case pb::Request::kPutCatalog:
    case pb::Request::kHandOverCatalog:
      co_return co_await forwarder_.put_catalog(caller, std::move(request));
    case pb::Request::kReadSegment:
      co_return co_await read_segment(owner, request.read_segment());
    case pb::Request::kInquiry: {
      pb::Reply reply =
          co_await answer_inquiry(node_, scrub_, std::move(*request.mutable_inquiry()));
      reply.mutable_inquiry()->set_least_term(node_.pairings.least_term(caller));
      co_return reply;
    }
    case pb::Request::kListCatalogs:
      co_return co_await catch_up_.list_catalogs(caller, request.list_catalogs());
    case pb::Request::kListCounters:
      co_return co_await node_.host_counters.list();
    case pb::Request::kRecordCounter:
      co_return co_await node_.rollback_check.record(caller, request.record_counter());
    case pb::Request::kGetCatalog: {
      pb::Reply reply;
      *reply.mutable_catalog() = node_.state.catalog_of(owner).whole();
      co_return reply;
    }
    default:
      co_return invalid("a pool node takes no such request from another");
  }
}

Task<pb::Reply> Dispatcher::read_segment(OwnerId owner, pb::ReadSegment read) {
  const SegmentKey key{owner, decode(read.name())};
  auto data = co_await node_.store.read(key, {read.offset(), read.length()});
  if (failed_with(data, Code::corrupt)) scrub_.suspect(key);
  if (!data) co_return error_reply(data.error());
  pb::Reply reply;
  reply.set_data(std::move(*data));
  co_return reply;
}

Task<pb::Reply> Dispatcher::commit_with_credit(OwnerId owner) {
  co_await node_.journal.durable();
  co_return with_credit(owner, {});
}

Task<pb::Reply> Dispatcher::fence(OwnerId owner) {
  co_await node_.journal.durable();
  pb::Reply reply;
  pb::FenceReply& fence = *reply.mutable_fence();
  if (node_.state.catalogs().contains(owner)) {
    *fence.mutable_catalog() = node_.state.catalog_of(owner).whole();
  }
  fence.set_incarnation(node_.journal.counter().incarnation);
  fence.set_complete_since(node_.state.complete_since());
  fence.set_catching_up(node_.state.catching_up() || node_.state.is_unconfirmed());
  fence.set_has_segments(node_.store.used_by(owner) > 0);
  for (const auto& [id, address] : node_.membership.others()) {
    fence.add_peers(std::to_underlying(id));
  }
  co_return reply;
}

pb::Reply Dispatcher::list_segments(OwnerId owner) const {
  pb::Reply reply;
  pb::Segments& segments = *reply.mutable_segments();
  for (const Serial name : node_.store.names_of(owner)) *segments.add_names() = encode(name);
  return reply;
}

pb::Reply Dispatcher::with_credit(OwnerId owner, pb::Reply reply) const {
  *reply.mutable_credit() = node_.grants.credit(owner);
  reply.mutable_credit()->set_leaving(node_.membership.leaving());
  return reply;
}

}  // namespace tierswap
