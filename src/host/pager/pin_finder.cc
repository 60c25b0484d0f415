#include "host/pager/pin_finder.h"

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <map>

namespace tierswap {
namespace {

// It moves each mapped page that is on none of the given nodes, and none is given. The mapping has
// the default policy already, so the one that the hypervisor has set for the file stays.
bool move_to_new_frames(std::span<char> bytes) {
  return ::syscall(SYS_mbind, bytes.data(), bytes.size(), long{MPOL_DEFAULT}, nullptr, 0L,
                   MPOL_MF_MOVE_ALL) == 0;
}

}  // namespace

PinFinder::PinFinder(const Fd& memory, std::mutex& punching)
    : memory_(memory), punching_(punching), support_(open_page_table()) {}

Result<> PinFinder::check_support() {
  const Fd no_memory;
  std::mutex unused;
  return PinFinder(no_memory, unused).support();
}

Result<> PinFinder::open_page_table() {
  page_table_ = Fd(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  if (!page_table_ && (errno == EMFILE || errno == ENFILE || errno == ENOMEM))
    return fail(Code::unreachable, "the host daemon cannot open a file");
  if (frame_at(&page_table_) != 0 && move_to_new_frames({})) return {};
  return fail(Code::invalid,
              "run the daemon with CAP_SYS_ADMIN and CAP_SYS_NICE, on a kernel with NUMA");
}

uint64_t PinFinder::frame_at(const void* address) const {
  constexpr uint64_t kPresentBit = uint64_t{1} << 63;
  constexpr uint64_t kFrameBits = (uint64_t{1} << 55) - 1;
  uint64_t entry = 0;
  const uint64_t offset = reinterpret_cast<uintptr_t>(address) / kPageSize * sizeof entry;
  std::ignore = ::pread(page_table_.get(), &entry, sizeof entry, static_cast<off_t>(offset));
  return (entry & kPresentBit) != 0 ? entry & kFrameBits : 0;
}

std::vector<PageNo> PinFinder::find(std::span<const PageNo> pages) const {
  if (!support_ || pages.empty()) return {};
  const Result<Mapping> alias =
      Mapping::without_huge_pages(memory_, (uint64_t{pages.back()} + 1) * kPageSize);
  if (!alias) return {pages.begin(), pages.end()};
  std::map<PageNo, uint64_t> frames;
  for (const PageNo page : pages) {
    char* address = alias->as<char>(page * kPageSize);
    // The guest may have freed it, and a touch would fill the hole.
    const std::scoped_lock lock(punching_);
    if (!has_page(memory_, page)) continue;
    // It stores nothing. A fault for reading would map the page's neighbours too.
    ::madvise(address, kPageSize, MADV_POPULATE_WRITE);
    frames[page] = frame_at(address);
  }
  move_to_new_frames(alias->bytes());
  std::vector<PageNo> pinned;
  for (const auto [page, before] : frames) {
    const uint64_t after = frame_at(alias->as<char>(page * kPageSize));
    if (before == 0 || after == 0 || after == before) pinned.push_back(page);
  }
  return pinned;
}

}  // namespace tierswap
