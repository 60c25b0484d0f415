#include "host/nbd/swap_disk.h"

#include "host/nbd/tuning.h"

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

Task<> nothing() { co_return; }

}  // namespace

SwapDisk::SwapDisk(Loop& loop, Loop& shard, DiskBackend backend, Duration write_timeout)
    : loop_(loop),
      backend_(backend),
      size_(backend.space.spec().size_bytes()),
      pages_(shard, backend, write_timeout),
      shard_(loop, shard),
      workers_(shard),
      reader_(loop, workers_, std::bind_front(&SwapDisk::read_here, this)),
      sealer_(loop, workers_, std::bind_front(&SwapDisk::seal, this)),
      changes_(loop),
      prefetcher_(backend.policy.make_prefetcher(pages_touched(0, size_).count, nullptr)),
      report_is_due_(loop),
      reported_(loop) {
  std::ignore = workers_.offload([] {});  // This starts the workers.
}

Task<Result<>> SwapDisk::read(uint64_t offset, std::span<char> into) {
  const Time arrived = loop_.now();
  const auto reads = co_await read_pages(pages_touched(offset, into.size()));
  if (!has_lease()) co_await await_lease();
  if (!reads) co_return fail(reads);
  for (uint64_t skipped = offset % kPageSize; const PageRead& read : *reads) {
    into = into.subspan(read.bytes.copy(into.data(), into.size(), std::exchange(skipped, 0)));
  }
  const Duration took = loop_.now() - arrived;
  prefetch_price_.note_work(1, took);
  report_.waited += took;
  schedule_report();
  co_return Result<>();
}

bool SwapDisk::needs_pool(uint64_t offset, uint64_t length) const {
  const PageRange pages = pages_touched(offset, length);
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    if (backend_.direct.locate(page).tier == Tier::pool) return true;
  }
  return false;
}

Task<> SwapDisk::await_lease() { co_await shard_.call(backend_.lease.await_held()); }

Task<Result<std::vector<SwapDisk::PageRead>>> SwapDisk::read_pages(PageRange pages) {
  const bool came_alone = pages.count == 1 && reads_begun_ == reads_ended_;
  const uint64_t number = ++reads_begun_;
  const Deferred end([this] { ++reads_ended_; });
  while (report_.direct.size() >= tuning::kNbdMaxUnreportedReads) co_await reported_.wait();
  // The shard may yet begin a change that was cancelled, and a read here would not see that coming.
  if (const uint64_t cancelled = cancelled_; cancelled > dropped_) {
    co_await shard_.call(nothing());
    dropped_ = std::max(dropped_, cancelled);
  }
  const Time began = loop_.now();
  std::vector<PageRead> reads;
  for (PageNo page = pages.first; page < pages.end(); ++page) reads.push_back({{.page = page}});
  reads = co_await reader_.process(std::move(reads));
  if (came_alone && number == reads_begun_ && reads[0].copy.tier == Tier::pool)
    co_await read_from_pool(reads[0]);
  const Duration took = loop_.now() - began;
  for (PageRead& read : reads) {
    if (read.bytes.empty()) continue;
    if (report_.direct.size() >= tuning::kNbdReportedContentsPages) read.copy.contents.reset();
    report_.direct.push_back({std::move(read.copy), took});
    schedule_report();
  }
  if (const Result<> fetched = co_await fetch_unread(reads); !fetched) co_return fail(fetched);
  co_return reads;
}

// A page may change during this, and then reads as it was when it was located. That is allowed,
// since the change was not yet answered when the read arrived.
void SwapDisk::read_here(std::span<PageRead> reads) {
  std::vector<PageCopy> copies;
  for (const PageRead& read : reads) copies.push_back(backend_.direct.locate(read.copy.page));
  backend_.direct.read_here(copies, [] {});
  for (auto read = reads.begin(); PageCopy & copy : copies) {
    Bytes bytes = copy.contents ? unpacked(*copy.contents) : Bytes();
    *read++ = {std::move(copy), std::move(bytes)};
  }
}

