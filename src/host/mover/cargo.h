// Records on their way from one place to another. A move takes no lock: it copies, makes the copy
// durable, and then switches only those pages that nobody has changed or begun to change meanwhile.
#pragma once

#include "host/tiers.h"

namespace tierswap {

struct Cargo {
  PageRef ref;
  PageEntry from;
  ByteView record;
};

// The page's VM, if the page is still where the move found it and may be switched now.
VmState* if_unchanged(Index& index, const Cargo& cargo);

// Whether the record is the version that it should be. Moving a bad one could replace a good copy.
bool is_sound(Index& index, const Cargo& cargo);

// Moves the records into new pool segments, and adds the bytes of one copy to `written`.
// `demoted_at` is when the youngest of them left local NVM.
Task<Result<>> ship(Tiers tiers, std::span<const Cargo> cargo, Time demoted_at, bool frees_space,
                    uint64_t& written);

// Lets faults in during long work, but keeps about half of a busy loop: a fixed slice each turn
// would starve the mover just when everyone waits for the room that it makes.
class Breather {
 public:
  explicit Breather(Loop& loop) : loop_(loop), busy_until_(loop.now() + kShortestSlice) {}
  Task<> step() {
    if (!loop_.is_past(busy_until_)) co_return;
    const Time paused = loop_.now();
    co_await loop_.yield();
    busy_until_ = loop_.now() + std::max(loop_.now() - paused, kShortestSlice);
  }

 private:
  static constexpr Duration kShortestSlice = 5us;

  Loop& loop_;
  Time busy_until_;
};

}  // namespace tierswap
