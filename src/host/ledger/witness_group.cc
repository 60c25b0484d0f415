#include "host/ledger/witness_group.h"

#include <boost/container/small_vector.hpp>

#include "format/checksum.h"
#include "format/plain.h"
#include "host/ledger/tuning.h"

namespace tierswap {
namespace {

const pb::Witness* find_in(const pb::WitnessSet& set, PoolNodeId node) {
  const auto found =
      std::ranges::find(set.witnesses(), std::to_underlying(node), &pb::Witness::node);
  return found == set.witnesses().end() ? nullptr : &*found;
}

// BEQUEST_SHOWS_A_LATER_FENCE: a witness that was fenced beyond its head names no boot there.
bool has_all_of(const pb::Bequest& bequest, const pb::Witness& named) {
  return std::ranges::any_of(bequest.witnesses(), [&](const pb::Witness& it) {
    return it.node() == named.node() && it.disk() == named.disk() && it.boot() != 0;
  });
}

// Rendezvous hashing spreads the hosts evenly. The present witnesses come first.
std::vector<Link> by_preference(const PoolLinks& links, const pb::WitnessSet& present) {
  std::vector<Link> sorted = links.all();
  std::ranges::sort(sorted, {}, [&](const Link& link) {
    const std::array<uint32_t, 2> pair{host_of(links.owner()), link->member.id()};
    return std::pair(!find_in(present, link->id()), checksum(view_of(pair)));
  });
  return sorted;
}

template <class T>
T lowest() {
  if constexpr (std::is_integral_v<T>) {
    return 0;
  } else {
    return T::min();
  }
}

}  // namespace

// The highest value that all of some quorum have reached.
template <class Value>
auto WitnessGroup::reached_by(Quorum quorum, Value value) const {
  using T = decltype(value(nodes_.begin()->second));
  const auto in = [&](const pb::WitnessSet& set) {
    boost::container::small_vector<T, 2 * tuning::kWitnessesPerHost> values;
    for (const auto& [id, link] : nodes_) {
      // RECEIPT_NAMES_THE_BOOT
      if (quorum <= Quorum::any_two || link.is_named_by(set)) values.push_back(value(link));
    }
    const size_t needed = quorum == Quorum::any_one   ? 1
                          : quorum == Quorum::any_two ? 2
                          : quorum == Quorum::three   ? tuning::kWitnessesPerDrop
                          : quorum == Quorum::roll_call && set.is_pool_of_two()
                              ? 1
                              : set.witnesses().size() / 2 + 1;
    std::ranges::sort(values, std::greater());
    return values.size() < needed ? lowest<T>() : values[needed - 1];
  };
  const T current = in(sets_.current());
  // BOTH_SETS_WHILE_IN_DOUBT
  return sets_.has_proposed() ? std::min(current, in(sets_.proposed())) : current;
}

LedgerMarks WitnessGroup::marks_of(Quorum quorum) const {
  const auto of = [&](auto LedgerMarks::* mark) {
    return reached_by(quorum, [mark](const WitnessLink& link) { return link.marks().*mark; });
  };
  return {of(&LedgerMarks::head), of(&LedgerMarks::catalog), of(&LedgerMarks::manifest),
          of(&LedgerMarks::answered_at), of(&LedgerMarks::asked_at)};
}

bool WitnessGroup::holds_for(Quorum quorum, bool (WitnessLink::*holds)() const) const {
  return reached_by(quorum, [holds](const WitnessLink& link) { return (link.*holds)(); });
}

bool WitnessGroup::responds(Quorum quorum) const {
  return reached_by(
      quorum, [quorum](const WitnessLink& it) { return it.responds(quorum != Quorum::majority); });
}

bool WitnessGroup::is_fit(WitnessLink& link) {
  const Duration patience =
      responds(Quorum::three) ? tuning::kReplaceWitnessAfter : tuning::kRecordRetryDelay;
  return link.failing_for() < patience && link.link()->member.state() == pb::PoolMember::ACTIVE;
}

void WitnessGroup::review_links(bool everyone) {
  std::erase_if(nodes_,
                [this](const auto& it) { return links_.find(it.first) != it.second.link(); });
  size_t fit = 0;
  for (const Link& link : by_preference(links_, latest())) {
    if (everyone || fit < tuning::kWitnessesPerHost || find_in(sets_.current(), link->id())) {
      fit += is_fit(nodes_.try_emplace(link->id(), loop_, links_, link, source_).first->second);
    } else {
      nodes_.erase(link->id());
    }
  }
  send_what_is_wanted();
}

void WitnessGroup::send_what_is_wanted() {
  for (auto& [id, link] : nodes_) link.send_what_is_wanted();
}

void WitnessGroup::read_again() {
  for (auto& [id, link] : nodes_) link.read_again();
}

// A witness that fails stays until another can take its place, so a set does not shrink to the few
// nodes that a host happens to reach. One that drains stays only while the set needs two.
std::optional<pb::WitnessSet> WitnessGroup::better_set() {
  const pb::WitnessSet& present = sets_.current();
  if (sets_.has_proposed()) return {};
  std::multimap<int, pb::Witness> ranked;
  enum Rank : uint8_t { kFit, kFailing, kDraining };
  for (const Link& link : by_preference(links_, present)) {
    const auto node = nodes_.find(link->id());
    const pb::Witness* heard = node == nodes_.end() ? nullptr : node->second.witness();
    if (heard && is_fit(node->second)) {
      ranked.emplace(kFit, *heard);
    } else if (const pb::Witness* named = find_in(present, link->id())) {
      ranked.emplace(link->member.state() == pb::PoolMember::ACTIVE ? kFailing : kDraining,
                     heard ? *heard : *named);
    }
  }
  pb::WitnessSet set;
  for (const auto& [rank, witness] : ranked) {
    if (std::cmp_less(set.witnesses_size(), rank == kDraining ? 2 : tuning::kWitnessesPerHost))
      *set.add_witnesses() = witness;
  }
  const auto is_present = [&](const pb::Witness& witness) {
    const pb::Witness* named = find_in(present, PoolNodeId{witness.node()});
    return named && named->boot() == witness.boot();
  };
  set.set_is_pool_of_two(links_.all().size() == 2);
  const bool is_same = set.is_pool_of_two() == present.is_pool_of_two() &&
                       set.witnesses_size() == present.witnesses_size() &&
                       std::ranges::all_of(set.witnesses(), is_present);
  if (is_same || set.witnesses_size() < 2) return {};
  return set;
}

bool WitnessGroup::propose(Serial number) {
  std::optional<pb::WitnessSet> set = better_set();
  if (!set) return false;
  *set->mutable_number() = encode(number);
  *sets_.mutable_proposed() = std::move(*set);
  return true;
}

void WitnessGroup::propose_empty_set(Serial number) {
  sets_.clear_proposed();
  *sets_.mutable_proposed()->mutable_number() = encode(number);
}

void WitnessGroup::adopt_proposal() {
  ensure(sets_.has_proposed(), "only a set that was proposed becomes current");
  *sets_.mutable_current() = sets_.proposed();
  sets_.clear_proposed();
}

std::vector<PoolNodeId> WitnessGroup::unheard_since(BootTime since) const {
  std::vector<PoolNodeId> unheard;
  for (const Link& link : links_.all()) {
    const auto node = nodes_.find(link->id());
    if (node == nodes_.end() || node->second.marks().asked_at < since)
      unheard.push_back(link->id());
  }
  return unheard;
}

size_t WitnessGroup::count_lost(const pb::Bequest& bequeathed) const {
  return std::ranges::count_if(sets_.current().witnesses(), [&](const pb::Witness& named) {
    if (has_all_of(bequeathed, named)) return false;
    const auto node = nodes_.find(PoolNodeId{named.node()});
    return node == nodes_.end() ||
           (node->second.witness() && node->second.witness()->disk() != named.disk());
  });
}

}  // namespace tierswap
