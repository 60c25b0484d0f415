#include "sim/space/paging_guest.h"

#include "sim/violation.h"

namespace tierswap::sim {
namespace {

constexpr uint32_t kEvictionBatchPages = 16;
constexpr uint32_t kMaxLeavingPages = 2 * kEvictionBatchPages;
constexpr Duration kWarmingGap = 100us;
constexpr Duration kWriteTimeout = 3s;

}  // namespace

PagingGuest::PagingGuest(Loop& loop, Random& random, const MemoryBackend& backend,
                         const DrawnGuest& drawn, PageSizes sizes, PagingStats& stats)
    : loop_(loop),
      random_(random),
      backend_(backend),
      drawn_(drawn),
      sizes_(sizes),
      stats_(stats),
      pages_(drawn.pages) {
  backend_.space.record_as_memory();
  backend_.cache.note_guest_checks_versions();
}

Task<> PagingGuest::warm() {
  for (PageNo page = 0; page < pages_.size(); ++page) {
    co_await touch({page, true});
    if (page % 8 == 0) co_await loop_.sleep(8 * kWarmingGap);
  }
}

Task<> PagingGuest::work() {
  AccessPattern pattern(drawn_.pattern, drawn_.pages, drawn_.write_share);
  const auto gap = std::chrono::round<Duration>(1s / drawn_.touches_per_second);
  for (;;) {
    co_await loop_.sleep(loop_.jitter(gap));
    co_await touch(pattern.next(random_));
  }
}

Task<> PagingGuest::touch(AccessPattern::Touch touch) {
  Page& page = pages_[touch.page];
  if (!page.is_resident || page.is_leaving) {
    waiting_since_ = loop_.now();
    co_await fault(touch.page, touch.writes ? Need::write : Need::read);
    note_open_wait();
    waiting_since_.reset();
  }
  page.is_referenced = true;
  if (touch.writes) {
    page.content = sizes_.draw(random_);
    page.version = Version::none;
  }
  keep_frames_vacant();
}

void PagingGuest::note_open_wait() {
  const Duration wait = loop_.now() - waiting_since_.value_or(loop_.now());
  stats_.waited += wait;
  stats_.longest_wait = std::max(stats_.longest_wait, wait);
}

Task<> PagingGuest::fault(PageNo number, Need need) {
  Page& page = pages_[number];
  while (page.is_leaving || leaving_ >= kMaxLeavingPages) co_await left_.wait();
  if (page.content != kZeros) {
    const Result<SwappedIn> in = co_await backend_.space.swap_in(number, need);
    if (!in) violation("lost data: page {}: {}", number, in.error().message);
    if (content_id_of(in->contents) != page.content) violation("stale data: page {}", number);
    page.version = in->version;
    ++stats_.swap_ins;
    backend_.cache.note_resident(number, need);
  }
  page.is_resident = true;
  clock_.push_back(number);
}

void PagingGuest::keep_frames_vacant() {
  if (clock_.size() < drawn_.resident_pages() + kEvictionBatchPages) return;
  while (clock_.size() > drawn_.resident_pages()) {
    const PageNo number = clock_.front();
    clock_.pop_front();
    if (std::exchange(pages_[number].is_referenced, false)) {
      clock_.push_back(number);
    } else {
      evictions_.spawn(evict(number));
    }
  }
}

Task<> PagingGuest::evict(PageNo number) {
  Page& page = pages_[number];
  page.is_leaving = true;
  ++leaving_;
  backend_.cache.note_evicting(number);
  const PackedPage packed = pack(contents_of(page.content));
  if (page.version == Version::none) ++stats_.dirty_pages;
  if (page.version == Version::none ||
      !backend_.cache.swap_out_unchanged(number, page.version, packed)) {
    ++stats_.written_pages;
    while (!co_await backend_.space.swap_out(number, packed, loop_.now() + kWriteTimeout)) {
      ++stats_.refused;
    }
  }
  page.is_resident = page.is_leaving = false;
  --leaving_;
  left_.notify();
}

}  // namespace tierswap::sim
