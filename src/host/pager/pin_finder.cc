#include "host/pager/pin_finder.h"

#include <fcntl.h>
#include <linux/mempolicy.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>

#include <future>
#include <map>
#include <thread>

#include "host/pager/tuning.h"

namespace tierswap {
namespace {

// It moves each mapped page that is on none of the given nodes, and none is given. The mapping has
// the default policy already, so the one that the hypervisor has set for the file stays.
bool move_to_new_frames(std::span<char> bytes) {
  return ::syscall(SYS_mbind, bytes.data(), bytes.size(), long{MPOL_DEFAULT}, nullptr, 0L,
                   MPOL_MF_MOVE_ALL) == 0;
}

// A request to move no pages at all still drains every core's lists. Without nodes it does nothing.
bool move_no_pages(const int* nodes) {
  return ::syscall(SYS_move_pages, 0, 0L, nullptr, nodes, nullptr, 0) == 0;
}

// A busy real-time thread can hold a drain up for ever, so it has a thread of its own. The other
// cores are drained meanwhile, and list no more pages until it ends.
void drain_lists_of_pages() {
  static std::mutex turn;
  static std::shared_future<void> latest;
  static Time deadline;
  std::unique_lock lock(turn);
  if (!latest.valid() || latest.wait_for(0s) == std::future_status::ready) {
    std::packaged_task<void()> drain([node = 0] { move_no_pages(&node); });
    latest = drain.get_future();
    deadline = std::chrono::steady_clock::now() + tuning::kListDrainPatience;
    try {
      std::thread(std::move(drain)).detach();
    } catch (const std::system_error&) {  // At a limit on threads.
      const int node = 0;
      move_no_pages(&node);
    }
  }
  const auto [drained, until] = std::pair(latest, deadline);
  lock.unlock();
  drained.wait_until(until);
}

}  // namespace

PinFinder::PinFinder(const Fd& memory, std::mutex& punching)
    : memory_(memory), punching_(punching), support_(choose_way()) {}

Result<> PinFinder::check_support() {
  const Fd no_memory;
  std::mutex unused;
  return PinFinder(no_memory, unused).support();
}

Result<> PinFinder::choose_way() {
  if (!move_no_pages(nullptr))
    return fail(Code::invalid, "the daemon needs a kernel with NUMA, and its call move_pages");
  const Result<const ReferenceCounter*> counter = ReferenceCounter::get();
  counter_ = counter.value_or(nullptr);
  if (counter) return {};
  const std::string cause = "the host daemon " + counter.error().message;
  if (failed_with(counter, Code::unreachable)) return fail(Code::unreachable, cause);
  page_table_ = Fd(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  if (!page_table_ && (errno == EMFILE || errno == ENFILE || errno == ENOMEM))
    return fail(Code::unreachable, "the host daemon cannot open a file");
  if (frame_at(&page_table_) != 0 && move_to_new_frames({})) return {};
  return fail(Code::invalid, cause +
                                 "; run it with CAP_BPF and CAP_PERFMON on a kernel with BTF, or "
                                 "else as root with CAP_SYS_ADMIN and CAP_SYS_NICE");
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
  return counter_ != nullptr ? find_by_counting(pages) : find_by_moving(pages);
}

// A page on a core's list seems pinned, and stays. That matters only to a guest so small that those
// lists could hold all of it.
std::vector<PageNo> PinFinder::find_by_counting(std::span<const PageNo> pages) const {
  static const int64_t most_listed = int64_t{::get_nprocs_conf()} * tuning::kListedPagesPerCore;
  const auto has_no_pin = [this](PageNo page) { return counter_->others(memory_, page) == 0; };
  std::vector<PageNo> pinned(pages.begin(), pages.end());
  std::erase_if(pinned, has_no_pin);
  if (pinned.empty() || count_pages(memory_) > most_listed) return pinned;
  drain_lists_of_pages();
  std::erase_if(pinned, has_no_pin);
  return pinned;
}

std::vector<PageNo> PinFinder::find_by_moving(std::span<const PageNo> pages) const {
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
