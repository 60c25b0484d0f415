#include "sim/memory_guest.h"

#include <algorithm>

#include "sim/violation.h"

namespace tierswap::sim {

MemoryGuest::MemoryGuest(World& world, Loop& daemon, uint32_t pages, GuestBehavior& behavior)
    : world_(world),
      behavior_(behavior),
      memory_(std::make_shared<Memory>(world, daemon, pages, behavior.most_pages_held(),
                                       world.random().chance(0.8))),
      pages_(pages) {
  for (uint64_t i = world.random().between(1, 3); i > 0; --i) processors_.spawn(run(i == 1));
}

Task<> MemoryGuest::run(bool leads) {
  for (;;) {
    co_await world_.loop.sleep(world_.loop.jitter(2 * behavior_.pause));
    if (behavior_.activity == Activity::work) co_await burst();
    if (behavior_.activity == Activity::fill && leads) co_await fill();
  }
}

Task<> MemoryGuest::burst() {
  Random& random = world_.random();
  Burst burst(random, pages_.size());
  const Duration gap = random.spread(1us, 200us);
  while (const auto page = burst.next()) {
    if (random.chance(0.01)) {
      co_await free({*page, std::min<uint32_t>(random.spread(1, 32), pages_.size() - *page)});
    } else if (random.chance(0.01)) {
      memory_->unmap(std::array{PageRange{*page, 1}});
    } else {
      co_await touch(*page, random.chance(behavior_.writes));
    }
    co_await world_.loop.sleep(gap);
  }
}

Task<> MemoryGuest::fill() {
  for (PageNo page = 0; page < pages_.size(); ++page) {
    co_await touch(page,
                   pages_[page].content == kZeros && world_.random().chance(behavior_.fullness));
  }
  behavior_.activity = Activity::rest;
}

Task<> MemoryGuest::touch(PageNo number, bool writes) {
  Page& page = pages_[number];
  if (page.being_freed) co_return;
  std::optional<ContentId> replacement;
  if (writes) {
    replacement =
        world_.random().chance(0.02) ? kZeros : draw_content(world_.random(), behavior_.dense);
  }
  ++page.users;
  const ContentId found = co_await memory_->access(number, replacement);
  --page.users;
  if (found != page.content) {
    violation("stale data: a guest finds {:x} in page {}, not {:x}", found, number, page.content);
  }
  page.content = replacement.value_or(found);
}

Task<> MemoryGuest::free(PageRange range) {
  const std::span<Page> pages = std::span(pages_).subspan(range.first, range.count);
  if (std::ranges::any_of(pages, [](Page& page) { return page.users || page.being_freed; })) {
    co_return;
  }
  spdlog::trace("a guest frees {}..{}", range.first, range.end());
  for (Page& page : pages) page.being_freed = true;
  co_await memory_->free(range);
  std::ranges::fill(pages, Page{});
}

}  // namespace tierswap::sim
