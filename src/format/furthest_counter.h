// Combines two reports of how far a host's disk has got.
#pragma once

#include <algorithm>

#include "format/serial.h"

namespace tierswap {

// The higher counter. Its run may not have known of the other one, so what it says about the last
// change never overrules a later change. See "A disk that comes back" in journal/688.
inline CommitCounter furthest_of(CommitCounter one, CommitCounter other) {
  CommitCounter furthest = std::max(one, other);
  if (furthest.is_unchanged())
    furthest.set_unchanged_since(std::max(one.last_change(), other.last_change()));
  return furthest;
}

// A host that is not confirmed may be on an old disk, and its own changes must not hide the ones
// that it lacks. So while the latest change is such a host's, etcd and each pool node also keep the
// latest change of any other branch. Returns whether `other` is a candidate for that.
inline bool is_other_branch(CommitCounter latest, CommitCounter other) {
  return latest.changed_in != RunId::confirmed && other != CommitCounter{} &&
         branch_of(other.changed_in) != branch_of(latest.changed_in);
}

// Of a message with a pool node's two counters of a host.
CommitCounter furthest_in(const auto& progress) {
  return furthest_of(decode(progress.counter()), decode(progress.last_changed()));
}

}  // namespace tierswap
