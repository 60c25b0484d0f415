// What drained witnesses have left of one host's heads: rule 16 of lab/spec/ledger.md.
#pragma once

#include <algorithm>

#include "format/ledger.pb.h"
#include "format/serial.h"

namespace tierswap {

inline constexpr int kMaxWitnessesPerBequest = 16;
inline constexpr size_t kMaxBequestBytes = 768;

// Whether it has all the heads that this node took with this disk id.
inline bool speaks_for(const pb::Bequest& bequest, const pb::Witness& witness) {
  return std::ranges::any_of(bequest.witnesses(), [&](const pb::Witness& one) {
    return one.node() == witness.node() && one.disk() == witness.disk();
  });
}

// Returns whether `into` has changed.
inline bool merge(pb::Bequest& into, const pb::Bequest& other) {
  bool has_changed = decode(other.head().number()) > decode(into.head().number());
  if (has_changed) *into.mutable_head() = other.head();
  for (const pb::Witness& witness : other.witnesses()) {
    if (speaks_for(into, witness)) continue;
    if (into.witnesses_size() == kMaxWitnessesPerBequest)
      into.mutable_witnesses()->DeleteSubrange(0, 1);
    *into.add_witnesses() = witness;
    has_changed = true;
  }
  into.DiscardUnknownFields();
  return has_changed;
}

}  // namespace tierswap
