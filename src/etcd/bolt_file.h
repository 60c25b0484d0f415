// Reads a file of bbolt, the B+tree in which etcd keeps its database. Only the two meta pages have
// checksums, so this checks the shape of the trees, and leaves their contents to the caller.
#pragma once

#include <map>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

struct BoltItem {
  ByteView key;
  ByteView value;
};

using BoltBucket = std::vector<BoltItem>;  // Sorted by key.

// The buckets by name. They point into `file`, which may hold any bytes at all.
Result<std::map<ByteView, BoltBucket>> read_buckets(ByteView file);

// bbolt then goes by the other one, which may be from the commit before the last.
bool has_bad_meta_page(ByteView file);

}  // namespace tierswap
