#include "attach/memfd.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include "base/size.h"

namespace tierswap {
namespace {

constexpr int kSeals = F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;
constexpr int kWriteSeals = F_SEAL_WRITE | F_SEAL_FUTURE_WRITE;

}  // namespace

Result<Fd> create_memfd(const char* name, uint64_t bytes) {
  // Beyond the limit, ftruncate() would end the process with SIGXFSZ.
  if (rlimit limit{}; ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && bytes > limit.rlim_cur) {
    return fail(Code::invalid, "paged RAM needs a file of " + format_size(bytes) +
                                   " in memory, but the file size limit (`ulimit -f`) is " +
                                   format_size(limit.rlim_cur));
  }
  Fd fd(::memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!fd || ::ftruncate(fd.get(), static_cast<off_t>(bytes)) != 0 ||
      ::fcntl(fd.get(), F_ADD_SEALS, kSeals) != 0) {
    return fail_errno("cannot make a memfd");
  }
  return fd;
}

bool is_sealed_memfd(const Fd& fd, uint64_t bytes) {
  // Seals come first: asking any other kind of file about itself might block.
  const int seals = ::fcntl(fd.get(), F_GET_SEALS);
  if (seals < 0 || (seals & (kSeals | kWriteSeals)) != kSeals) return false;
  struct stat file{};
  struct statfs system{};
  return (::fcntl(fd.get(), F_GETFL) & O_ACCMODE) == O_RDWR && ::fstat(fd.get(), &file) == 0 &&
         std::cmp_equal(file.st_size, bytes) && ::fstatfs(fd.get(), &system) == 0 &&
         system.f_type == TMPFS_MAGIC;
}

bool has_page(const Fd& memfd, PageNo page) {
  const auto offset = static_cast<off_t>(page * kPageSize);
  return ::lseek(memfd.get(), offset, SEEK_DATA) == offset;
}

int64_t count_pages(const Fd& memfd) {
  struct stat about{};
  ::fstat(memfd.get(), &about);
  return about.st_blocks * S_BLKSIZE / int64_t{kPageSize};
}

Mapping::~Mapping() {
  if (!bytes_.empty()) ::munmap(bytes_.data(), bytes_.size());
}

void Mapping::retire() {
  const std::span<char> bytes = std::exchange(bytes_, {});
  if (bytes.empty()) return;
  ::mmap(bytes.data(), bytes.size(), PROT_NONE, MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

Result<Mapping> Mapping::of(const Fd& fd, uint64_t bytes, void* address) {
  const int flags = MAP_SHARED | (address == nullptr ? 0 : MAP_FIXED);
  void* start = ::mmap(address, bytes, PROT_READ | PROT_WRITE, flags, fd.get(), 0);
  if (start == MAP_FAILED) return fail_errno("cannot map a memfd");
  return Mapping(start, bytes);
}

Result<Mapping> Mapping::reserve_aligned(uint64_t bytes) {
  const uint64_t room = bytes + kHugePageSize;
  void* reserved = ::mmap(nullptr, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reserved == MAP_FAILED) return fail_errno("cannot map a memfd");
  Mapping mapping(reserved, room);
  const uint64_t skipped = round_up(mapping.address(), kHugePageSize) - mapping.address();
  if (skipped > 0) ::munmap(reserved, skipped);
  ::munmap(mapping.as<char>(skipped + bytes), kHugePageSize - skipped);
  mapping.bytes_ = mapping.bytes_.subspan(skipped, bytes);
  return mapping;
}

Result<Mapping> Mapping::aligned(const Fd& fd, uint64_t bytes, uint64_t offset) {
  Result<Mapping> mapping = reserve_aligned(bytes);
  if (mapping && ::mmap(mapping->as<char>(), bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED,
                        fd.get(), static_cast<off_t>(offset)) == MAP_FAILED) {
    return fail_errno("cannot map a memfd");
  }
  return mapping;
}

// One page is too little for khugepaged, and the longer copy that mremap() makes keeps its flags.
Result<Mapping> Mapping::without_huge_pages(const Fd& fd, uint64_t bytes, void* address) {
  Result<Mapping> place = address == nullptr ? reserve_aligned(bytes) : Mapping();
  if (!place) return place;
  const Result<Mapping> first_page = of(fd, kPageSize);
  if (!first_page) return fail(first_page);
  char* seed = first_page->as<char>();
  ::madvise(seed, kPageSize, MADV_NOHUGEPAGE);  // Fails if the kernel has none.
  ::munlock(seed, kPageSize);
  if (address == nullptr) address = place->as<char>();
  if (::mremap(seed, 0, bytes, MREMAP_MAYMOVE | MREMAP_FIXED, address) == MAP_FAILED)
    return fail_errno("cannot map a memfd");
  place->bytes_ = {};
  return Mapping(address, bytes);
}

}  // namespace tierswap
