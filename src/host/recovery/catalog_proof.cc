#include "host/recovery/catalog_proof.h"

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

}  // namespace

CatalogProof prove_catalog(const std::vector<NodeEvidence>& nodes) {
  CatalogProof proof;
  for (const NodeEvidence& node : nodes) {
    if (node.reply && decode(node.reply->catalog().number()) > decode(proof.highest.number())) {
      proof.highest = node.reply->catalog();
    }
  }
  const pb::Catalog& highest = proof.highest;
  for (const NodeEvidence& a : nodes) {
    for (const NodeEvidence& b : nodes) {
      if (a.id < b.id && is_in_doubt(a, highest) && is_in_doubt(b, highest) &&
          !has_handed_over(a, b, highest) && !has_handed_over(b, a, highest)) {
        proof.verdict = CatalogProof::Verdict::unprovable;
        proof.obstacles = {a.id, b.id};
      }
    }
  }
  // A silent node may yet show a higher catalog, and that may settle every doubt.
  if (proof.verdict != CatalogProof::Verdict::newest && std::ranges::any_of(nodes, is_silent)) {
    proof.verdict = CatalogProof::Verdict::needs_more_answers;
    proof.obstacles.clear();
    for (const NodeEvidence& node : nodes) {
      if (is_silent(node)) proof.obstacles.push_back(node.id);
    }
  }
  return proof;
}

}  // namespace tierswap
