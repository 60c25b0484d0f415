#include "pool/repair/repair.h"

#include <algorithm>

#include "base/rare_path.h"
#include "io/gather.h"
#include "pool/repair/tuning.h"

namespace tierswap {
namespace {

// Within a generation, originals outrank repaired copies, because the owner knows where those are.
auto rank(Serial generation, bool original, PoolNodeId node) {
  return std::tuple(generation, original, node);
}
auto rank_of(const Holder& it) { return rank(it.generation, it.original, it.version.node); }

// The holder that is least likely to give up its copy. There must be one.
InventoryVersion best_partner(const std::vector<Holder>& holders) {
  const auto lasting = [](const Holder& it) { return std::pair(!it.outgoing, rank_of(it)); };
  return std::ranges::max(holders, {}, lasting).version;
}

bool is_behind(const Finding& finding, const std::vector<Holder>& holders) {
  return std::ranges::any_of(holders,
                             [&](const Holder& it) { return it.generation > finding.generation; });
}

size_t staying_holders(const Finding& finding) {
  return std::ranges::count(finding.holders, false, &Holder::outgoing);
}

std::optional<CopyOrder> order_copies(const QueryResult& result, const Finding& finding,
                                      size_t copies) {
  CopyOrder order{finding.key, finding.generation, result.staying, copies, finding.behind};
  for (const Holder& holder : finding.holders) std::erase(order.candidates, holder.version.node);
  if (order.candidates.empty()) return {};
  return order;
}

}  // namespace

Task<> Repair::repair_loop() {
  for (Time reviewed_at{};; co_await peers_.changed().wait_for(tuning::kRepairCheckInterval)) {
    if (peers_.reachable().empty()) continue;
    const bool was_moving = !rebalancer_.empty();
    const bool has_chosen = rebalancer_.review(loop_.now());
    // A move that is given up may have made a third copy. A new version makes its holder ask again.
    if (was_moving && (has_chosen || rebalancer_.empty())) peers_.raise_own_version();
    // A peer may be about to delete its third copy, counting on one here that is now outgoing. Its
    // answers expire during this wait.
    if (has_chosen) co_await loop_.sleep(2 * tuning::kReplicaAnswerLifetime);

    // A node that has returned may make repaired copies surplus.
    const bool review = reviewed_at <= peers_.last_return() ||
                        loop_.now() > reviewed_at + tuning::kSurplusCheckInterval;
    const auto out_of_date = [this](InventoryVersion partner) { return is_out_of_date(partner); };
    if (reviewed_at <= peers_.last_return()) have_own_copies_reviewed();
    if (review) reviewed_at = loop_.now();
    if (review || !rebalancer_.empty() || !unreached_borrowers_.empty() ||
        std::ranges::any_of(replicas_.versions_in_use(), out_of_date)) {
      for (bool again = true; again;) {
        const size_t asked = peers_.reachable().size();
        co_await pass(review, &Repair::settle);
        again = co_await pause_after_pass(asked);
      }
    }
  }
}

// A disk that hangs holds up the loop above, perhaps for ever. The operator then needs to know
// whether this node has an only copy, which the peers' answers alone can show.
void Repair::recount_while_disk_hangs() {
  if (recounting_.size() == 0) recounting_.spawn(recount_loop());
}

Task<> Repair::recount_loop() {
  while (disk_watch_.reads_hang() || disk_watch_.syncs_hang()) {
    co_await pass(/*with_repaired_copies=*/false, &Repair::recount);
    co_await loop_.sleep(tuning::kRecountInterval);
  }
  for (const SegmentKey key : std::exchange(superseded_, {}))
    replicas_.update(key, kPartnerUnknown);  // See keep_paired().
}

// A copy with holes does not count: it may have been made from what this disk failed to read.
Task<> Repair::recount(std::vector<SegmentKey> keys) {
  QueryResult found = co_await query_.ask(std::move(keys));
  for (Finding& finding : found.findings) {
    std::erase_if(finding.holders, [](const Holder& it) { return !it.whole; });
    const StoredSegment* own = store_.find(finding.key);
    if (finding.dead) {
      store_.drop(finding.key);
    } else if (own && own->generation == finding.generation && !finding.holders.empty()) {
      replicas_.update(finding.key, best_partner(finding.holders));
      if (is_behind(finding, finding.holders)) superseded_.insert(finding.key);
    }
  }
}

// A first pass may begin before all living peers have answered, and then copies nothing. A node
// that keeps restarting may not live through the pause, so it passes again as soon as another
// answers.
Task<bool> Repair::pause_after_pass(size_t asked) {
  const Time end = loop_.now() + tuning::kRepairPassDelay;
  while (loop_.now() < end) {
    if (peers_.has_waited_in_earlier_runs() && peers_.reachable().size() > asked) co_return true;
    co_await peers_.changed().wait(end);
  }
  co_return false;
}

// The holders of the copies that this node made may have seen an absent node return before this one
// did, and so before those copies became surplus. A new inventory version makes them check again.
void Repair::have_own_copies_reviewed() {
  if (std::exchange(reviewed_bytes_, repaired_bytes()) < repaired_bytes())
    peers_.raise_own_version();
}

void Repair::note_borrower(OwnerId owner) {
  const auto reached = reached_at_.find(owner);
  if (store_.used_by(owner) > 0 && (reached == reached_at_.end() ||
                                    loop_.now() > reached->second + tuning::kBorrowerIsCutOffAfter))
    unreached_borrowers_.insert(owner);
}

std::optional<OwnerId> Repair::owner_of_disputed_segment() const {
  return disputed_ && store_.find(*disputed_) ? std::optional(disputed_->owner) : std::nullopt;
}

std::optional<PoolNodeId> Repair::node_of_protocol_6() const {
  for (const PoolNodeId node : peers_.all()) {
    if (!peers_.takes_packed_copies(node)) return node;
  }
  return {};
}

Task<> Repair::pass(bool with_repaired_copies, Task<> (Repair::*handle)(std::vector<SegmentKey>)) {
  std::vector<SegmentKey> keys;
  size_t seen = 0;
  const std::set<OwnerId> borrowers = std::exchange(unreached_borrowers_, {});
  for (auto key = store_.first_after({}); key; key = store_.first_after(key)) {
    const StoredSegment* segment = store_.find(*key);
    if (segment &&
        (rebalancer_.contains(*key) || borrowers.contains(key->owner) ||
         (with_repaired_copies && !segment->original) ||
         (is_out_of_date(replicas_.of(*key)) && !replicas_.owner_vouches_for_partner(*key)))) {
      keys.push_back(*key);
    }
    if (keys.size() == tuning::kSegmentsPerReplicaQuery)
      co_await (this->*handle)(std::exchange(keys, {}));
    if (++seen % tuning::kRepairSegmentsPerYield == 0) co_await loop_.yield();
  }
  if (!keys.empty()) co_await (this->*handle)(std::move(keys));
}

bool Repair::is_out_of_date(InventoryVersion partner) const {
  if (partner.run == 0) return true;
  if (const auto version = peers_.version_of(partner.node)) return *version != partner;
  if (peers_.present().contains(partner.node)) return false;
  const auto hearsay = peers_.hearsay_of(partner.node);
  return !hearsay || hearsay->version != partner;
}

Task<> Repair::settle(std::vector<SegmentKey> keys) {
  const QueryResult found = co_await query_.ask(std::move(keys));
  std::vector<CopyOrder> orders;
  std::vector<SegmentKey> spare_copies;
  for (const Finding& finding : found.findings) {
    if (!store_.find(finding.key)) continue;
    if (finding.damaged_ahead) replicas_.note_outdated(finding.key, *finding.damaged_ahead);
    if (finding.dead) {
      rare_path<"repair: a dead segment was dropped">();
      store_.drop(finding.key);
    } else if (!store_.is_at_rest(finding.key, finding.generation)) {
      continue;  // The answers are about a former generation. The refill has chosen a partner.
    } else if (can_spare(finding)) {
      spare_copies.push_back(finding.key);
    } else if (auto order = rebalancer_.contains(finding.key) ? hand_over(found, finding)
                                                              : keep_paired(found, finding)) {
      if (!order->preferred) order->preferred = rebalancer_.destination(finding.key);
      order->is_needed = finding.holders.empty() || rebalancer_.must_go(finding.key);
      orders.push_back(std::move(*order));
    }
  }
  const auto targets = co_await copier_.run(orders);
  for (size_t i = 0; i < orders.size(); ++i) {
    if (targets[i].empty() || !store_.is_at_rest(orders[i].key, orders[i].generation)) continue;
    replicas_.update(orders[i].key, targets[i].front());
    rebalancer_.note_handed_over(orders[i].key);
  }
  for (auto next = spare_copies.begin(); next != spare_copies.end();) {
    std::vector<Task<Done>> window;
    while (next != spare_copies.end() && window.size() < tuning::kVerifiedSegmentsAtOnce)
      window.push_back(trim(*next++));
    co_await gather(std::move(window));
  }
}

// The other two copies may have bad blocks that no scrub has found yet, and this one may be what
// would mend them. So their nodes read them first.
Task<Done> Repair::trim(SegmentKey key) {
  const QueryResult verified = co_await query_.ask(std::vector{key}, true);
  const Finding& finding = verified.findings.front();
  if (!store_.is_at_rest(key, finding.generation)) co_return {};
  const auto counts = [](const Holder& it) { return !it.outgoing && !it.differs; };
  const size_t equal = std::ranges::count_if(finding.holders, counts);
  if (can_spare(finding) && equal < 2 && rebalancer_.must_go(key)) {
    // Without a verified query, hand_over() takes the differing copies for good ones.
    std::vector<CopyOrder> orders;
    if (auto order = order_copies(verified, finding, 2 - equal))
      orders.push_back(std::move(*order));
    // A node of protocol 6 cannot show that a copy differs only in how it is packed.
    if (orders.empty() && !node_of_protocol_6()) disputed_ = key;
    co_await copier_.run(std::move(orders));
  } else if (can_spare(finding)) {
    co_await give_up_once_confirmed(finding);
  } else if (!rebalancer_.contains(key)) {
    std::ignore = keep_paired(verified, finding);  // The next pass makes any copy that is due.
  }
  co_return {};
}

// Reading takes time, and this node may have been paused or suspended since, so the copy goes only
// on answers that are fresh. A copy that must move allows more time at each try, for a slow link. A
// third one cannot, since the others rely on kReplicaAnswerLifetime.
Task<> Repair::give_up_once_confirmed(Finding finding) {
  const bool is_moving = rebalancer_.contains(finding.key);
  for (Duration patience = tuning::kReplicaAnswerLifetime;; patience *= 2) {
    const BootTime asked_at = loop_.boot_time();
    finding = co_await query_.confirm(std::move(finding));
    if (!store_.is_at_rest(finding.key, finding.generation) || !can_spare(finding)) co_return;
    if (is_moving != rebalancer_.contains(finding.key)) co_return;
    if (loop_.boot_time() - asked_at <= patience) break;
    if (!is_moving) co_return;
  }
  rare_path<"repair: a third copy was trimmed">();
  give_up_copy(finding);
}

std::optional<CopyOrder> Repair::keep_paired(const QueryResult& result, const Finding& finding) {
  const std::vector<Holder>& holders =
      finding.holders.empty() ? finding.distant_holders : finding.holders;
  if (!holders.empty()) {
    // A copy that has missed a refill is asked about until it has been replaced, or is a third.
    replicas_.update(finding.key, is_behind(finding, holders)
                                      ? kPartnerUnknown
                                      : partner_to_watch(result, finding, holders));
  } else if (finding.is_distant_behind && replicas_.of(finding.key) == kPartnerUnknown) {
    replicas_.update(finding.key,
                     kNoPartner);  // Its host may be carrying the refill there just now.
  } else if (!may_yet_answer(replicas_.of(finding.key), result.in_doubt) &&
             !replicas_.owner_vouches_for_partner(finding.key)) {
    replicas_.update(finding.key, kNoPartner);
    return order_copies(result, finding, 1);
  }
  return {};
}

// A copy that is needed only because another is outgoing must hear if that move is given up. A node
// that drains gives none up.
InventoryVersion Repair::partner_to_watch(const QueryResult& result, const Finding& finding,
                                          const std::vector<Holder>& holders) const {
  const auto own = rank(finding.generation, store_.find(finding.key)->original, membership_.self());
  const auto outranks = [&](const Holder& it) {
    return rank_of(it) > own && std::ranges::count(result.staying, it.version.node) > 0;
  };
  const auto moving =
      std::ranges::find_if(holders, [&](const Holder& it) { return it.outgoing && outranks(it); });
  const bool may_be_third =
      moving != holders.end() && std::ranges::count_if(holders, outranks) >= 2;
  return may_be_third ? moving->version : best_partner(holders);
}

// The copy here goes in a later pass, once two nodes say that they hold theirs.
std::optional<CopyOrder> Repair::hand_over(const QueryResult& result, const Finding& finding) {
  if (may_yet_answer(replicas_.of(finding.key), result.in_doubt)) return {};
  return order_copies(result, finding, 2 - staying_holders(finding));
}

// Of two nodes that give a segment away together, at least one sees that of the other: each said so
// before it asked.
bool Repair::can_spare(const Finding& finding) const {
  return rebalancer_.contains(finding.key) ? staying_holders(finding) >= 2 : is_surplus(finding);
}

// A copy's rank never falls. Of all the copies that are ever deleted as surplus, the highest saw
// two that outrank it, and those two are never deleted. So this is safe however many nodes do it at
// once.
bool Repair::is_surplus(const Finding& finding) const {
  const auto own = rank(finding.generation, store_.find(finding.key)->original, membership_.self());
  const auto outranks = [&](const Holder& it) { return !it.outgoing && rank_of(it) > own; };
  return std::ranges::count_if(finding.holders, outranks) >= 2;
}

bool Repair::may_yet_answer(InventoryVersion partner, const std::set<PoolNodeId>& in_doubt) const {
  if (partner == kNoPartner) return false;
  if (partner == kPartnerUnknown ? !in_doubt.empty() : in_doubt.contains(partner.node)) {
    return true;
  }
  const bool partner_answered = partner != kPartnerUnknown && peers_.version_of(partner.node);
  return !partner_answered && !peers_.has_waited_in_earlier_runs() &&
         loop_.now() < peers_.last_return() + tuning::kPeerReconnectTime;
}

// Copies with the same holes count as holders, so that no more of them are made. They cannot
// replace this one, whose blocks may read right again at any time.
void Repair::give_up_copy(const Finding& finding) {
  const auto replaces_ours = [](const Holder& it) { return it.whole && !it.outgoing; };
  if (std::ranges::count_if(finding.holders, replaces_ours) < 2) {
    rare_path<"repair: a damaged copy is kept">();
    replicas_.update(finding.key, best_partner(finding.holders));
    return;
  }
  rebalancer_.note_given_up(finding.key);
  store_.drop(finding.key);
  peers_.raise_own_version();
}

}  // namespace tierswap
