#include "guest/anonymous_memory.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/limits.h"
#include "base/result.h"

namespace tierswap {

AnonymousMemory::AnonymousMemory(uint64_t bytes, Sharing sharing) {
  if (bytes == 0) return;
  const int kind = sharing == Sharing::none ? MAP_PRIVATE : MAP_SHARED;
  void* start =
      mmap(nullptr, bytes, PROT_READ | PROT_WRITE, kind | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ensure(start != MAP_FAILED, "there is address space for a mapping");
  madvise(start, bytes, MADV_NOHUGEPAGE);
  bytes_ = {static_cast<char*>(start), bytes};
}

AnonymousMemory::~AnonymousMemory() { munmap(bytes_.data(), bytes_.size()); }

PageCensus::PageCensus(std::span<char> memory)
    : memory_(memory), flags_(memory.size() / kPageSize) {}

uint64_t PageCensus::survey() {
  ensure(mincore(memory_.data(), memory_.size(), flags_.data()) == 0, "the memory is mapped");
  return kPageSize * std::ranges::count_if(flags_, [](unsigned char flags) { return flags & 1; });
}

}  // namespace tierswap
