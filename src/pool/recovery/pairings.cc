#include "pool/recovery/pairings.h"

#include "pool/store/changes.h"
#include "registry/registry.h"

namespace tierswap {

pb::Pairings::Partner Pairings::of(PoolNodeId partner) const {
  const auto found = now_.partners().find(std::to_underlying(partner));
  return found == now_.partners().end() ? pb::Pairings::Partner() : found->second;
}

void Pairings::set_term(uint64_t term) {
  now_.set_term(term);
  save();
}

void Pairings::note_witnessed(uint64_t term) {
  now_.set_witnessed_term(term);
  save();
}

void Pairings::recall_term(uint64_t term) {
  if (term <= now_.term() || term == kEveryTerm) return;
  now_.set_lost_term(term);
  set_term(term);
}

void Pairings::bar(PoolNodeId partner, uint64_t min_term) {
  auto& entry = (*now_.mutable_partners())[std::to_underlying(partner)];
  entry.set_min_term(std::max(entry.min_term(), min_term));
  save();
}

void Pairings::note_handed_over(PoolNodeId partner) {
  auto& entry = (*now_.mutable_partners())[std::to_underlying(partner)];
  entry.set_handed_over_below(entry.min_term());
  save();
}

void Pairings::restore(const pb::DiskRecord& record) {
  now_.set_term(std::max(now_.term(), record.term()));
  now_.set_lost_term(now_.term());
  now_.set_witnessed_term(std::max(now_.witnessed_term(), record.witnessed_term()));
  const auto recall = [this](uint32_t partner, uint64_t below_term) {
    auto& entry = (*now_.mutable_partners())[partner];
    entry.set_min_term(std::max(entry.min_term(), below_term));
    entry.set_handed_over_below(std::max(entry.handed_over_below(), below_term));
  };
  for (const auto& each : record.handed_over()) recall(each.partner(), each.below_term());
  for (const uint32_t partner : record.handed_over_for_good()) recall(partner, kEveryTerm);
  for (uint32_t partner = 0; const uint32_t below_term : record.handed_over_by_number()) {
    if (below_term != 0) recall(partner, below_term);
    ++partner;
  }
  save();
}

void Pairings::copy_to(pb::DiskRecord& record) const {
  record.set_term(std::max(record.term(), term()));
  record.set_witnessed_term(std::max(record.witnessed_term(), witnessed_term()));
  auto& recorded = *record.mutable_handed_over();
  // A protobuf map has no fixed order, and the simulator's runs must repeat.
  const std::map<uint32_t, pb::Pairings::Partner> partners(now_.partners().begin(),
                                                           now_.partners().end());
  for (const auto& [partner, entry] : partners) {
    if (entry.handed_over_below() <= tierswap::handed_over_below(record, PoolNodeId{partner}))
      continue;
    const auto found = std::ranges::find(recorded, partner, &pb::DiskRecord::HandOver::partner);
    if (entry.handed_over_below() == kEveryTerm) {
      if (found != recorded.end()) recorded.erase(found);
      record.add_handed_over_for_good(partner);
      continue;
    }
    if (found == recorded.end() && recorded.size() >= kMaxLongHandOvers &&
        partner < kMaxPoolNodeNumbers && entry.handed_over_below() <= UINT32_MAX) {
      auto& terms = *record.mutable_handed_over_by_number();
      terms.Resize(std::max(terms.size(), static_cast<int>(partner) + 1), 0);
      terms[static_cast<int>(partner)] = entry.handed_over_below();
      continue;
    }
    auto& copy = found == recorded.end() ? *recorded.Add() : *found;
    copy.set_partner(partner);
    copy.set_below_term(entry.handed_over_below());
  }
  std::ranges::sort(recorded, {}, &pb::DiskRecord::HandOver::partner);
  std::ranges::sort(*record.mutable_handed_over_for_good());
}

void Pairings::save() { journal_.append(pool_change::pairings(now_)); }

}  // namespace tierswap
