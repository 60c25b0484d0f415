// How a catalog travels: as a difference from one that the receiver has, or else in parts. Hosts
// and pool nodes send it in the same way, and lab/spec/catalog_parts.pml is the model.
//
// The sender needs no snapshot. Each part lists the next segments in order of name, and also those
// of the earlier parts that have changed meanwhile. So after the last part the receiver has exactly
// the catalog that the sender had when it made that part.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "format/catalog.pb.h"
#include "format/serial.h"

namespace tierswap {

// A part of this many segments is about 300 KiB, and holds a loop for about a millisecond.
inline constexpr uint32_t kSegmentsPerCatalogPart = 2048;
// A difference of this many segments still fits a message, even if each has the most slots.
inline constexpr size_t kMaxSegmentsPerDifference = 32'768;

// What the receiver has so far: catalog `base`, up to the segment `after` or else all of it.
struct CatalogCursor {
  Serial base;
  Serial after;

  bool operator==(const CatalogCursor&) const = default;
};

inline CatalogCursor decode(const pb::CatalogCursor& cursor) {
  return {decode(cursor.base()), decode(cursor.after())};
}

inline pb::CatalogCursor encode(CatalogCursor cursor) {
  pb::CatalogCursor encoded;
  *encoded.mutable_base() = encode(cursor.base);
  *encoded.mutable_after() = encode(cursor.after);
  return encoded;
}

inline Serial number_of(const pb::CatalogUpdate& it) { return decode(it.catalog().number()); }
inline bool has_base(const pb::CatalogUpdate& it) { return decode(it.base()) != Serial{}; }
inline bool continues_draft(const pb::CatalogUpdate& it) { return decode(it.after()) != Serial{}; }
inline bool is_unfinished(const pb::CatalogUpdate& it) { return decode(it.up_to()) != Serial{}; }
inline CatalogCursor cursor_after(const pb::CatalogUpdate& it) {
  return {number_of(it), decode(it.up_to())};
}

// Whether no entry, and no part of the head, is larger than a host would make it. A node may keep
// only such a catalog, since only then do its parts and differences fit a message.
bool is_within_limits(const pb::Catalog& catalog);

// Which segments the latest catalogs of one epoch have added, changed or removed.
class CatalogHistory {
 public:
  // It keeps the last catalog's changes, and earlier ones up to so many in all.
  explicit CatalogHistory(size_t kept_changes) : kept_changes_(kept_changes) {}

  void note(Serial number, std::vector<Serial> names);
  void begin_at(Serial number);

  bool reaches(Serial base) const {
    return base != Serial{} && oldest_base_ <= base && base <= newest_;
  }
  // Nothing if it does not reach back to that catalog, or if the changes would not fit a
  // difference.
  std::optional<std::set<Serial>> changes_since(Serial base) const;

 private:
  size_t kept_changes_;
  Serial oldest_base_;
  Serial newest_;
  std::deque<std::pair<Serial, std::vector<Serial>>> catalogs_;
  size_t changes_ = 0;
};

// The next update for a receiver at `cursor`, of the catalog with this head and these segments. It
// starts again from the first part if the history cannot tell what the receiver lacks.
// `describe(value, entry)` fills in a segment's entry.
template <class Value>
pb::CatalogUpdate next_update(pb::Catalog head, const std::map<Serial, Value>& segments,
                              const CatalogHistory& history, CatalogCursor cursor,
                              size_t part_segments, const auto& describe) {
  pb::CatalogUpdate update;
  pb::Catalog& catalog = *update.mutable_catalog() = std::move(head);
  const auto changes = history.changes_since(cursor.base);
  if (changes) {
    const bool is_difference = cursor.after == Serial{};
    *update.mutable_base() = encode(cursor.base);
    for (const Serial name : *changes) {
      if (!is_difference && name > cursor.after) break;
      if (const auto found = segments.find(name); found != segments.end()) {
        describe(found->second, *catalog.add_segments());
      } else {
        *update.add_removed() = encode(name);
      }
    }
    if (is_difference) return update;
    *update.mutable_after() = encode(cursor.after);
  }
  auto next = changes ? segments.upper_bound(cursor.after) : segments.begin();
  for (size_t count = 0; count < part_segments && next != segments.end(); ++count, ++next) {
    describe(next->second, *catalog.add_segments());
  }
  if (next != segments.end()) *update.mutable_up_to() = encode(std::prev(next)->first);
  return update;
}

}  // namespace tierswap
