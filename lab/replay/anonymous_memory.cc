#include "replay/anonymous_memory.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/limits.h"
#include "io/linux/fd.h"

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

Result<> AnonymousMemory::become_file(const std::filesystem::path& file) {
  if (bytes_.empty()) return {};
  const Fd fd(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  const bool mapped = fd && ftruncate(fd.get(), std::ssize(bytes_)) == 0 &&
                      mmap(bytes_.data(), bytes_.size(), PROT_READ | PROT_WRITE,
                           MAP_SHARED | MAP_FIXED, fd.get(), 0) != MAP_FAILED;
  return mapped ? Result<>() : fail_errno("cannot map " + file.string());
}

PresentPages::PresentPages(std::span<char> memory)
    : memory_(memory), flags_(memory.size() / kPageSize) {}

uint64_t PresentPages::refresh() {
  ensure(mincore(memory_.data(), memory_.size(), flags_.data()) == 0, "the memory is mapped");
  return kPageSize * std::ranges::count_if(flags_, [](unsigned char flags) { return flags & 1; });
}

}  // namespace tierswap
