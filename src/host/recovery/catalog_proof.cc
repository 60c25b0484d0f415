#include "host/recovery/catalog_proof.h"

#include "format/peer_record.h"
#include "format/serial.h"
#include "host/pool_client/pool_links.h"

namespace tierswap {
namespace {

uint32_t incarnation_known_to(const pb::Catalog& catalog, PoolNodeId node) {
  const auto known = catalog.incarnations().find(std::to_underlying(node));
  return known == catalog.incarnations().end() ? 0 : known->second;
}

bool is_silent(const NodeEvidence& node) {
  return !node.is_retired && (!node.reply || node.reply->catching_up());
}

// Whether the node may have acknowledged a later catalog than this, and lost it for good.
bool may_have_forgotten(const NodeEvidence& node, const pb::Catalog& catalog) {
  const uint32_t complete_since =
      std::max(node.record.complete_since(), node.reply ? node.reply->complete_since() : 0);
  return incarnation_known_to(catalog, node.id) < complete_since;
}

bool is_in_doubt(const NodeEvidence& node, const pb::Catalog& catalog) {
  if (node.is_retired) return incarnation_known_to(catalog, node.id) != kRetiredIncarnation;
  return is_silent(node) || may_have_forgotten(node, catalog);
}

// Whether all that `node` ever shared with `partner` is on a third node too; see
// pool/recovery/pairings.h.
bool has_handed_over(const NodeEvidence& node, const NodeEvidence& partner,
                     const pb::Catalog& catalog) {
  return handed_over_below(node.record, partner.id) > partner.record.term() &&
         !may_have_forgotten(node, catalog);
}

// The registry may have gone back, so a node's term is the highest that anyone knows. An answer
// from a process that its peers know to be superseded shows only what that process has.
void correct_by_witnesses(NodeEvidence& node, const std::vector<NodeEvidence>& all) {
  uint64_t term = std::max(node.record.term(), node.reply ? node.reply->term() : 0);
  pb::Incarnation running;
  if (node.reply) {
    running.set_number(node.reply->incarnation());
    running.set_nonce(node.reply->nonce());
  }
  for (const NodeEvidence& witness : all) {
    if (!witness.reply) continue;
    for (const pb::PeerCounter& record : witness.reply->witnessed()) {
      if (PoolNodeId{record.node()} != node.id) continue;
      term = std::max(term, record.term());
      if (node.reply && supersedes(record.latest(), running)) node.reply->set_catching_up(true);
    }
  }
  node.record.set_term(term);
}

// A third node has recorded each term that a pair has used, but it may be any of them. None is
// needed for a node that has caught up, which knows its own, or for one that is retired, which has
// nothing to add.
bool are_terms_known(const NodeEvidence& a, const NodeEvidence& b,
                     const std::vector<NodeEvidence>& all) {
  if (!is_silent(a) && !is_silent(b)) return true;
  bool has_witness = false;
  for (const NodeEvidence& third : all) {
    if (third.id == a.id || third.id == b.id) continue;
    if (is_silent(third)) return false;
    has_witness |= third.reply.has_value();
  }
  return has_witness;
}

}  // namespace

CatalogProof prove_catalog(const std::vector<NodeEvidence>& answers, Serial floor) {
  std::vector<NodeEvidence> nodes = answers;
  for (NodeEvidence& node : nodes) correct_by_witnesses(node, answers);
  CatalogProof proof;
  for (const NodeEvidence& node : nodes) {
    if (node.reply && decode(node.reply->catalog().number()) > decode(proof.highest.number())) {
      proof.highest = node.reply->catalog();
    }
  }
  const pb::Catalog& highest = proof.highest;
  for (NodeEvidence& node : nodes) {
    if (node.reply && decode(node.reply->lacked_catalog()) > decode(highest.number()))
      node.reply->set_catching_up(true);
  }
  for (const NodeEvidence& a : nodes) {
    for (const NodeEvidence& b : nodes) {
      if (a.id < b.id && is_in_doubt(a, highest) && is_in_doubt(b, highest) &&
          !(are_terms_known(a, b, nodes) &&
            (has_handed_over(a, b, highest) || has_handed_over(b, a, highest)))) {
        proof.verdict = CatalogProof::Verdict::unprovable;
        proof.obstacles = {a.id, b.id};
      }
    }
  }
  if (decode(highest.number()) < floor) proof.verdict = CatalogProof::Verdict::unprovable;
  // A silent node may yet show a higher catalog, and that may settle every doubt.
  if (proof.verdict != CatalogProof::Verdict::newest && std::ranges::any_of(nodes, is_silent)) {
    proof.verdict = CatalogProof::Verdict::needs_more_answers;
    proof.obstacles = silent_nodes(nodes);
  }
  return proof;
}

std::vector<PoolNodeId> silent_nodes(const std::vector<NodeEvidence>& nodes) {
  std::vector<PoolNodeId> silent;
  for (NodeEvidence node : nodes) {
    correct_by_witnesses(node, nodes);
    if (is_silent(node)) silent.push_back(node.id);
  }
  return silent;
}

}  // namespace tierswap
