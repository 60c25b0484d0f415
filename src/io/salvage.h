// Reads whole sectors as far as the disk allows: one that cannot be read comes back as zeros. For
// callers that have checksums, so that a bad sector does not cost them its neighbours.
#pragma once

#include "base/limits.h"
#include "base/task.h"
#include "io/nvm.h"

namespace tierswap {

inline Task<Bytes> salvage(Nvm& nvm, uint64_t offset, uint64_t length) {
  if (auto bytes = co_await nvm.read(offset, length)) co_return std::move(*bytes);
  if (length <= kSectorSize)
    co_return (co_await nvm.read(offset, length)).value_or(Bytes(length, 0));
  const uint64_t half = round_up(length / 2, kSectorSize);
  const Bytes first = co_await salvage(nvm, offset, half);
  co_return first + co_await salvage(nvm, offset + half, length - half);
}

}  // namespace tierswap
