#include "host/nbd/swap_disk.h"

#include "host/nbd/tuning.h"
#include "io/gather.h"

namespace tierswap::nbd {
namespace {

PageRange pages_touched(uint64_t offset, uint64_t length) {
  const auto first = static_cast<PageNo>(offset / kPageSize);
  return {first, static_cast<uint32_t>(divide_up(offset + length, kPageSize) - first)};
}

// How much of a range lies before the next multiple of `unit`.
uint64_t head_of(uint64_t offset, uint64_t length, uint64_t unit) {
  return std::min(length, unit - offset % unit);
}

Task<Result<>> first_failure(std::vector<Task<Result<>>> tasks) {
  for (Result<>& result : co_await gather(std::move(tasks))) {
    if (!result) co_return std::move(result);
  }
  co_return Result<>();
}

// Runs `part(start, length)` side by side for each page's share of a range.
Task<Result<>> for_each_page(uint64_t offset, uint64_t length, auto part) {
  if (head_of(offset, length, kPageSize) == length) return part(0, length);
  std::vector<Task<Result<>>> tasks;
  for (uint64_t start = 0; start < length;) {
    const uint64_t share = head_of(offset + start, length - start, kPageSize);
    tasks.push_back(part(start, share));
    start += share;
  }
  return first_failure(std::move(tasks));
}

}  // namespace

SwapDisk::SwapDisk(Loop& loop, DiskBackend backend, Duration write_timeout)
    : loop_(loop),
      space_(backend.space),
      hints_(backend.hints),
      metrics_(backend.metrics),
      write_timeout_(write_timeout),
      changes_(loop),
      read_quota_(loop),
      write_quota_(loop),
      prefetcher_(backend.policy.make_prefetcher(pages_touched(0, size()).count, nullptr)) {}

Task<Result<>> SwapDisk::read(uint64_t offset, std::span<char> into) {
  const Time arrived = loop_.now();
  co_await read_quota_.take(pages_touched(offset, into.size()).count);
  const Result<> result = co_await for_each_page(
      offset, into.size(),
      [&](uint64_t at, uint64_t size) { return read_page(offset + at, into.subspan(at, size)); });
  const Duration took = loop_.now() - arrived;
  if (result) metrics_.guest_wait += took;
  prefetch_price_.note_work(1, took);
  co_return result;
}

Task<Result<>> SwapDisk::read_page(uint64_t offset, std::span<char> into) {
  const Result<SwappedIn> page = co_await space_.swap_in(offset / kPageSize, Need::read);
  if (!page) co_return fail(page);
  if (into.size() == kPageSize) {
    ensure(unpack(page->contents.bytes, into.first<kPageSize>()), "a packed page unpacks");
  } else {
    unpacked(page->contents).copy(into.data(), into.size(), offset % kPageSize);
  }
  co_return Result<>();
}

Task<Result<>> SwapDisk::verify(uint64_t offset, uint64_t length) {
  co_await read_quota_.take(pages_touched(offset, length).count);
  co_return co_await for_each_page(offset, length, [&](uint64_t at, uint64_t) {
    return verify_page((offset + at) / kPageSize);
  });
}

// Reads as a prefetch, so that the policy does not count two uses. A failure is repeated as a real
// read, because only those count a lost page in the metrics.
Task<Result<>> SwapDisk::verify_page(PageNo page) {
  Result<SwappedIn> read = co_await space_.swap_in(page, Need::prefetch);
  if (!read) read = co_await space_.swap_in(page, Need::read);
  if (!read) co_return fail(read);
  co_return Result<>();
}

std::optional<PageNo> SwapDisk::first_unreadable(uint64_t offset, uint64_t length) const {
  if (length == 0) return std::nullopt;
  const PageRange pages = pages_touched(offset, length);
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    if (!is_readable(page)) return page;
  }
  return std::nullopt;
}

Task<Result<>> SwapDisk::write(uint64_t offset, ByteView data) {
  const Time arrived = loop_.now();
  const RangeLock::Guard lock(changes_, pages_touched(offset, data.size()));
  Task<Result<>> pages = for_each_page(offset, data.size(), [&](uint64_t at, uint64_t size) {
    return write_page(offset + at, Bytes(data.substr(at, size)), arrived);
  });
  co_await loop_.yield();  // Reads that came with this write go before its compression.
  co_await write_quota_.take(pages_touched(offset, data.size()).count);
  if (loop_.now() > arrived + tuning::kNbdOverloadedTurnTime)
    overloaded_until_ = loop_.now() + tuning::kNbdFastCompressionTime;
  co_await lock.acquired();
  co_return co_await pages;
}

