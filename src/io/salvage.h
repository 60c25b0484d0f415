// Reads whole sectors as far as the disk allows: one that cannot be read comes back as zeros. For
// callers that have checksums, so that a bad sector does not cost them its neighbours.
#pragma once

#include "base/limits.h"
#include "base/task.h"
#include "io/nvm.h"

namespace tierswap {

struct Salvaged {
  Bytes bytes;
  std::vector<uint64_t> unreadable;  // The offsets of such sectors, in order.
};

// For a range of several sectors whose read has just failed.
inline Task<Salvaged> salvage_halves(Nvm& nvm, uint64_t offset, uint64_t length,
                                     decltype(&Nvm::read) read);

inline Task<Salvaged> salvage(Nvm& nvm, uint64_t offset, uint64_t length,
                              decltype(&Nvm::read) read = &Nvm::read) {
  auto bytes = co_await (nvm.*read)(offset, length);
  if (!bytes && length <= kSectorSize) bytes = co_await (nvm.*read)(offset, length);
  if (bytes) co_return Salvaged{std::move(*bytes)};
  if (length <= kSectorSize) co_return Salvaged{Bytes(length, 0), {offset}};
  co_return co_await salvage_halves(nvm, offset, length, read);
}

inline Task<Salvaged> salvage_halves(Nvm& nvm, uint64_t offset, uint64_t length,
                                     decltype(&Nvm::read) read) {
  const uint64_t half = round_up(length / 2, kSectorSize);
  Salvaged all = co_await salvage(nvm, offset, half, read);
  const Salvaged rest = co_await salvage(nvm, offset + half, length - half, read);
  all.bytes += rest.bytes;
  all.unreadable.insert(all.unreadable.end(), rest.unreadable.begin(), rest.unreadable.end());
  co_return all;
}

}  // namespace tierswap
