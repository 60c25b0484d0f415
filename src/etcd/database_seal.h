// etcd's database has no checksums, so a member keeps one beside it. The *seal* holds a digest of
// all keys at a revision that has been checked. Revisions never change, so it stays true while etcd
// runs on, and the log accounts for the later ones.
#pragma once

#include <optional>

#include "base/units.h"

namespace tierswap {

inline constexpr const char* kSealFile = "seal";  // In the member's folder.

// The defaults describe an empty database, and so hold for a disk that has no seal yet.
struct DatabaseSeal {
  uint64_t revision = 1;
  uint64_t digest = 0;
  uint64_t applied = 0;  // Every later revision comes from an entry after this index.
  uint64_t term = 0;     // The member's current term at that time.

  // No key had been written. etcd 3.5 may have applied entries all the same: the list of members.
  bool is_empty() const { return revision == 1; }

  // One line with a checksum. Its length is fixed, so that one write replaces it in place.
  std::string to_text() const;
  static std::optional<DatabaseSeal> parse(ByteView text);
};

}  // namespace tierswap
