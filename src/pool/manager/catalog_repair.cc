#include "pool/manager/catalog_repair.h"

#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr Duration kLookEvery = 250ms;

}  // namespace

void CatalogRepair::start() {
  node_.peers.set_own_term(node_.pairings.term());
  scope_.spawn(keep_term_current());
  scope_.spawn(keep_repairing());
}

// The registry hears first. Otherwise a loss of this disk could hide that the term had been used.
Task<> CatalogRepair::keep_term_current() {
  for (;; co_await node_.peers.changed().wait_for(kLookEvery)) {
    const uint64_t term = node_.peers.term_demanded();
    if (term <= node_.pairings.term() || term == Pairings::kEveryTerm) continue;
    const auto recorded = co_await registry_.update_disk(
        node_name(node_.membership.self()),
        [term](pb::DiskRecord& record) { record.set_term(std::max(record.term(), term)); });
    if (!recorded) continue;
    rare_path<"catalogs: a node takes a new term after its absence">();
    node_.pairings.set_term(term);
    node_.peers.set_own_term(term);
  }
}

Task<> CatalogRepair::keep_repairing() {
  for (;; co_await node_.loop.sleep(kLookEvery)) {
    for (const auto& [id, member] : std::map(node_.state.members())) {
      const bool is_absent =
          node_.membership.others().contains(id) && !node_.peers.present().contains(id);
      if (!is_absent) replaced_.erase(id);
      const bool is_due = member.retired()
                              ? node_.pairings.handed_over_below(id) != Pairings::kEveryTerm
                              : is_absent && !(replaced_.contains(id) && replaced_[id]);
      // Until it has heard the partner, a node that lost data may lack what the two shared.
      if (is_due && !catch_up_.unheard().contains(id) && !substitutes().empty()) {
        co_await replace(id, member.retired());
      }
    }
  }
}

// Without the registry the partner could not take a new term when it returns, so it is not barred.
// Nor is it while this node's disk may be old, and so may lack a catalog that the two shared. The
// catalogs are copied all the same.
Task<> CatalogRepair::replace(PoolNodeId partner, bool is_retired) {
  if (is_retired && node_.state.is_unconfirmed()) co_return;
  uint64_t least_term = Pairings::kEveryTerm;
  if (!is_retired) {
    const auto record = co_await registry_.disk(node_name(partner));
    if (node_.peers.present().contains(partner) || catch_up_.unheard().contains(partner)) co_return;
    if (!record || node_.state.is_unconfirmed()) {
      if (!replaced_.contains(partner) && co_await copy_catalogs()) replaced_[partner] = false;
      co_return;
    }
    least_term = record->term() + 1;
  }
  node_.pairings.bar(partner, least_term);
  if (!co_await copy_catalogs()) co_return;
  rare_path<"catalogs: handed to a third node">();
  node_.pairings.note_handed_over(partner);
  replaced_[partner] = true;
  // The periodic update of the record makes up for a failure here.
  std::ignore = co_await registry_.update_disk(
      node_name(node_.membership.self()), std::bind_front(&Pairings::copy_to, &node_.pairings));
}

std::vector<PoolNodeId> CatalogRepair::substitutes() const {
  std::vector<PoolNodeId> nodes = node_.peers.reachable();
  std::erase_if(nodes, [this](PoolNodeId peer) {
    return node_.state.members().at(peer).state() != pb::PoolMember::ACTIVE ||
           node_.peers.term_of(peer) < node_.pairings.least_term(peer);
  });
  return nodes;
}

// Nobody records which node a catalog was shared with, so all are copied. They take a bit for each
// page, where the segments that repair copies meanwhile take kilobytes.
Task<bool> CatalogRepair::copy_catalogs() {
  co_await node_.journal.durable();  // The bar, and every catalog that was accepted before it.
  std::vector<OwnerId> owners;
  for (const auto& [owner, catalog] : node_.state.catalogs()) owners.push_back(owner);
  for (const OwnerId owner : owners) {
    const std::vector<PoolNodeId> nodes = substitutes();
    if (nodes.empty()) co_return false;
    const PoolNodeId target = nodes[node_.loop.random() % nodes.size()];
    pb::Request request;
    request.set_owner(std::to_underlying(owner));
    pb::PutCatalog& put = *request.mutable_hand_over_catalog();
    *put.mutable_update() = node_.state.catalog_of(owner).as_update();
    put.set_partner(std::to_underlying(target));
    if (!outcome(co_await node_.peers.call(target, std::move(request)))) co_return false;
  }
  co_return true;
}

}  // namespace tierswap