// This blocks the thread for a few milliseconds at most, so it is only for a read that no other
// waits behind. If it fails, the page stays unread.
Task<> SwapDisk::read_from_pool(PageRead& read) {
  AwaitRecord await = backend_.direct.ask_pool(read.copy);
  if (!await) co_return;
  const Promise<Bytes> answer;
  await([answer](Bytes record) { answer.set(std::move(record)); });
  read.copy.record = co_await answer.future();
  backend_.direct.read_here({&read.copy, 1}, [] {});
  Bytes().swap(read.copy.record);
  if (read.copy.contents) read.bytes = unpacked(*read.copy.contents);
}

Task<Result<>> SwapDisk::fetch_unread(std::span<PageRead> reads) {
  std::vector<PageNo> unread;
  for (const PageRead& read : reads) {
    if (read.bytes.empty()) unread.push_back(read.copy.page);
  }
  if (unread.empty()) co_return Result<>();
  const auto fetched = co_await shard_.call(pages_.fetch(std::move(unread), Need::read));
  if (!fetched) co_return fail(fetched);
  for (auto contents = fetched->begin(); PageRead & read : reads) {
    if (read.bytes.empty()) read.bytes = unpacked(*contents++);
  }
  co_return Result<>();
}

void SwapDisk::read_ahead(uint64_t offset, uint64_t length) {
  if (length <= tuning::kNbdMaxFaultBytes)
    choosing_.spawn(choose_prefetches(pages_touched(offset, length)));
}

Task<> SwapDisk::choose_prefetches(PageRange read) {
  co_await loop_.yield();  // The read itself goes first.
  std::vector<PageNo> wanted;
  for (PageNo page = read.first; page < read.end(); ++page) {
    report_.prefetches.used += prefetcher_->on_miss(page, prefetch_price_.get(), wanted);
  }
  report_.prefetches.fetched += wanted.size();
  for (const PageNo page : wanted) {
    if (!read.contains(page) && report_.to_prefetch.size() < tuning::kNbdMaxQueuedPrefetchPages)
      report_.to_prefetch.push_back(page);
  }
  schedule_report();
}

void SwapDisk::schedule_report() {
  has_news_ = true;
  if (reporting_.size() == 0) reporting_.spawn(report_loop());
  if (is_report_due()) report_is_due_.notify();
}

bool SwapDisk::is_report_due() const {
  return !report_.to_prefetch.empty() || report_.direct.size() >= tuning::kNbdReportedContentsPages;
}

// Waking the shard's loop costs more than a read, so most reports wait for others. Only one is
// under way at a time, so a busy loop gets fewer and longer ones.
Task<> SwapDisk::report_loop() {
  while (has_news_) {
    co_await report_is_due_.wait_for(is_report_due() ? 0s : tuning::kNbdReportDelay);
    has_news_ = false;
    reported_.notify();
    co_await shard_.call(pages_.note_reads(std::exchange(report_, {})));
  }
}

Task<Result<>> SwapDisk::verify(uint64_t offset, uint64_t length) {
  const Result<> verified = co_await shard_.call(pages_.verify(pages_touched(offset, length)));
  if (!has_lease()) co_await await_lease();
  co_return verified;
}

std::optional<PageNo> SwapDisk::first_unreadable(uint64_t offset, uint64_t length) const {
  if (length == 0) return std::nullopt;
  const PageRange pages = pages_touched(offset, length);
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    if (!is_readable(page)) return page;
  }
  return std::nullopt;
}

Task<Result<>> SwapDisk::write(uint64_t offset, ByteView data, OnTimeout on_timeout) {
  Task<Result<>> writing = write_locked(offset, Bytes(data), loop_.now(), on_timeout);
  const RangeLock::Guard lock(changes_, pages_touched(offset, data.size()));
  co_await lock.acquired();
  co_return co_await writing;
}

