#include "pool/store/held_catalog.h"

#include <set>

namespace tierswap {
namespace {

uint64_t bytes_in_list(const pb::Catalog::Segment& segment) { return segment.ByteSizeLong() + 4; }

}  // namespace

void HeldCatalog::apply(const pb::CatalogUpdate& update) {
  if (decode(update.catalog().number()) <= number()) return;
  if (!has_base(update)) {
    *this = {};
  } else if (decode(update.base()) != number()) {
    return;
  }
  for (const pb::Serial& name : update.removed()) erase(decode(name));
  for (const pb::Catalog::Segment& segment : update.catalog().segments()) {
    erase(decode(segment.name()));
    segments_.emplace(decode(segment.name()), segment);
    segment_bytes_ += bytes_in_list(segment);
  }
  pb::Catalog head = update.catalog();
  head.clear_segments();
  head_ = pb::Catalog(head);  // A fresh copy: clearing does not give memory back.
}

void HeldCatalog::erase(Serial name) {
  if (const auto gone = segments_.extract(name)) segment_bytes_ -= bytes_in_list(gone.mapped());
}

pb::Catalog HeldCatalog::whole() const {
  pb::Catalog catalog = head_;
  for (const auto& [name, segment] : segments_) *catalog.add_segments() = segment;
  return catalog;
}

pb::CatalogUpdate HeldCatalog::as_update() const {
  pb::CatalogUpdate update;
  *update.mutable_catalog() = whole();
  return update;
}

bool HeldCatalog::proves_dead(Serial name) const {
  return name < decode(head_.horizon()) && !segments_.contains(name);
}

uint64_t HeldCatalog::growth(const pb::CatalogUpdate& update) const {
  uint64_t replaced = encoded_bytes();
  if (has_base(update)) {
    replaced -= segment_bytes_;
    std::set<Serial> names;  // An update may name one twice.
    for (const pb::Serial& name : update.removed()) names.insert(decode(name));
    for (const auto& segment : update.catalog().segments()) names.insert(decode(segment.name()));
    for (const Serial name : names) {
      const auto held = segments_.find(name);
      if (held != segments_.end()) replaced += bytes_in_list(held->second);
    }
  }
  uint64_t added = update.ByteSizeLong();
  added += 2 * update.catalog().segments_size();  // What bytes_in_list() adds to the encoding.
  return added - std::min(added, replaced);
}

}  // namespace tierswap
