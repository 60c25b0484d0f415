#include "manager/survey.h"

#include <algorithm>

#include "io/gather.h"

namespace tierswap {
namespace {

void take_in(Survey& survey, PoolNodeId peer, const pb::Reply& reply) {
  const pb::InquiryReply& said = reply.inquiry();
  if (!reply.has_inquiry() || !std::cmp_equal(said.answers_size(), survey.findings.size())) return;
  survey.in_doubt.erase(peer);
  if (!said.leaving()) survey.staying.push_back(peer);
  for (int i = 0; i < said.answers_size(); ++i) {
    Finding& finding = survey.findings[i];
    if (said.answers(i) == pb::InquiryReply::DEAD) {
      finding.dead = true;
    } else if (said.answers(i) != pb::InquiryReply::ABSENT) {
      finding.holders.push_back({.stamp = decode(peer, reply.stamp()),
                                 .original = said.answers(i) == pb::InquiryReply::ORIGINAL,
                                 .leaving = said.leaving()});
    }
  }
}

pb::InquiryReply::Answer answer_for(const Holdings& node, const Scrub& scrub, SegmentKey key) {
  if (node.state.proves_dead(key)) return pb::InquiryReply::DEAD;
  const StoredSegment* segment = node.store.find(key);
  if (!segment || scrub.is_damaged(key)) return pb::InquiryReply::ABSENT;
  return segment->original ? pb::InquiryReply::ORIGINAL : pb::InquiryReply::REPAIRED;
}

}  // namespace

Task<Survey> survey(Holdings& node, std::vector<SegmentKey> keys) {
  Survey result{.asked_at = node.loop.now(), .in_doubt = node.peers.present()};
  pb::Request request;
  for (const SegmentKey key : keys) {
    *request.mutable_inquiry()->add_keys() = encode(key);
    result.findings.push_back({.key = key, .dead = node.state.proves_dead(key)});
  }
  const std::vector<PoolNodeId> asked = node.peers.reachable();
  std::vector<Task<pb::Reply>> calls;
  for (const PoolNodeId peer : asked) calls.push_back(node.peers.call(peer, request));
  const std::vector<pb::Reply> replies = co_await gather(std::move(calls));
  for (size_t i = 0; i < asked.size(); ++i) take_in(result, asked[i], replies[i]);
  co_return result;
}

Task<pb::Reply> answer_inquiry(Holdings& node, const Scrub& scrub, pb::Inquiry inquiry) {
  // A copy that is about to be durable would otherwise be made a third time.
  const auto is_staged = [&](const auto& key) { return node.store.is_staged(decode(key)); };
  if (std::ranges::any_of(inquiry.keys(), is_staged)) co_await node.journal.durable();

  pb::Reply reply;
  reply.mutable_inquiry()->set_leaving(node.membership.leaving());
  reply.mutable_inquiry()->set_single_copy_bytes(node.partners.single_copy_bytes());
  for (const pb::SegmentKey& key : inquiry.keys()) {
    reply.mutable_inquiry()->add_answers(answer_for(node, scrub, decode(key)));
  }
  co_return reply;
}

}  // namespace tierswap