Task<Result<>> SwapDisk::write_locked(uint64_t offset, Bytes data, Time arrived,
                                      OnTimeout on_timeout) {
  const PageRange pages = pages_touched(offset, data.size());
  if (const Result<> filled = co_await fill_pages(offset, data); !filled) co_return filled;
  std::vector<PageWrite> writes;
  for (uint32_t i = 0; i < pages.count; ++i) {
    writes.push_back({.sealed{.page = pages.first + i},
                      .bytes = data.substr(uint64_t{i} * kPageSize, kPageSize),
                      .salt = static_cast<uint32_t>(loop_.random())});
  }
  Bytes().swap(data);
  co_await loop_.yield();  // Reads that came with this write go before its compression.
  const Time queued = loop_.now();
  std::vector<SealedPage> sealed;
  for (PageWrite& write : co_await sealer_.process(std::move(writes))) {
    sealed.push_back(std::move(write.sealed));
  }
  if (loop_.now() > queued + tuning::kNbdOverloadedSealTime)
    overloaded_until_ = loop_.now() + tuning::kNbdFastCompressionTime;
  co_return co_await change_on_shard(pages_.store(std::move(sealed), arrived, on_timeout));
}

Task<Result<>> SwapDisk::change_on_shard(Task<Result<>> change) {
  bool has_ended = false;
  const Deferred count([&] { cancelled_ += has_ended ? 0 : 1; });
  const Result<> result = co_await shard_.call(std::move(change));
  has_ended = true;
  // Zeros for a page that is free here change nothing, so no other node has heard of them.
  if (result && !has_lease()) co_await await_lease();
  co_return result;
}

bool SwapDisk::is_changing(uint64_t offset, uint64_t length) const {
  return changes_.has_change_to(pages_touched(offset, length));
}

// Extends the data to whole pages, with what the rest of its first and last page holds now.
Task<Result<>> SwapDisk::fill_pages(uint64_t offset, Bytes& data) {
  const PageRange pages = pages_touched(offset, data.size());
  const uint64_t before = offset % kPageSize;
  const uint64_t after = uint64_t{pages.count} * kPageSize - before - data.size();
  std::vector<PageNo> edges;
  if (before > 0) edges.push_back(pages.first);
  if (after > 0 && (edges.empty() || pages.count > 1)) edges.push_back(pages.end() - 1);
  if (edges.empty()) co_return Result<>();
  const auto old = co_await shard_.call(pages_.fetch(std::move(edges), Need::write));
  if (!old) co_return fail(old);
  data = unpacked(old->front()).substr(0, before) + data +
         unpacked(old->back()).substr(kPageSize - after);
  co_return Result<>();
}

// Incompressible pages come in runs, and only the quick compression gives up on them cheaply. So
// the thorough one is used only after a page that shrank, and only while the cores keep up.
void SwapDisk::seal(std::span<PageWrite> writes) {
  const bool has_time = loop_.now() >= overloaded_until_.load();
  bool shrank = last_page_shrank_;
  for (auto& [sealed, bytes, salt] : writes) {
    PackedPage packed =
        pack(std::exchange(bytes, {}), shrank && has_time ? Effort::thorough : Effort::quick);
    shrank = packed.bytes.size() < kPageSize;
    if (!packed.is_zero()) sealed = backend_.batches.seal(sealed.page, std::move(packed), salt);
  }
  last_page_shrank_ = shrank;
}

Task<Result<>> SwapDisk::zero(uint64_t offset, uint64_t length, OnTimeout on_timeout) {
  const Time arrived = loop_.now();
  const RangeLock::Guard lock(changes_, pages_touched(offset, length));
  co_await lock.acquired();
  Result<> result;
  for (const uint64_t end = offset + length; result && offset < end;) {
    if (const uint64_t part = head_of(offset, end - offset, kPageSize); part < kPageSize) {
      result = co_await write_locked(offset, Bytes(part, '\0'), arrived, on_timeout);
      offset += part;
    } else {
      const uint64_t whole =
          std::min((end - offset) / kPageSize, tuning::kNbdTrimSlicePages) * kPageSize;
      result =
          co_await change_on_shard(pages_.free(pages_touched(offset, whole), arrived, on_timeout));
      offset += whole;
    }
  }
  co_return result;
}

}  // namespace tierswap::nbd