// The caller's lock keeps every other change off the page between the read and the write.
Task<Result<>> SwapDisk::write_page(uint64_t offset, Bytes data, Time arrived) {
  const auto page = static_cast<PageNo>(offset / kPageSize);
  if (data.size() < kPageSize) {
    const Result<SwappedIn> old = co_await space_.swap_in(page, Need::write);
    if (!old) co_return fail(old);
    data = unpacked(old->contents).replace(offset % kPageSize, data.size(), data);
  }
  PackedPage packed = compress(std::move(data));  // Frees `data` before the wait.
  Result<> saved = co_await space_.swap_out(page, std::move(packed), deadline_for(arrived));
  if (failed_with(saved, Code::no_space)) last_refusal_ = loop_.now();
  if (saved) metrics_.swap_out_latency.record(loop_.now() - arrived);
  co_return saved;
}

// Incompressible pages come in runs, and only the quick compression gives up on them cheaply. So
// the thorough one is used only after a page that shrank, and only while the loop has time.
PackedPage SwapDisk::compress(Bytes page) {  // NOLINT(*-value-param): it is freed here.
  const bool thorough = last_page_shrank_ && loop_.now() >= overloaded_until_;
  PackedPage packed = pack(page, thorough ? Effort::thorough : Effort::quick);
  last_page_shrank_ = packed.bytes.size() < kPageSize;
  return packed;
}

// The write timeout normally starts now, since an earlier change's swap-in may have delayed this
// one for any length of time. If a change has been refused since this one arrived, it starts at the
// arrival instead, or the timeouts of queued changes would add up.
Time SwapDisk::deadline_for(Time arrived) const {
  return (last_refusal_ >= arrived ? arrived : loop_.now()) + write_timeout_;
}

Task<Result<>> SwapDisk::zero(uint64_t offset, uint64_t length) {
  const Time arrived = loop_.now();
  const RangeLock::Guard lock(changes_, pages_touched(offset, length));
  co_await lock.acquired();
  Result<> result;
  for (const uint64_t end = offset + length; result && offset < end;) {
    if (const uint64_t part = head_of(offset, end - offset, kPageSize); part < kPageSize) {
      result = co_await write_page(offset, Bytes(part, '\0'), arrived);
      offset += part;
    } else {
      const uint64_t whole =
          std::min((end - offset) / kPageSize, tuning::kNbdTrimSlicePages) * kPageSize;
      result = co_await space_.free(pages_touched(offset, whole), deadline_for(arrived));
      if (failed_with(result, Code::no_space)) last_refusal_ = loop_.now();
      offset += whole;
      if (offset < end) co_await loop_.yield();
    }
  }
  co_return result;
}

void SwapDisk::read_ahead(uint64_t offset, uint64_t length) {
  if (length > tuning::kNbdMaxFaultBytes) return;
  const PageRange read = pages_touched(offset, length);
  std::vector<PageNo> wanted;
  for (PageNo page = read.first; page < read.end(); ++page) {
    metrics_.prefetches.used += prefetcher_->on_miss(page, prefetch_price_.get(), wanted);
  }
  metrics_.prefetches.fetched += wanted.size();
  for (const PageNo page : wanted) {
    if (read.contains(page) || !space_.is_stored(page)) continue;
    if (to_prefetch_.size() < tuning::kNbdMaxQueuedPrefetchPages) to_prefetch_.push_back(page);
  }
  if (prefetching_.size() == 0 && !to_prefetch_.empty()) prefetching_.spawn(prefetch_loop());
}

// One page in each turn of the loop, so that no read waits behind a whole prefetch window.
Task<> SwapDisk::prefetch_loop() {
  for (; !to_prefetch_.empty(); to_prefetch_.pop_front()) {
    co_await loop_.yield();
    hints_.prefetch(to_prefetch_.front());
  }
}

}  // namespace tierswap::nbd
