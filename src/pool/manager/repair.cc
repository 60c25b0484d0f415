#include "pool/manager/repair.h"

#include <algorithm>

#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr size_t kSegmentsPerSurvey = 256;
constexpr size_t kSegmentsPerTurn = 256;  // Looked at before reads get their turn.
constexpr Duration kLookEvery = 1s;
constexpr Duration kRestBetweenPasses = 200ms;
constexpr Duration kReviewCopiesEvery = 60s;
// After a partition, the lines to the other nodes all come back within this.
constexpr Duration kReconnectTime = 2s;
// How long after asking a node may trim on the answers.
constexpr Duration kAnswersHoldFor = 1s;

// Originals outrank repaired copies, because the owner knows where those are.
auto rank(bool original, PoolNodeId node) { return std::pair(original, node); }
auto rank_of(const Holder& holder) { return rank(holder.original, holder.stamp.node); }

size_t staying_holders(const Finding& finding) {
  return std::ranges::count(finding.holders, false, &Holder::outgoing);
}

std::optional<CopyOrder> order_copies(const ReplicaQuery& survey, const Finding& finding,
                                      size_t copies) {
  CopyOrder order{finding.key, survey.staying, copies};
  for (const Holder& holder : finding.holders) std::erase(order.candidates, holder.stamp.node);
  if (order.candidates.empty()) return {};
  return order;
}

}  // namespace

Task<> Repair::keep_repairing() {
  for (Time reviewed_at{};; co_await node_.peers.changed().wait_for(kLookEvery)) {
    if (node_.peers.reachable().empty()) continue;
    // Whoever is about to trim, counting on a copy that is now outgoing, does so first or not at
    // all.
    if (node_.outgoing.review(node_.loop.now())) co_await node_.loop.sleep(2 * kAnswersHoldFor);

    // A node that has returned may make repaired copies surplus.
    const bool review = reviewed_at <= node_.peers.last_return() ||
                        node_.loop.now() > reviewed_at + kReviewCopiesEvery;
    const auto out_of_date = [this](InventoryVersion partner) { return is_out_of_date(partner); };
    if (reviewed_at <= node_.peers.last_return()) have_own_copies_reviewed();
    if (review) reviewed_at = node_.loop.now();
    if (review || !node_.outgoing.empty() ||
        std::ranges::any_of(node_.partners.stamps_in_use(), out_of_date)) {
      co_await pass(review);
      co_await node_.loop.sleep(kRestBetweenPasses);
    }
  }
}

// A node may have returned to the takers of those copies before it did to this one, which then made
// some too many. A new stamp makes them look again.
void Repair::have_own_copies_reviewed() {
  if (std::exchange(reviewed_bytes_, repaired_bytes()) < repaired_bytes())
    node_.peers.revise_own_stamp();
}

Task<> Repair::pass(bool with_repaired_copies) {
  std::vector<SegmentKey> keys;
  size_t seen = 0;
  for (auto key = node_.store.first_after({}); key; key = node_.store.first_after(key)) {
    const StoredSegment* segment = node_.store.find(*key);
    if (segment && (node_.outgoing.contains(*key) || (with_repaired_copies && !segment->original) ||
                    is_out_of_date(node_.partners.of(*key)))) {
      keys.push_back(*key);
    }
    if (keys.size() == kSegmentsPerSurvey) co_await settle(std::exchange(keys, {}));
    if (++seen % kSegmentsPerTurn == 0) co_await node_.loop.yield();
  }
  if (!keys.empty()) co_await settle(std::move(keys));
}

bool Repair::is_out_of_date(InventoryVersion partner) const {
  if (partner.run == 0) return true;
  if (const auto stamp = node_.peers.stamp_of(partner.node)) return *stamp != partner;
  return !node_.peers.present().contains(partner.node);
}

