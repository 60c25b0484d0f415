#include "pool/witness/ledger_repair.h"

#include <algorithm>
#include <ranges>

#include "base/rare_path.h"
#include "format/bequest.h"
#include "format/checksum.h"
#include "format/plain.h"
#include "pool/witness/tuning.h"

namespace tierswap {
namespace {

// Nodes take their turns in another order for each host, which spreads the copies.
uint64_t rank_of(PoolNodeId node, OwnerId owner) { return checksum(view_of(node), host_of(owner)); }

pb::Request read_request(OwnerId owner) {
  pb::Request request;
  request.set_owner(std::to_underlying(owner));
  request.mutable_read_ledger();
  return request;
}

}  // namespace

pb::LedgerList LedgerRepair::list() const {
  std::map<OwnerId, pb::LedgerList::Entry> entries;
  for (const auto& [owner, catalog] : state_.catalogs()) {
    if (catalog.matches_digest()) *entries[owner].mutable_catalog() = encode(catalog.number());
  }
  for (const auto& [owner, manifest] : state_.manifests())
    *entries[owner].mutable_manifest() = encode(decode(manifest.number()));
  for (const auto& [owner, bequest] : state_.bequests()) {
    pb::Bequest& listed = *entries[owner].mutable_bequest() = bequest;
    if (!membership_.leaving()) listed.clear_head();
  }
  pb::LedgerList list;
  for (auto& [owner, entry] : entries) {
    entry.set_owner(std::to_underlying(owner));
    *list.add_entries() = std::move(entry);
  }
  return list;
}

Task<LedgerRepair::Survey> LedgerRepair::survey() {
  const std::vector<PoolNodeId> asked = peers_.reachable();
  pb::Request request;
  request.mutable_list_ledgers();
  const std::vector<pb::Reply> replies = co_await peers_.call_all(asked, request);
  Survey found;
  for (size_t i = 0; i < asked.size(); ++i) {
    if (replies[i].has_ledger_list()) found.heard.insert(asked[i]);
    for (const auto& entry :
         replies[i].ledger_list().entries() | std::views::take(tuning::kMaxListedHosts)) {
      found.held[{OwnerId{entry.owner()}, Part::catalog}][asked[i]] = decode(entry.catalog());
      found.held[{OwnerId{entry.owner()}, Part::manifest}][asked[i]] = decode(entry.manifest());
      if (entry.has_bequest()) found.bequests[OwnerId{entry.owner()}][asked[i]] = entry.bequest();
    }
  }
  co_return found;
}

Task<> LedgerRepair::repair_loop() {
  for (;;) {
    co_await loop_.sleep(loop_.jitter(tuning::kLedgerRepairInterval));
    const Survey found = co_await survey();
    earlier_shortages_ = std::exchange(shortages_, {});
    for (const auto& [key, numbers] : found.held)
      co_await repair(key, numbers, found.heard, /*waits_for_turn=*/true);
    co_await inherit(found);
  }
}

// No node can check a bequest. So it takes one only for a host whose manifest another node has too.
Task<> LedgerRepair::inherit(const Survey& found) {
  for (const auto& [owner, by_peer] : found.bequests) {
    const auto has_manifest = [this](const auto& held) {
      return held.second != Serial{} && stays(held.first);
    };
    if (!state_.manifests().contains(owner) &&
        std::ranges::none_of(found.held.at({owner, Part::manifest}), has_manifest))
      continue;
    for (const auto& [peer, bequest] : by_peer) {
      if (!stays(peer) && bequest.has_head()) co_await ledgers_.inherit(owner, bequest);
    }
  }
}

Task<std::optional<OwnerId>> LedgerRepair::hand_over_heads(
    std::map<OwnerId, pb::LedgerRoot> roots) {
  for (const auto& [owner, head] : state_.heads()) roots.try_emplace(owner);
  std::erase_if(roots, [this](const auto& it) { return !is_relied_on(it.first, it.second); });
  if (roots.empty()) co_return std::nullopt;
  for (const auto& [owner, root] : roots) co_await ledgers_.bequeath(owner);
  Survey found = co_await survey();
  for (const auto& [owner, root] : roots) {
    // No start has served before two nodes had its manifest.
    if (staying_holders(found.held[{owner, Part::manifest}], {Epoch{}, 1}) == 0) continue;
    // A node that has lost its disk has no head to leave, and its host counts it as lost.
    if (!state_.bequest_of(owner).has_head()) continue;
    const auto is_heir = [&, &own = state_.bequest_of(owner)](const auto& peer) {
      return stays(peer.first) &&
             std::ranges::all_of(own.witnesses(),
                                 std::bind_front(speaks_for, std::cref(peer.second)));
    };
    if (std::ranges::count_if(found.bequests[owner], is_heir) < 2) co_return owner;
  }
  co_return std::nullopt;
}

// If the head names a later set than the root, etcd has gone back, and that set is unknown.
bool LedgerRepair::is_relied_on(OwnerId owner, const pb::LedgerRoot& root) const {
  pb::LedgerHead head;
  head.ParseFromString(state_.head_of(owner).head());
  const auto is_own = [&](const pb::Witness& named) {
    return PoolNodeId{named.node()} == membership_.self() ||
           speaks_for(state_.bequest_of(owner), named);
  };
  return !state_.is_retired(owner) && (decode(head.witness_set()) > decode(root.set().number()) ||
                                       std::ranges::any_of(root.set().witnesses(), is_own));
}

Task<std::set<PoolNodeId>> LedgerRepair::take_back() {
  const Survey found = co_await survey();
  for (const auto& [key, numbers] : found.held)
    co_await repair(key, numbers, found.heard, /*waits_for_turn=*/false);
  co_return found.heard;
}

// A peer may list what it cannot give, so each failure leads on to the next highest number. A round
// passes before the first turn, since a running host may be about to store the missing copies. Each
// further round lets one more node try, in case those before it have no room.
Task<> LedgerRepair::repair(Key key, Numbers numbers, std::set<PoolNodeId> heard,
                            bool waits_for_turn) {
  const auto [owner, part] = key;
  while (!numbers.empty() && !membership_.leaving() && !state_.is_retired(owner)) {
    const auto [source, highest] =
        *std::ranges::max_element(numbers, {}, &Numbers::value_type::second);
    const size_t holders = staying_holders(numbers, highest);
    if (highest <= own_number(key) || holders >= tuning::kLedgerCopies) co_return;
    if (waits_for_turn) {
      const Shortage earlier = earlier_shortages_[{key, source}];
      const size_t rounds = earlier.number == highest ? earlier.rounds + 1 : 0;
      shortages_[{key, source}] = {highest, rounds};
      const size_t ahead = std::ranges::count_if(heard, [&](PoolNodeId peer) {
        return stays(peer) && !(numbers.contains(peer) && numbers.at(peer) == highest) &&
               rank_of(peer, owner) < rank_of(membership_.self(), owner);
      });
      if (rounds == 0 || holders + ahead + 1 >= tuning::kLedgerCopies + rounds) {
        // It may be a peer that keeps raising its number, to hide a real shortage.
        if (std::ranges::count(numbers | std::views::values, highest) > 1) co_return;
        numbers.erase(source);
        continue;
      }
    }
    rare_path<"ledger repair: a catalog or a manifest is copied">();
    co_await (part == Part::catalog ? copy_catalog(source, owner) : copy_manifest(source, owner));
    numbers.erase(source);
  }
}

Task<> LedgerRepair::copy_catalog(PoolNodeId peer, OwnerId owner) {
  pb::Request request = read_request(owner);
  CatalogCursor cursor;
  do {
    *request.mutable_read_ledger()->mutable_catalog() = encode(cursor);
    const pb::Reply reply = co_await peers_.call(peer, request);
    const pb::CatalogUpdate& part = reply.ledger_copy().catalog();
    if (number_of(part) <= catalogs_.highest(owner) || !catalogs_.add_from_peer(owner, part))
      co_return;
    co_await journal_.durable();
    if (is_unfinished(part) && cursor_after(part).after <= cursor.after) co_return;
    cursor = cursor_after(part);
  } while (cursor.after != Serial{});
}

Task<> LedgerRepair::copy_manifest(PoolNodeId peer, OwnerId owner) {
  const pb::Reply reply = co_await peers_.call(peer, read_request(owner));
  const pb::SealedManifest& manifest = reply.ledger_copy().manifest();
  if (is_signed(peers_.signer(), owner, manifest) && ledgers_.add(owner, manifest))
    co_await journal_.durable();
}

// What its host has not signed would never be taken, and is of no use to it.
Task<std::optional<OwnerId>> LedgerRepair::find_one_to_hand_over() {
  const pb::LedgerList own = list();
  Survey found = co_await survey();
  for (const pb::LedgerList::Entry& entry : own.entries()) {
    const OwnerId owner{entry.owner()};
    const auto is_short = [&](Part part, Serial number) {
      return number != Serial{} && staying_holders(found.held[{owner, part}], number) < 2;
    };
    if ((is_short(Part::catalog, decode(entry.catalog())) &&
         is_authentic(peers_.signer(), owner, state_.catalog_of(owner))) ||
        (is_short(Part::manifest, decode(entry.manifest())) &&
         is_signed(peers_.signer(), owner, state_.manifest_of(owner))))
      co_return owner;
  }
  co_return std::nullopt;
}

Serial LedgerRepair::own_number(Key key) const {
  const auto [owner, part] = key;
  return part == Part::catalog ? catalogs_.highest(owner)
                               : decode(state_.manifest_of(owner).number());
}

bool LedgerRepair::stays(PoolNodeId node) const {
  return state_.members().at(node).state() == pb::PoolMember::ACTIVE;
}

size_t LedgerRepair::staying_holders(const Numbers& numbers, Serial number) const {
  return std::ranges::count_if(
      numbers, [&](const auto& held) { return held.second >= number && stays(held.first); });
}

}  // namespace tierswap
