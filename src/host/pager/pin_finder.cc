#include "host/pager/pin_finder.h"

#include <sys/mman.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <future>
#include <map>
#include <thread>

#include "host/pager/numa.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

// A busy real-time thread can hold a drain up for ever, so it has a thread of its own. The other
// cores are drained meanwhile, and list no more pages until it ends.
void drain_lists_of_pages() {
  static std::mutex turn;
  static std::shared_future<void> latest;
  static Time deadline;
  std::unique_lock lock(turn);
  if (!latest.valid() || latest.wait_for(0s) == std::future_status::ready) {
    std::packaged_task<void()> drain(drain_every_core);
    latest = drain.get_future();
    deadline = std::chrono::steady_clock::now() + tuning::kListDrainPatience;
    try {
      std::thread(std::move(drain)).detach();
    } catch (const std::system_error&) {  // At a limit on threads.
      drain_every_core();
    }
  }
  const auto [drained, until] = std::pair(latest, deadline);
  lock.unlock();
  drained.wait_until(until);
}

}  // namespace

std::vector<PageNo> PinFinder::find(std::span<const PageNo> pages) const {
  if (pages.empty()) return {};
  switch (search_.way()) {
    case pb::PinSearchStatus::COUNTING:
      return find_by_counting(pages);
    case pb::PinSearchStatus::MOVING:
      return find_by_moving(pages);
    case pb::PinSearchStatus::WAIVED:
      return {};
    default:
      return {pages.begin(), pages.end()};
  }
}

// A reference of a core's list cannot be told from a pin, so such a page stays until the list is
// drained. That is worth waiting for only if the lists could hold all of the guest, or if the
// kernel had swapped victims out, since each of those joins a list as it comes back.
std::vector<PageNo> PinFinder::find_by_counting(std::span<const PageNo> pages) const {
  static const int64_t most_listed = int64_t{::get_nprocs_conf()} * tuning::kListedPagesPerCore;
  bool has_recalled = false;
  const auto has_no_pin = [&](PageNo page, std::optional<int> others) {
    if (others) return *others == 0;
    if (!has_page(memory_, page)) return true;
    char byte = 0;
    has_recalled |= ::pread(memory_.get(), &byte, 1, static_cast<off_t>(page * kPageSize)) == 1;
    return false;
  };
  const auto pinned_among = [&](std::span<const PageNo> some) {
    const std::vector<std::optional<int>> others = search_.counter().others(memory_, some);
    std::vector<PageNo> pinned;
    for (size_t i = 0; i < some.size(); ++i) {
      if (!has_no_pin(some[i], others[i])) pinned.push_back(some[i]);
    }
    return pinned;
  };
  std::vector<PageNo> pinned = pinned_among(pages);
  if (pinned.empty() || (!has_recalled && count_pages(memory_) > most_listed)) return pinned;
  drain_lists_of_pages();
  return pinned_among(pinned);
}

// Linux 6.1 takes a page's new frame by the file's policy, and 6.12 by the calling thread's. So
// the pages of each NUMA node are moved apart, by a thread that prefers that node.
std::vector<PageNo> PinFinder::find_by_moving(std::span<const PageNo> pages) const {
  std::vector<PageNo> pinned;
  for (std::vector<PageNo> rest(pages.begin(), pages.end()); !rest.empty();)
    rest = move_those_of_one_node(rest, pinned);
  std::ranges::sort(pinned);
  return pinned;
}

// It adds those that stay in their frames to `pinned`, and returns those of other nodes.
std::vector<PageNo> PinFinder::move_those_of_one_node(std::span<const PageNo> pages,
                                                      std::vector<PageNo>& pinned) const {
  const Result<Mapping> alias =
      Mapping::without_huge_pages(memory_, (uint64_t{pages.back()} + 1) * kPageSize);
  if (!alias) {
    pinned.insert(pinned.end(), pages.begin(), pages.end());
    return {};
  }
  std::map<PageNo, uint64_t> frames;
  std::vector<PageNo> elsewhere;
  int node = 0;
  for (const PageNo page : pages) {
    char* address = alias->as<char>(page * kPageSize);
    // The guest may have freed it, and a touch would fill the hole.
    const std::scoped_lock lock(punching_);
    if (!has_page(memory_, page)) continue;
    // It stores nothing. A fault for reading would map the page's neighbours too.
    ::madvise(address, kPageSize, MADV_POPULATE_WRITE);
    if (frames.empty()) {
      node = node_at(address);
    } else if (node_at(address) != node) {
      ::madvise(address, kPageSize, MADV_DONTNEED);
      elsewhere.push_back(page);
      continue;
    }
    frames[page] = search_.frame_at(address);
  }
  {
    const ThreadPolicy same_node(ThreadPolicy::Kind::prefer, only(node));
    move_to_new_frames(alias->bytes());
  }
  for (const auto [page, before] : frames) {
    const uint64_t after = search_.frame_at(alias->as<char>(page * kPageSize));
    if (before == 0 || after == 0 || after == before) pinned.push_back(page);
  }
  return elsewhere;
}

}  // namespace tierswap