Task<> Repair::settle(std::vector<SegmentKey> keys) {
  const ReplicaQuery found = co_await survey(node_, scrub_, std::move(keys));
  std::vector<CopyOrder> orders;
  for (const Finding& finding : found.findings) {
    if (!node_.store.find(finding.key)) continue;
    if (finding.dead) {
      rare_path<"repair: a dead segment was dropped">();
      node_.store.drop(finding.key);
    } else if (auto order = node_.outgoing.contains(finding.key) ? hand_over(found, finding)
                                                                 : keep_paired(found, finding)) {
      order->preferred = node_.outgoing.destination(finding.key);
      order->is_needed = finding.holders.empty() || node_.outgoing.must_go(finding.key);
      orders.push_back(std::move(*order));
    }
  }
  const auto takers = co_await copier_.run(orders);
  for (size_t i = 0; i < orders.size(); ++i) {
    if (takers[i].empty()) continue;
    node_.partners.update(orders[i].key, takers[i].front());
    node_.outgoing.note_handed_over(orders[i].key);
  }
}

std::optional<CopyOrder> Repair::keep_paired(const ReplicaQuery& survey, const Finding& finding) {
  if (is_surplus(survey, finding)) {
    rare_path<"repair: a third copy was trimmed">();
    give_up_copy(finding);
  } else if (!finding.holders.empty()) {
    const auto lasting = [](const Holder& it) { return std::pair(!it.outgoing, rank_of(it)); };
    node_.partners.update(finding.key, std::ranges::max(finding.holders, {}, lasting).stamp);
  } else if (!may_yet_answer(node_.partners.of(finding.key), survey.in_doubt)) {
    node_.partners.update(finding.key, kNoPartner);
    return order_copies(survey, finding, 1);
  }
  return {};
}

// The copy here goes in a later pass, once two nodes say that they hold theirs. Of two nodes that
// give a segment away together, at least one sees that of the other: each said so before it asked.
std::optional<CopyOrder> Repair::hand_over(const ReplicaQuery& survey, const Finding& finding) {
  if (staying_holders(finding) < 2) {
    if (may_yet_answer(node_.partners.of(finding.key), survey.in_doubt)) return {};
    return order_copies(survey, finding, 2 - staying_holders(finding));
  }
  give_up_copy(finding);
  return {};
}

// A copy's rank never changes. Of all the copies that are ever trimmed, the highest saw two that
// outrank it; those two are never trimmed. So this is safe however many nodes do it at once.
bool Repair::is_surplus(const ReplicaQuery& survey, const Finding& finding) const {
  const auto own = rank(node_.store.find(finding.key)->original, node_.membership.self());
  const auto outranks = [&](const Holder& it) { return !it.outgoing && rank_of(it) > own; };
  return std::ranges::count_if(finding.holders, outranks) >= 2 &&
         node_.loop.now() <= survey.asked_at + kAnswersHoldFor;
}

bool Repair::may_yet_answer(InventoryVersion partner, const std::set<PoolNodeId>& in_doubt) const {
  if (partner == kNoPartner) return false;
  if (partner == kPartnerUnknown ? !in_doubt.empty() : in_doubt.contains(partner.node)) {
    return true;
  }
  const bool partner_answered = partner != kPartnerUnknown && node_.peers.stamp_of(partner.node);
  return !partner_answered && node_.loop.now() < node_.peers.last_return() + kReconnectTime;
}

// Copies with the same bad blocks count as holders, so that no more of them are made. They cannot
// replace this one, whose blocks may read right again at any time.
void Repair::give_up_copy(const Finding& finding) {
  const auto replaces_ours = [](const Holder& it) { return it.whole && !it.outgoing; };
  if (std::ranges::count_if(finding.holders, replaces_ours) < 2) {
    rare_path<"repair: a damaged copy is kept">();
    return;
  }
  node_.outgoing.note_given_up(finding.key);
  node_.store.drop(finding.key);
  node_.peers.revise_own_stamp();
}

}  // namespace tierswap
