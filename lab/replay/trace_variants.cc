#include "replay/trace_variants.h"

#include <algorithm>
#include <numeric>
#include <random>

namespace tierswap {
namespace {

std::vector<PageNo> pages_by_number(uint32_t pages) {
  std::vector<PageNo> all(pages);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

}  // namespace

// std::shuffle would give another order with another standard library.
std::vector<PageNo> shuffled_pages(PageRange pages, uint64_t seed) {
  std::vector<PageNo> shuffled(pages.count);
  std::iota(shuffled.begin(), shuffled.end(), pages.first);
  std::mt19937_64 random(seed);
  for (uint32_t left = pages.count; left > 1; --left) {
    std::swap(shuffled[left - 1], shuffled[random() % left]);
  }
  return shuffled;
}

Trace scattered(Trace trace, uint32_t pages, uint64_t seed) {
  const std::vector<PageNo> renumbered = shuffled_pages({0, pages}, seed);
  trace.pages = 0;
  for (Access& access : trace.accesses) {
    access.page = renumbered[access.page];
    trace.pages = std::max(trace.pages, access.page + 1);
  }
  return trace;
}

Trace with_backups(const Trace& trace, Duration period, Duration length) {
  std::vector<Access> reads;
  for (Duration start{}; start + length <= trace.length(); start += period) {
    for (PageNo page = 0; page < trace.pages; ++page) {
      const auto offset = length * (static_cast<double>(page) / trace.pages);
      reads.push_back({start + std::chrono::floor<Duration>(offset), page, Op::read});
    }
  }
  Trace merged{.pages = trace.pages};
  std::ranges::merge(trace.accesses, reads, std::back_inserter(merged.accesses), {}, &Access::time,
                     &Access::time);
  return merged;
}

std::vector<PageNo> pages_by_recency(const Trace& trace, uint32_t pages, Duration at, bool loops) {
  const std::vector<Access>& all = trace.accesses;
  const size_t entry = std::ranges::lower_bound(all, at, {}, &Access::time) - all.begin();
  std::vector<size_t> last_use(pages);
  for (size_t step = loops ? 0 : all.size() - entry; step < all.size(); ++step) {
    last_use[all[(entry + step) % all.size()].page] = step + 1;
  }
  std::vector<PageNo> order = pages_by_number(pages);
  std::ranges::sort(order, {}, [&](PageNo page) { return std::pair(last_use[page], page); });
  return order;
}

}  // namespace tierswap
