#include "pool/repair/replica_query.h"

#include <algorithm>

#include "base/rare_path.h"
#include "format/digest.h"
#include "format/plain.h"
#include "format/segment.h"
#include "pool/repair/tuning.h"
#include "registry/signatures.h"

namespace tierswap {
namespace {

using Answer = pb::ReplicaQueryReply::Answer;

Bytes digest_without(const pb::ReplicaQuery& query, pb::PutSegment copy) {
  Bytes& data = *copy.mutable_data();
  uint64_t end = 0;
  for (const pb::Hole& hole : query.holes()) {
    const uint64_t begin = std::clamp<uint64_t>(hole.offset(), end, data.size());
    end = std::min(begin + hole.length(), data.size());
    std::fill_n(&data[begin], end - begin, '\0');
  }
  return Bytes(view_of(digest_of({view_of(copy.slots()), data})));
}

// Copies that are packed differently have other bytes. They are alike if they have the same
// summary, and each has the records of it that are needed.
Bytes proven_summary(Serial name, const pb::PutSegment& copy) {
  const SegmentView view(name, copy.data(), copy.slots());
  if (view.slots() == 0 || !copy.holes().empty() || !has_needed_records(name, copy)) return {};
  return Bytes(view_of(view.summary_digest()));
}

// Of this node's copy. Both are empty in a query without `verify`.
struct OwnDigests {
  Bytes all;
  Bytes summary;
};

Finding add_key(pb::ReplicaQuery& query, const PoolState& state, SegmentKey key) {
  const auto own = state.segments().find(key);
  const Serial generation = own == state.segments().end() ? Serial{} : own->second.generation;
  *query.add_keys() = encode(key);
  *query.add_generations() = encode(generation);
  return {.key = key, .generation = generation, .dead = state.proves_dead(key)};
}

void add_reply(QueryResult& result, const Scrub& scrub, PoolNodeId peer, const pb::Reply& reply,
               const OwnDigests& own) {
  const pb::ReplicaQueryReply& said = reply.replica_query();
  if (!reply.has_replica_query() || !std::cmp_equal(said.answers_size(), result.findings.size()))
    return;
  result.in_doubt.erase(peer);
  if (!said.leaving()) result.staying.push_back(peer);
  for (int i = 0; i < said.answers_size(); ++i) {
    Finding& finding = result.findings[i];
    const Answer& answer = said.answers(i);
    if (answer.dead() && ++finding.said_dead == 2) finding.dead = true;
    if (!answer.held()) continue;
    const Serial generation = decode(answer.generation());
    if (generation < finding.generation) {
      finding.behind = peer;
    } else if (generation > finding.generation && !own.all.empty() && answer.digest().empty()) {
      rare_path<"repair: a later copy is not shown to be real">();
    } else if (answer.damage() == 0 || answer.damage() == scrub.damage(finding.key)) {
      // No peer can plant an original. If one differs, the owner has sent both, or this is false.
      const bool differs = generation == finding.generation && !own.all.empty() &&
                           answer.digest() != own.all && answer.summary_digest() != own.summary &&
                           (!answer.original() || answer.digest().empty());
      finding.holders.push_back({decode(peer, reply.inventory_version()), generation,
                                 answer.original(), answer.outgoing(),
                                 answer.damage() == 0 && !differs, differs});
    } else if (generation > finding.generation) {
      finding.damaged_ahead = generation;
    }
  }
}

void add_distant_reply(QueryResult& result, const Scrub& scrub, PoolNodeId node,
                       const pb::Reply& reply) {
  const pb::ReplicaQueryReply& said = reply.replica_query();
  if (!std::cmp_equal(said.answers_size(), result.findings.size())) return;
  result.in_doubt.erase(node);
  for (int i = 0; i < said.answers_size(); ++i) {
    Finding& finding = result.findings[i];
    const Answer& answer = said.answers(i);
    if (!answer.held()) continue;
    const Serial generation = decode(answer.generation());
    if (finding.generation > generation) {
      finding.is_distant_behind = true;
    } else if (answer.damage() == 0 || answer.damage() == scrub.damage(finding.key)) {
      finding.distant_holders.push_back(
          {decode(node, said.passed_on_from()), generation, answer.original(), answer.outgoing()});
    }
  }
}

}  // namespace

Task<QueryResult> ReplicaQuery::ask(std::vector<SegmentKey> keys, bool verify) {
  Result<pb::PutSegment> own_copy = fail(Code::not_found);
  if (verify) own_copy = co_await scrub_.read_verified(keys.front());
  QueryResult result{.in_doubt = peers_.present()};
  pb::Request request;
  request.mutable_replica_query()->set_verify(verify);
  OwnDigests own;
  if (own_copy) {
    *request.mutable_replica_query()->mutable_holes() = own_copy->holes();
    request.mutable_replica_query()->set_is_packed(!own_copy->omitted_offsets().empty());
    const SegmentView view(keys.front().name, own_copy->data(), own_copy->slots());
    own.summary = view_of(view.summary_digest());
    own.all = digest_without(request.replica_query(), std::move(*own_copy));
  }
  for (const SegmentKey key : keys)
    result.findings.push_back(add_key(*request.mutable_replica_query(), state_, key));
  if (verify && !own_copy) co_return result;
  const std::vector<PoolNodeId> asked = peers_.reachable();
  const std::vector<pb::Reply> replies = co_await peers_.call_all(asked, request);
  for (size_t i = 0; i < asked.size(); ++i) add_reply(result, scrub_, asked[i], replies[i], own);
  for (const auto& [node, hearsay] : peers_.distant()) {
    result.in_doubt.insert(node);
    if (!peers_.version_of(hearsay.from)) continue;
    request.mutable_replica_query()->set_pass_on_to(std::to_underlying(node));
    add_distant_reply(result, scrub_, node, co_await peers_.call(hearsay.from, request));
  }
  co_return result;
}

Task<Finding> ReplicaQuery::verify_elsewhere(SegmentKey key) {
  QueryResult result;
  pb::Request request;
  request.mutable_replica_query()->set_verify(true);
  result.findings.push_back(add_key(*request.mutable_replica_query(), state_, key));
  const std::vector<PoolNodeId> asked = peers_.reachable();
  const std::vector<pb::Reply> replies = co_await peers_.call_all(asked, request);
  const auto is_unproven = [](const Answer& it) { return it.held() && it.digest().empty(); };
  for (size_t i = 0; i < asked.size(); ++i) {
    if (std::ranges::none_of(replies[i].replica_query().answers(), is_unproven))
      add_reply(result, scrub_, asked[i], replies[i], {});
  }
  co_return result.findings.front();
}

Task<Finding> ReplicaQuery::confirm(Finding verified) {
  pb::Request request;
  *request.mutable_replica_query()->add_keys() = encode(verified.key);
  const std::vector<Holder> holders = std::exchange(verified.holders, {});
  std::vector<PoolNodeId> asked;
  asked.reserve(holders.size());
  for (const Holder& holder : holders) asked.push_back(holder.version.node);
  const std::vector<pb::Reply> replies = co_await peers_.call_all(asked, request);
  for (size_t i = 0; i < holders.size(); ++i) {
    QueryResult again{.findings = {{.key = verified.key, .generation = holders[i].generation}}};
    add_reply(again, scrub_, asked[i], replies[i], {});
    for (const Holder& now : again.findings.front().holders) {
      if (now.version.run != holders[i].version.run) continue;
      Holder& holder = verified.holders.emplace_back(holders[i]);
      holder.original &= now.original;
      holder.outgoing |= now.outgoing;
      holder.whole &= now.whole;
    }
  }
  co_return verified;
}

Task<pb::Reply> ReplicaReporter::answer(InventoryVersion caller, pb::ReplicaQuery query) {
  if (query.has_pass_on_to()) co_return co_await pass_on(caller, std::move(query));
  std::vector<OwnDigests> digests;
  for (int i = 0; query.verify() && i < query.keys_size(); ++i) {
    auto copy = co_await scrub_.read_verified(decode(query.keys(i)), SegmentStore::Cache::bypassed);
    // A forgery can arrive as a copy with holes, which its sender then fills.
    const SegmentKey key = decode(query.keys(i));
    const bool is_real = copy && (!copy->holes().empty() ||
                                  is_as_signed(peers_.signer(), key.owner, key.name, *copy));
    OwnDigests& own = digests.emplace_back();
    if (!is_real) continue;
    if (query.is_packed() || !copy->omitted_offsets().empty())
      own.summary = proven_summary(key.name, *copy);
    own.all = digest_without(query, std::move(*copy));
  }
  // A copy that is about to be durable would otherwise be made a third time.
  const auto is_pending = [&](const auto& key) { return store_.is_pending(decode(key)); };
  if (std::ranges::any_of(query.keys(), is_pending)) co_await journal_.durable();

  pb::Reply reply;
  pb::ReplicaQueryReply& said = *reply.mutable_replica_query();
  said.set_leaving(membership_.leaving());
  // A node that has lost its disk keeps room for these, and may ask before it has been missed here.
  said.set_single_copy_bytes(replicas_.single_copy_bytes(caller));
  said.set_overdue_bytes(rebalancer_.overdue_bytes());
  said.set_refilling(state_.recovery_phase() != pb::WHOLE);
  said.set_room_bytes(said.leaving() ? 0 : grants_.room());
  said.set_used_bytes(said.leaving() ? 0 : store_.used());
  for (const PoolNodeId peer : peers_.all()) {
    const std::optional<InventoryVersion> version = peers_.version_of(peer);
    if (!version || !query.wants_reached()) continue;
    pb::Reached& reached = *said.add_reached();
    reached.set_node(std::to_underlying(peer));
    reached.mutable_version()->set_run(version->run);
    reached.mutable_version()->set_revision(version->revision);
  }
  for (const auto& key : query.keys()) *said.add_answers() = answer_for(decode(key));
  for (int i = 0; i < std::ssize(digests); ++i) {
    said.mutable_answers(i)->set_digest(digests[i].all);
    said.mutable_answers(i)->set_summary_digest(digests[i].summary);
  }
  for (int i = 0; i < std::min(query.keys_size(), query.needed_slots_size()); ++i) {
    const SegmentKey key = decode(query.keys(i));
    const StoredSegment* own = store_.find(key);
    if (own && !own->release.empty() && own->needed_slots() < query.needed_slots(i) &&
        std::cmp_less(i, tuning::kSegmentsPerReplicaQuery))
      *said.mutable_answers(i)->mutable_release() = store_.release_of(key, *own);
  }
  // A third copy that has missed a refill still has its partner, and would never ask by itself.
  for (int i = 0; i < std::min(query.keys_size(), query.generations_size()); ++i) {
    const SegmentKey key = decode(query.keys(i));
    const StoredSegment* own = store_.find(key);
    if (own && own->generation < decode(query.generations(i)))
      replicas_.update(key, kPartnerUnknown);
  }
  co_return reply;
}

// The answers are the other node's, and the rest is this one's. Without answers, it was not
// reached.
Task<pb::Reply> ReplicaReporter::pass_on(InventoryVersion caller, pb::ReplicaQuery query) {
  const PoolNodeId node{query.pass_on_to()};
  query.clear_pass_on_to();
  query.clear_verify();
  pb::Request request;
  *request.mutable_replica_query() = std::move(query);
  pb::Reply theirs;
  if (peers_.version_of(node)) theirs = co_await peers_.call(node, std::move(request));
  pb::Reply reply = co_await answer(caller, {});
  *reply.mutable_replica_query()->mutable_answers() = theirs.replica_query().answers();
  *reply.mutable_replica_query()->mutable_passed_on_from() = theirs.inventory_version();
  co_return reply;
}

Answer ReplicaReporter::answer_for(SegmentKey key) const {
  Answer answer;
  answer.set_dead(state_.proves_dead(key));
  const StoredSegment* segment = store_.find(key);
  if (!segment || scrub_.awaits_check(key)) return answer;
  answer.set_held(true);
  *answer.mutable_generation() = encode(segment->generation);
  answer.set_original(segment->original);
  answer.set_outgoing(rebalancer_.contains(key));
  answer.set_damage(scrub_.damage(key));
  return answer;
}

}  // namespace tierswap
