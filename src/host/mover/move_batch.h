// Records on their way from one place to another. A move takes no lock: it copies, makes the copy
// durable, and then switches only those pages that nobody has changed or begun to change meanwhile.
#pragma once

#include <deque>

#include "host/store/tiers.h"

namespace tierswap {

struct MovedRecord {
  PageRef ref;
  PageEntry from;
  ByteView record;
};

// What one move has read: its cargo, and the bytes that the cargo points into.
struct MoveBatch {
  ByteView keep(Bytes bytes) { return buffers.emplace_back(std::move(bytes)); }

  std::vector<MovedRecord> cargo;
  std::deque<Bytes> buffers;
  std::vector<MovedRecord>
      damaged;                    // These could not be read or failed their check, and stay behind.
  Time demoted_at = Time::min();  // Of a haul from the pool: when its youngest record got there.
};

// The page's VM, if the page is still where the move found it and may be switched now.
VmState* if_unchanged(Index& index, const MovedRecord& cargo);

// Whether the record is the version that it should be. Moving a bad one could replace a good copy.
bool is_sound(Index& index, const MovedRecord& cargo);

// Moves the records into new pool segments, and adds the bytes of one copy to `written`.
// `demoted_at` is when the youngest of them left local NVM.
Task<Result<>> ship(Tiers tiers, std::span<const MovedRecord> cargo, Time demoted_at,
                    bool frees_space, uint64_t& written);

}  // namespace tierswap
