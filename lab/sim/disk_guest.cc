#include "sim/disk_guest.h"

namespace tierswap::sim {
namespace {

constexpr size_t kMaxInFlight = 96;

}  // namespace

DiskGuest::DiskGuest(Loop& loop, Random& random, CheckedSpace& space, GuestBehavior& behavior)
    : loop_(loop),
      random_(random),
      space_(space),
      behavior_(behavior),
      pages_(space.spec().size_bytes() / kPageSize / behavior.stride) {
  scope_.spawn(run());
}

// Each of these objects is one connection.
Task<> DiskGuest::run() {
  co_await space_.lease().await_held();
  for (;;) {
    co_await loop_.sleep(loop_.jitter(behavior_.pause));
    if (behavior_.activity == Activity::work) co_await burst();
    if (behavior_.activity == Activity::fill) co_await fill();
  }
}

Task<> DiskGuest::burst() {
  Burst burst(random_, pages_);
  const Duration gap = random_.spread(1us, 1ms);
  while (const auto page = burst.next()) {
    if (scope_.size() > kMaxInFlight) break;
    scope_.spawn(random_.chance(0.05) ? give_up_on(request(*page)) : request(*page));
    co_await loop_.sleep(loop_.jitter(gap));
  }
}

Task<> DiskGuest::request(PageNo page) {
  const Duration timeout = random_.chance(0.3) ? random_.spread(1us, 500ms) : kJudgedWait;
  if (!random_.chance(behavior_.writes)) {
    if (random_.chance(0.1)) co_return space_.prefetch(page);
    if (random_.chance(0.5) && co_await read_directly(page)) co_return;
    std::ignore = co_await space_.swap_in(page, Need::read);
  } else if (random_.chance(0.05)) {
    co_await write_run(page, timeout);
  } else if (random_.chance(0.9)) {
    std::ignore = co_await write(page, timeout);
  } else if (random_.chance(0.2)) {
    std::ignore = co_await space_.swap_out(page, {}, loop_.now() + timeout);
  } else {
    const uint32_t most = behavior_.stride > 1 ? 4 * pages_ : 32;
    const uint32_t count = random_.chance(0.9) ? 1 : random_.spread(2, most);
    std::ignore =
        co_await space_.free({page, std::min(count, pages_ - page)}, loop_.now() + timeout);
  }
}

// As the VM's thread does. By the time the shard's loop hears of it, the page may have changed.
Task<bool> DiskGuest::read_directly(PageNo page) {
  PageCopy copy = space_.locate(page);
  space_.read_here({&copy, 1}, [] {});
  if (!copy.contents) co_return false;
  co_await loop_.sleep(random_.spread(1us, 20ms));
  space_.note_swap_in(page, Need::read, copy.tier, 10us);
  space_.consider_keeping(std::move(copy));
  co_return true;
}

Task<> DiskGuest::give_up_on(Task<> request) {
  Scope cancelled;
  cancelled.spawn(std::move(request));
  co_await loop_.sleep(random_.spread(1us, 20ms));
}

Task<Result<>> DiskGuest::write(PageNo page, Duration timeout) {
  return space_.swap_out(page, pack(contents_of(draw_content(random_, behavior_.dense))),
                         loop_.now() + timeout);
}

Task<> DiskGuest::write_run(PageNo first, Duration timeout) {
  std::vector<SealedPage> run;
  const PageNo end = std::min<uint64_t>(first + random_.between(2, 8), pages_);
  for (PageNo page = first; page < end; ++page) {
    run.push_back(space_.seal(page, pack(contents_of(draw_content(random_, behavior_.dense))),
                              loop_.random()));
  }
  std::ignore = co_await space_.swap_out(run, loop_.now() + timeout);
}

Task<> DiskGuest::fill() {
  PageNo next = 0;
  Scope writers;
  for (uint64_t i = random_.between(4, 32); i > 0; --i) writers.spawn(fill_from(next));
  while (writers.size() > 0) co_await loop_.sleep(20ms);
  behavior_.activity = Activity::rest;
}

Task<> DiskGuest::fill_from(PageNo& next) {
  while (next < pages_) {
    const PageNo page = next++;
    if (space_.is_stored(page) || !random_.chance(behavior_.fullness)) continue;
    if (failed_with(co_await write(page, kJudgedWait), Code::no_space)) co_return;
  }
}

}  // namespace tierswap::sim
