// The highest catalog of one owner that this node has, in a form that is cheap to update.
#pragma once

#include <map>

#include "base/units.h"
#include "format/catalog.pb.h"
#include "format/serial.h"

namespace tierswap {

class HeldCatalog {
 public:
  // Ignores an update that is not higher, or that has another base.
  void apply(const pb::CatalogUpdate& update);

  Serial number() const { return decode(head_.number()); }  // Zero before the first update.
  const pb::Catalog& head() const { return head_; }         // All but the segments.
  pb::Catalog whole() const;
  pb::CatalogUpdate as_update() const;
  uint64_t encoded_bytes() const { return head_.ByteSizeLong() + segment_bytes_; }

  bool proves_dead(Serial name) const;

  // How many bytes larger the update would make it, at most.
  uint64_t growth(const pb::CatalogUpdate& update) const;

 private:
  void erase(Serial name);

  pb::Catalog head_;
  std::map<Serial, pb::Catalog::Segment> segments_;
  uint64_t segment_bytes_ = 0;
};

inline bool has_base(const pb::CatalogUpdate& update) { return decode(update.base()) != Serial{}; }

}  // namespace tierswap
