#include "host/pager/linux_huge_pages.h"

#include <linux/mman.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "attach/kernel_check.h"
#include "attach/memfd.h"
#include "host/pager/pin_search.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

// So many pages of a range, evenly spaced, are looked at to learn its page size.
constexpr uint32_t kProbes = 4;
constexpr uint32_t kProbeStridePages = kPagesPerHugePage / kProbes;

long faults_of_this_thread() {
  rusage usage{};
  ::getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt + usage.ru_majflt;  // NOLINT(*-union-access)
}

}  // namespace

LinuxHugePages::LinuxHugePages(const Fd& memory, const Userfaultfd& faults, Note& note,
                               const Fd& guest)
    : memory_(memory),
      faults_(faults),
      unregistered_(note.range_plus_one),
      guest_(guest),
      may_have_any_(check_collapse(running_kernel().release).has_value()),
      support_(check_support()) {
  // A daemon that had inherited this flag would take every huge page for small ones.
  ::prctl(PR_SET_THP_DISABLE, 0, 0, 0, 0);
}

Result<> LinuxHugePages::check_support() const {
  if (Result<> safe = check_collapse(running_kernel().release); !safe) return safe;
  if (faults_.address() % kHugePageSize != 0) {
    return fail(Code::invalid, "the guest's memory does not start at a multiple of 2 MiB");
  }
  if (!advise_guest({}, MADV_COLD)) {
    return fail_errno("the daemon needs CAP_SYS_NICE and CAP_SYS_PTRACE over the guest's process");
  }
  return {};
}

bool LinuxHugePages::advise_guest(PageRange pages, int advice) const {
  // NOLINTNEXTLINE(*-int-to-ptr)
  const iovec part{reinterpret_cast<void*>(faults_.address() + pages.first * kPageSize),
                   pages.count * kPageSize};
  return ::syscall(SYS_process_madvise, guest_.get(), &part, 1, advice, 0) >= 0;
}

// The kernel keeps the page table of a range that can be write-protected, and so would go on
// mapping it in small pages. A range without holes or protected pages needs no userfaultfd.
Result<> LinuxHugePages::collapse(PageRange range) {
  static std::mutex one_at_a_time;  // So all guests together take one worker at most.
  const std::unique_lock turn(one_at_a_time, std::try_to_lock);
  if (!turn) return fail(Code::conflict);
  // This fails if the guest has mapped something else there, which must not become registered.
  if (!faults_.set_protected(range, false)) return fail_errno("the guest's mapping has changed");
  unregistered_ = range.first / kPagesPerHugePage + 1;
  if (!faults_.set_registered(range, false)) return fail_errno("cannot unregister a range");
  if (advise_guest(range, MADV_COLLAPSE)) return {};
  if (errno != EINVAL) return fail_errno("the kernel could not make one");
  return fail(Code::invalid,
              "they are turned off for this machine or for the guest's mapping, as in a guest that "
              "tierswap 0.1 started");
}

Result<> LinuxHugePages::finish_collapse() {
  const uint32_t number = unregistered_ - 1;
  if (number >= faults_.pages() / kPagesPerHugePage) return {};
  const PageRange range{number * kPagesPerHugePage, kPagesPerHugePage};
  if (!faults_.set_registered(range, true) && !faults_.set_protected(range, false)) {
    return fail(Code::unreachable, "a range of its memory cannot be registered again");
  }
  unregistered_ = 0;
  return {};
}

// A collapse gives up at a page that has one more reference. The range is checked only while that
// is held, since a collapse may end at any time before.
bool LinuxHugePages::while_split(PageRange range, PageNo present,
                                 const std::function<void()>& action) const {
  // Where a collapse fills holes, no mapping allows one, so every range is small. The mappings
  // below would let khugepaged find the file, and it may use that long after they have gone.
  if (!may_have_any_) {
    action();
    return true;
  }
  for (int tries = 0;; ++tries) {
    bool is_split = false;
    const bool was_held = holder_.while_held(present, [&] {
      is_split = is_small(range);
      if (is_split) action();
    });
    if (!was_held) return false;
    if (is_split || tries == tuning::kMaxSplitTries) return is_split;
    try_split(range);
  }
}

// MADV_COLD splits a huge page if it covers a part of it, finds that part mapped, and no other
// process maps any. It does not say whether it did. Any other reference to the page defeats it,
// even that of a thread which is just faulting on it.
void LinuxHugePages::try_split(PageRange range) const {
  for (const PageRange part : {PageRange{range.first, 1}, {range.first + 1, range.count - 1}}) {
    advise_guest(part, MADV_COLD);
    if (counted_size(range) == PageSize::small) return;
  }
  if (!has_page(memory_, range.first)) return;
  const Result<Mapping> alias = Mapping::aligned(memory_, kHugePageSize, range.first * kPageSize);
  if (!alias) return;
  ::munlock(alias->as<char>(), kHugePageSize);  // The daemon locks all that it maps.
  ::madvise(alias->as<char>(), kPageSize, MADV_POPULATE_WRITE);
  ::madvise(alias->as<char>(), kPageSize, MADV_COLD);
}

// A huge page has a reference for each of its parts, and only its first part has a count at all. A
// small page may have a few, such as the caller's own hold.
LinuxHugePages::PageSize LinuxHugePages::counted_size(PageRange range) const {
  const PinSearch& search = PinSearch::of_this_process();
  if (search.way() != pb::PinSearchStatus::COUNTING) return PageSize::unknown;
  std::array<PageNo, kProbes> probes{};
  for (uint32_t i = 0; i < kProbes; ++i) probes.at(i) = range.first + i * kProbeStridePages;
  const std::vector<std::optional<int>> counts = search.counter().others(memory_, probes);
  const auto is_low = [](std::optional<int> count) {
    return count && *count < ReferenceCounter::kMaxCount;
  };
  if (std::ranges::all_of(counts, is_low)) return PageSize::small;
  const bool has_only_head = counts[0] == ReferenceCounter::kMaxCount &&
                             std::ranges::count(counts, std::optional<int>()) == kProbes - 1;
  return has_only_head ? PageSize::huge : PageSize::unknown;
}

// In a new mapping, the first touch of a huge page maps all of it. So the range is small only if
// every touch faults. That is the last resort: a mapping locks the daemon's address space, and
// interrupts each core that it runs on, so workers that make many take turns. See journal/4050.
bool LinuxHugePages::is_small(PageRange range) const {
  const PageSize counted = counted_size(range);
  if (counted == PageSize::small) return true;
  for (PageNo page = range.first; page < range.end(); page += kProbeStridePages) {
    if (!has_page(memory_, page)) return true;  // A touch would fill it.
  }
  if (counted == PageSize::huge) return false;
  const Result<Mapping> alias = Mapping::aligned(memory_, kHugePageSize, range.first * kPageSize);
  if (!alias) return false;
  for (uint32_t page = 0; page < range.count; page += kProbeStridePages) {
    const long before = faults_of_this_thread();
    // It stores nothing. A fault for reading would map the page's neighbours too.
    if (::madvise(alias->as<char>(page * kPageSize), kPageSize, MADV_POPULATE_WRITE) != 0)
      return errno == EHWPOISON;  // The kernel splits a huge page that has a memory error.
    if (faults_of_this_thread() == before) return false;
  }
  return true;
}

}  // namespace tierswap
