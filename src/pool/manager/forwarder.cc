#include "pool/manager/forwarder.h"

#include "base/limits.h"
#include "base/rare_path.h"
#include "format/checksum.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

Purpose purpose_of(const pb::PutSegment& put, bool is_copy) {
  if (is_copy) return put.last_resort() ? Purpose::repair : Purpose::new_data;
  if (put.frees_space()) return Purpose::compaction;
  return put.last_resort() ? Purpose::reserved : Purpose::new_data;
}

}  // namespace

Task<pb::Reply> Forwarder::put_segment(pb::Request request) {
  const pb::PutSegment& put = request.put_segment();
  const SegmentKey key{OwnerId{request.owner()}, decode(put.name())};
  const PoolNodeId partner{put.partner()};
  const Result<InventoryVersion> stamp = reach(partner);
  if (!stamp) co_return error_reply(stamp.error());
  const auto staged = stage(key.owner, put, false, *stamp);
  if (!staged) co_return error_reply(staged.error());

  pb::Reply reply = co_await relay_and_commit(partner, std::move(request));
  if (outcome(reply)) {
    node_.partners.update(key, decode(partner, reply.stamp()));
  } else {
    // The owner abandons a name whose put has failed, so this copy is garbage for certain.
    rare_path<"forwarder: the partner did not take a segment">();
    node_.store.drop(key);
  }
  co_return reply;
}

Task<pb::Reply> Forwarder::accept_segment(PoolNodeId sender, pb::Request request) {
  const bool is_repair = request.has_copy_segment();
  const pb::PutSegment& put = is_repair ? request.copy_segment() : request.put_segment();
  const auto staged =
      stage(OwnerId{request.owner()}, put, is_repair, decode(sender, request.stamp()));
  if (!staged) co_return error_reply(staged.error());
  const SegmentKey key{OwnerId{request.owner()}, decode(put.name())};
  const bool has_holes = !put.holes().empty();
  request = {};  // The journal has its own copy of the data.
  co_await node_.journal.durable();
  if (has_holes) scrub_.suspect(key);
  co_return {};
}

Task<pb::Reply> Forwarder::put_catalog(PoolNodeId sender, pb::Request request) {
  const pb::PutCatalog& put =
      request.has_put_catalog() ? request.put_catalog() : request.hand_over_catalog();
  const PoolNodeId partner{put.partner()};
  const bool is_second = partner == node_.membership.self();
  if (const auto reached = reach(partner); !is_second && !reached) {
    co_return error_reply(reached.error());
  }
  const auto paired = is_second ? check_term(sender, request.stamp().term())
                                : check_term(partner, node_.peers.term_of(partner));
  if (!paired) co_return error_reply(paired.error());
  if (const auto open = check_not_leaving(); !open) co_return error_reply(open.error());
  const auto staged = node_.catalogs.stage(OwnerId{request.owner()}, put.update());
  if (!staged) co_return error_reply(staged.error());
  if (!is_second) co_return co_await relay_and_commit(partner, std::move(request));
  co_await node_.journal.durable();
  co_return {};
}

Result<> Forwarder::check_term(PoolNodeId other, uint64_t term) const {
  if (term >= node_.pairings.least_term(other)) return {};
  rare_path<"catalogs: a node that was absent is refused as a partner">();
  return fail(Code::unreachable,
              node_name(other) + " was absent, and has yet to rejoin through etcd");
}

Result<> Forwarder::stage(OwnerId owner, const pb::PutSegment& put, bool is_copy,
                          InventoryVersion partner) {
  if (put.data().empty() || put.data().size() > kMaxSegmentBytes) {
    return fail(Code::invalid, "a segment is empty or too large");
  }
  if (checksum(put.data()) != put.checksum()) {
    return fail(Code::corrupt, "the segment was damaged on its way");
  }
  const SegmentKey key{owner, decode(put.name())};
  const uint64_t space = node_.store.space_for(put.data().size());
  const Purpose purpose = purpose_of(put, is_copy);
  Result<> staged = check_not_leaving();
  if (staged && !is_copy && purpose != Purpose::compaction) staged = check_room_for_repairs(space);
  if (staged) staged = node_.grants.admit(owner, space, purpose);
  if (staged) staged = node_.store.add(owner, put, !is_copy);
  if (staged) node_.partners.add(key, space, partner);
  if (purpose == Purpose::repair && failed_with(staged, Code::no_space)) {
    node_.outgoing.note_refused_repair(space);
  }
  return staged;
}

Result<> Forwarder::check_not_leaving() const {
  if (!node_.membership.leaving()) return {};
  return fail(Code::no_space, node_name(node_.membership.self()) + " is leaving the pool");
}

// Second copies go before new data. Their part of the reserve is left as a margin for error.
Result<> Forwarder::check_room_for_repairs(uint64_t bytes) const {
  const uint64_t kept = node_.peers.share_of_repairs(node_.state.recovery_phase() != pb::WHOLE);
  if (kept == 0 || kept + bytes <= node_.grants.room()) return {};
  rare_path<"forwarder: new data gives way to repairs">();
  return fail(Code::no_space, "this pool node keeps its last room for missing second copies");
}

Result<InventoryVersion> Forwarder::reach(PoolNodeId partner) const {
  if (const auto stamp = node_.peers.stamp_of(partner)) return *stamp;
  return fail(Code::unreachable,
              node_name(node_.membership.self()) + " cannot reach " + node_name(partner));
}

Task<pb::Reply> Forwarder::relay_and_commit(PoolNodeId partner, pb::Request request) {
  Future<> committed = node_.journal.durable();
  pb::Reply reply = co_await node_.peers.call(partner, std::move(request));
  co_await committed;
  co_return reply;
}

}  // namespace tierswap
