// A segment's name across the pool. Keys sort by owner, then by age.
#pragma once

#include "format/serial.h"

namespace tierswap {

struct SegmentKey {
  OwnerId owner{};
  Serial name;

  auto operator<=>(const SegmentKey&) const = default;
};

inline SegmentKey decode(const pb::SegmentKey& key) {
  return {OwnerId{key.owner()}, decode(key.name())};
}

inline pb::SegmentKey encode(SegmentKey key) {
  pb::SegmentKey encoded;
  encoded.set_owner(std::to_underlying(key.owner));
  *encoded.mutable_name() = encode(key.name);
  return encoded;
}

}  // namespace tierswap
