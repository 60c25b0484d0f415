#include "attach/blank_pages.h"

#include <algorithm>

#include "attach/page_flags.h"
#include "base/limits.h"

namespace tierswap {
namespace {

using attach::PageFlags;

// Pages are left out in the groups that share their flags. Smaller holes would gain nothing, since
// the streamer at either end fills them on its way.
constexpr uint64_t kGroupBytes = PageFlags::kPages * kPageSize;

// Both words must be seen at one instant. Between any two loads, a page could come in and lose its
// saved bit, or leave and lose the other. This exchange of zero for zero is a load of 16 bytes.
#if defined(__x86_64__)
[[gnu::target("cx16"), gnu::noinline]]
#endif
bool has_no_flag(PageFlags& flags) {
  static_assert(sizeof flags == sizeof(__uint128_t));
  return __sync_bool_compare_and_swap(reinterpret_cast<__uint128_t*>(&flags), 0, 0);
}

// Each group that it names was all zeros at some instant of the call. The kernel is asked too,
// because a daemon up to 0.2.0 clears the flags of present pages for a moment when it attaches.
std::vector<bool> find_blank_groups(const PagedMemory& memory, const Mapping& notes) {
  std::vector<bool> are_blank(memory.bytes().size() / kGroupBytes);
  uint64_t next_present = memory.next_present_byte(0);
  for (size_t group = 0; group < are_blank.size(); ++group) {
    if (!has_no_flag(notes.as<PageFlags>(kPageSize)[group])) continue;
    const uint64_t start = group * kGroupBytes;
    if (next_present < start) next_present = memory.next_present_byte(start);
    are_blank[group] = next_present >= start + kGroupBytes;
  }
  // Once the guest is released, the kernel fills holes, and nobody sets a flag. So this comes last.
  if (memory.is_released()) are_blank.assign(are_blank.size(), false);
  return are_blank;
}

void for_each_run(std::span<char> bytes, const auto& includes, const auto& visit) {
  const size_t groups = bytes.size() / kGroupBytes;
  for (size_t first = 0, end = 0; first < groups; first = ++end) {
    while (end < groups && includes(end)) ++end;
    if (end > first) visit(bytes.subspan(first * kGroupBytes, (end - first) * kGroupBytes));
  }
}

}  // namespace

bool is_all_blank(const PagedMemory& memory) {
  const Result<Mapping> notes = memory.map_notes();
  if (!notes || memory.resident_bytes() > 0) return false;
  const std::span all(notes->as<PageFlags>(kPageSize),
                      divide_up(memory.bytes().size(), kGroupBytes));
  return std::ranges::all_of(all, has_no_flag) && !memory.is_released();
}

// A group stays out only if it is blank at an instant after its removal has returned. The target
// has the same zeros, and any later store is in the log. The first look only saves work: a store
// may follow it and be forgotten, but it leaves a flag for the second look.
void leave_out_blank_pages(const PagedMemory& memory, const PagesToSend& migration) {
  const Result<Mapping> notes = memory.map_notes();
  if (!notes) return;
  const std::vector<bool> removed = find_blank_groups(memory, *notes);
  for_each_run(memory.bytes(), [&](size_t group) { return removed[group]; }, migration.remove);
  const std::vector<bool> still_blank = find_blank_groups(memory, *notes);
  for_each_run(
      memory.bytes(), [&](size_t group) { return removed[group] && !still_blank[group]; },
      migration.add);
}

}  // namespace tierswap
