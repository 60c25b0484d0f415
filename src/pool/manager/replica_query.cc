#include "pool/manager/replica_query.h"

#include <algorithm>

namespace tierswap {
namespace {

using Answer = pb::InquiryReply::Answer;

void take_in(ReplicaQuery& survey, const Scrub& scrub, PoolNodeId peer, const pb::Reply& reply) {
  const pb::InquiryReply& said = reply.inquiry();
  if (!reply.has_inquiry() || !std::cmp_equal(said.answers_size(), survey.findings.size())) return;
  survey.in_doubt.erase(peer);
  if (!said.leaving()) survey.staying.push_back(peer);
  for (int i = 0; i < said.answers_size(); ++i) {
    Finding& finding = survey.findings[i];
    const Answer& answer = said.answers(i);
    finding.dead = finding.dead || answer.dead();
    if (answer.held() && (answer.damage() == 0 || answer.damage() == scrub.damage(finding.key))) {
      finding.holders.push_back({decode(peer, reply.stamp()), answer.original(), answer.outgoing(),
                                 answer.damage() == 0});
    }
  }
}

Answer answer_for(const Holdings& node, const Scrub& scrub, SegmentKey key) {
  Answer answer;
  answer.set_dead(node.state.proves_dead(key));
  const StoredSegment* segment = node.store.find(key);
  if (!segment || scrub.awaits_verdict(key)) return answer;
  answer.set_held(true);
  answer.set_original(segment->original);
  answer.set_outgoing(node.outgoing.contains(key));
  answer.set_damage(scrub.damage(key));
  return answer;
}

}  // namespace

Task<ReplicaQuery> survey(Holdings& node, const Scrub& scrub, std::vector<SegmentKey> keys) {
  ReplicaQuery result{.asked_at = node.loop.now(), .in_doubt = node.peers.present()};
  pb::Request request;
  for (const SegmentKey key : keys) {
    *request.mutable_inquiry()->add_keys() = encode(key);
    result.findings.push_back({.key = key, .dead = node.state.proves_dead(key)});
  }
  const std::vector<PoolNodeId> asked = node.peers.reachable();
  const std::vector<pb::Reply> replies = co_await node.peers.call_all(asked, request);
  for (size_t i = 0; i < asked.size(); ++i) take_in(result, scrub, asked[i], replies[i]);
  co_return result;
}

Task<pb::Reply> answer_inquiry(Holdings& node, const Scrub& scrub, pb::Inquiry inquiry) {
  // A copy that is about to be durable would otherwise be made a third time.
  const auto is_staged = [&](const auto& key) { return node.store.is_staged(decode(key)); };
  if (std::ranges::any_of(inquiry.keys(), is_staged)) co_await node.journal.durable();

  pb::Reply reply;
  pb::InquiryReply& said = *reply.mutable_inquiry();
  said.set_leaving(node.membership.leaving());
  said.set_single_copy_bytes(node.partners.single_copy_bytes());
  said.set_overdue_bytes(node.outgoing.overdue_bytes());
  said.set_refilling(node.state.recovery_phase() != pb::WHOLE);
  said.set_room_bytes(said.leaving() ? 0 : node.grants.room());
  said.set_used_bytes(said.leaving() ? 0 : node.store.used());
  for (const auto& key : inquiry.keys()) *said.add_answers() = answer_for(node, scrub, decode(key));
  co_return reply;
}

}  // namespace tierswap
