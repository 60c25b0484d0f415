#include "sim/scale/paced_guest.h"

#include "format/record.h"
#include "sim/scale/shape.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

constexpr uint32_t kMaxInFlight = 16;  // As for a Linux guest's swap disk.
constexpr Duration kProgressTimeout = 10s;

}  // namespace

PacedGuest::PacedGuest(Loop& loop, Random& random, Shard& shard, SwapSpace& space,
                       uint32_t old_pages, GuestStats& seen)
    : loop_(loop),
      random_(random),
      shard_(shard),
      space_(space),
      old_pages_(old_pages),
      seen_(seen),
      contents_(space.spec().size_bytes() / kPageSize, kZeros),
      landed_(loop) {}

Task<> PacedGuest::fill() {
  for (PageNo page = 0; page < old_pages_; ++page) co_await write(page);
}

// The lower of two draws makes some pages much hotter than others.
Task<> PacedGuest::work(double per_second, const bool& stop) {
  const auto gap = Duration(1s) * 1000 / static_cast<int64_t>(1000 * per_second);
  co_await loop_.sleep(Duration(random_.below(gap.count())));
  while (!stop) {
    Future<> next = loop_.sleep(loop_.jitter(gap));
    const PageNo page = std::min(random_.below(old_pages_), random_.below(old_pages_));
    co_await read(page);
    co_await write(page);
    co_await next;
  }
}

Task<> PacedGuest::storm(Duration length) {
  const Time start = loop_.now() + Duration(random_.below(Duration(1s).count()));
  for (PageNo page = old_pages_; page < pages(); ++page) {
    const Time due = start + length * (page - old_pages_) / (pages() - old_pages_);
    if (due > loop_.now()) co_await loop_.sleep(due - loop_.now());
    while (in_flight_ == kMaxInFlight) co_await landed_.wait();
    lateness_ = std::max(lateness_, loop_.now() - due);
    scope_.spawn(write_in_storm(page));
  }
  while (in_flight_ > 0) co_await landed_.wait();
}

Task<> PacedGuest::read_everything() {
  for (PageNo page = 0; page < pages(); ++page) co_await read(page);
}

Task<> PacedGuest::write_in_storm(PageNo page) {
  ++in_flight_;
  co_await write(page);
  --in_flight_;
  landed_.notify();
}

Task<> PacedGuest::write(PageNo page) {
  const ContentId content = draw_content_of_size(random_, kRecordBytes - sizeof(RecordHeader));
  const Time start = loop_.now();
  if (co_await space_.swap_out(page, pack(contents_of(content)), start + kProgressTimeout)) {
    contents_[page] = content;
  } else {
    ++seen_.refused;
  }
  seen_.swap_outs.record(loop_.now() - start);
}

Task<> PacedGuest::read(PageNo page) {
  const bool in_pool = shard_.location_of(VmId{space_.spec().id()}, page).in_pool();
  const Time start = loop_.now();
  const Result<SwappedIn> in = co_await space_.swap_in(page, Need::read);
  if (!in) violation("lost data: page {} of {}", page, space_.spec().name());
  if (content_id_of(unpacked(in->contents)) != contents_[page]) {
    violation("stale data: page {} of {}", page, space_.spec().name());
  }
  seen_.faults.record(loop_.now() - start);
  if (in_pool) seen_.pool_faults.record(loop_.now() - start);
}

}  // namespace tierswap::sim
