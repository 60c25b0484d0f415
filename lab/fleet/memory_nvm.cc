#include "fleet/memory_nvm.h"

#include <algorithm>

namespace tierswap {

std::span<char> MemoryNvm::range(uint64_t offset, uint64_t length) const {
  ensure(offset + length <= size(), "a shard keeps within its NVM");
  return memory_.bytes().subspan(offset, length);
}

Future<Result<Bytes>> MemoryNvm::read(uint64_t offset, uint64_t length) {
  const Promise<Result<Bytes>> read;
  loop_.post([read, bytes = Bytes(range(offset, length).data(), length)]() mutable {
    read.set(std::move(bytes));
  });
  return read.future();
}

Future<Result<>> MemoryNvm::persist(std::vector<NvmWrite> writes) {
  is_new_ = false;
  for (const NvmWrite& write : writes)
    std::ranges::copy(write.data, range(write.offset, write.data.size()).begin());
  const Promise<Result<>> synced;
  loop_.at(loop_.now() + sync_time_, [synced] { synced.set({}); });
  return synced.future();
}

}  // namespace tierswap
