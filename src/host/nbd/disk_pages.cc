#include "host/nbd/disk_pages.h"

#include <spdlog/spdlog.h>

#include "base/size.h"
#include "host/nbd/tuning.h"
#include "io/gather.h"

namespace tierswap::nbd {
namespace {

// Runs the tasks side by side.
Task<Result<>> first_failure(std::vector<Task<Result<>>> tasks) {
  if (tasks.size() == 1) co_return co_await tasks[0];
  for (Result<>& result : co_await gather(std::move(tasks))) {
    if (!result) co_return std::move(result);
  }
  co_return Result<>();
}

}  // namespace

DiskPages::DiskPages(Loop& loop, DiskBackend backend, Duration write_timeout)
    : loop_(loop),
      backend_(backend),
      write_timeout_(write_timeout),
      read_quota_(loop),
      write_quota_(loop) {}

Task<> DiskPages::warn_of_unreserved_zeros() {
  const pb::VmSpec& vm = backend_.space.spec();
  if (vm.quota_bytes() >= vm.size_bytes() || std::exchange(has_warned_of_zeros_, true)) co_return;
  spdlog::warn(
      "a client of VM {} asks that zeros keep their room (NO_HOLE), but none is reserved, so a "
      "write beyond its quota of {} will be refused; to prevent that, raise the quota to {}",
      vm.name(), format_size(vm.quota_bytes()), format_size(vm.size_bytes()));
}

Task<Result<std::vector<PackedPage>>> DiskPages::fetch(std::vector<PageNo> pages, Need need) {
  loop_.expect_requests();
  co_await read_quota_.take(pages.size());
  std::vector<Task<Result<SwappedIn>>> reads;
  for (const PageNo page : pages) reads.push_back(swap_in(page, need));
  std::vector<PackedPage> contents;
  for (Result<SwappedIn>& read : co_await gather(std::move(reads))) {
    if (!read) co_return fail(read);
    contents.push_back(std::move(read->contents));
  }
  co_return contents;
}

Task<Result<SwappedIn>> DiskPages::swap_in(PageNo page, Need need) {
  const Time asked = loop_.now();
  Result<SwappedIn> read = co_await backend_.space.swap_in(page, need);
  if (read && loop_.now() - asked >= tuning::kNbdReadRecheckInterval) ++slow_pages_;
  co_return read;
}

Task<Result<>> DiskPages::verify(PageRange pages) {
  co_await read_quota_.take(pages.count);
  std::vector<Task<Result<>>> reads;
  for (PageNo page = pages.first; page < pages.end(); ++page) reads.push_back(verify_page(page));
  co_return co_await first_failure(std::move(reads));
}

// Reads as a prefetch, so that the policy does not count two uses. A failure is repeated as a real
// read, because only those count a lost page in the metrics.
Task<Result<>> DiskPages::verify_page(PageNo page) {
  Result<SwappedIn> read = co_await swap_in(page, Need::prefetch);
  if (!read) read = co_await swap_in(page, Need::read);
  if (!read) co_return fail(read);
  co_return Result<>();
}

Task<> DiskPages::note_reads(ReadReport report) {
  loop_.expect_requests();
  backend_.metrics.guest_wait += report.waited;
  for (const auto& [copy, took] : report.direct) {
    backend_.direct.note_swap_in(copy.page, Need::read, copy.tier, took);
    if (copy.contents) backend_.hints.consider_keeping(copy);
  }
  backend_.metrics.prefetches.used += report.prefetches.used;
  backend_.metrics.prefetches.fetched += report.prefetches.fetched;
  for (const PageNo page : report.to_prefetch) {
    if (backend_.space.is_stored(page) && to_prefetch_.size() < tuning::kNbdMaxQueuedPrefetchPages)
      to_prefetch_.push_back(page);
  }
  if (prefetching_.size() == 0 && !to_prefetch_.empty()) prefetching_.spawn(prefetch_loop());
  co_return;
}

// One page in each turn of the loop, so that no read waits behind a whole prefetch window.
Task<> DiskPages::prefetch_loop() {
  for (; !to_prefetch_.empty(); to_prefetch_.pop_front()) {
    co_await loop_.yield();
    backend_.hints.prefetch(to_prefetch_.front());
  }
}

// Each page is swapped out by itself, so that one which waits for the pool holds up no other.
Task<Result<>> DiskPages::store(std::vector<SealedPage> pages, Time arrived, OnTimeout on_timeout) {
  const bool came_alone = stores_begun_ == stores_ended_;
  const uint64_t number = ++stores_begun_;
  const Deferred end([this] { ++stores_ended_; });
  co_await backend_.throttle.take(pages.size());
  co_await write_quota_.take(pages.size());
  std::vector<Task<Result<>>> stores;
  for (SealedPage& page : pages) stores.push_back(store_page(page, arrived, on_timeout));
  const Result<> stored = co_await first_failure(std::move(stores));
  if (came_alone && number == stores_begun_) loop_.expect_requests();
  co_return stored;
}

Task<Result<>> DiskPages::store_page(SealedPage& page, Time arrived, OnTimeout on_timeout) {
  if (page.contents.is_zero()) {
    const Result<> freed = co_await free({page.page, 1}, arrived, on_timeout);
    if (!freed) co_return freed;
  } else {
    for (Time deadline = deadline_for(arrived);; deadline = loop_.now() + write_timeout_) {
      const auto stored = co_await backend_.batches.swap_out({&page, 1}, deadline);
      if (stored) break;
      if (!co_await should_try_again(stored.error().code, on_timeout)) co_return fail(stored);
      // A version that was refused is never stored.
      page = backend_.batches.seal(page.page, std::move(page.contents), loop_.random());
    }
  }
  backend_.metrics.swap_out_latency.record(loop_.now() - arrived);
  co_return Result<>();
}

Task<Result<>> DiskPages::free(PageRange pages, Time arrived, OnTimeout on_timeout) {
  for (Time deadline = deadline_for(arrived);; deadline = loop_.now() + write_timeout_) {
    const Result<> freed = co_await backend_.space.free(pages, deadline);
    if (freed || !co_await should_try_again(freed.error().code, on_timeout)) co_return freed;
  }
}

Task<bool> DiskPages::should_try_again(Code failure, OnTimeout on_timeout) {
  if (failure != Code::no_space) co_return false;
  last_refusal_ = loop_.now();
  if (on_timeout == OnTimeout::refuse) co_return false;
  co_await loop_.sleep(loop_.jitter(tuning::kNbdChangeRetryDelay));
  co_return true;
}

// The write timeout normally starts now, since an earlier change's swap-in may have delayed this
// one for any length of time. If a change has been refused since this one arrived, it starts at the
// arrival instead, or the timeouts of queued changes would add up.
Time DiskPages::deadline_for(Time arrived) const {
  return (last_refusal_ >= arrived ? arrived : loop_.now()) + write_timeout_;
}

}  // namespace tierswap::nbd
