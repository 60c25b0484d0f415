#include "host/pager/fetcher.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "host/pager/page_versions.h"
#include "host/pager/tuning.h"
#include "io/retry.h"

namespace tierswap {

Fetcher::Fetcher(Loop& loop, GuestMemory& memory, const MemoryBackend& backend, Frames& frames,
                 std::function<void(PageNo)> on_installed)
    : loop_(loop),
      memory_(memory),
      space_(backend.space),
      cache_(backend.cache),
      backpressure_(backend.backpressure),
      metrics_(backend.metrics),
      frames_(frames),
      on_installed_(std::move(on_installed)),
      load_began_(loop) {
  tasks_.spawn(count_long_waits_loop());
}

void Fetcher::fetch(PageNo page, Need need, Time wanted_since) {
  Load& load = loads_.try_emplace(page, Need::prefetch).first->second;
  if (need == Need::prefetch) {
    if (to_prefetch_.size() >= tuning::kMaxQueuedPrefetchPages) return drop(page);
    to_prefetch_.push_back(page);
    return start_prefetches();
  }
  if (load.need != Need::prefetch) return;
  load.need = need;
  load.counted_until = load.frame_awaited_since = wanted_since;
  load_began_.notify();
  if (!load.started) return start(page, load);
  if (std::erase(prefetched_, page) > 0) queue_for_frame(page);
  install_ready();
}

void Fetcher::start(PageNo page, Load& load) {
  load.started = true;
  ++started_;
  tasks_.spawn(read(page, load.need));
}

void Fetcher::start_prefetches() {
  while (!to_prefetch_.empty() && started_ < tuning::kMaxFetchesInFlight) {
    const auto load = loads_.find(to_prefetch_.front());
    to_prefetch_.pop_front();
    if (load == loads_.end() || load->second.started) continue;
    if (!backpressure_.is_readable(load->first)) {
      drop(load->first);
    } else {
      start(load->first, load->second);
    }
  }
}

std::optional<PageNo> Fetcher::unreadable_page() const {
  for (const auto& [page, load] : loads_) {
    if (load.is_unreadable) return page;
  }
  return std::nullopt;
}

// Stopping the guest would cost all of its pages. So it waits for as long as a record is left,
// until that reads right, the guest frees the page, or an operator ends the guest.
Task<> Fetcher::read(PageNo page, Need need) {
  Load& load = loads_.at(page);
  SwappedIn read;
  for (Retry retry(loop_, tuning::kUnreadablePageRetry); memory_.is_saved(page);
       co_await retry.wait()) {
    Result<SwappedIn> answer = co_await space_.swap_in(page, need);
    if (answer) read = std::move(*answer);
    if (!failed_with(answer, Code::corrupt)) break;
    if (load.need == Need::prefetch) {
      drop(page);
      co_return start_prefetches();
    }
    rare_path<"pager: guest waits for an unreadable page">();
    load.is_unreadable = true;
    need = load.need;
  }
  if (may_be_on_other_disk(page, read.version)) {
    if (load.need == Need::prefetch) {
      drop(page);
      co_return start_prefetches();
    }
    co_await await_other_disk(page, read.version);
  }
  load.is_unreadable = false;
  load.read = std::move(read);
  load.frame_awaited_since = loop_.now();
  if (load.need == Need::prefetch) {
    prefetched_.push_back(page);
    co_await loop_.yield();  // Many reads end together, and a fault should not wait for them all.
  } else {
    if (frames_.vacant() <= 0) rare_path<"pager: fault waits for a frame">();
    queue_for_frame(page);
  }
  install_ready();
}

bool Fetcher::may_be_on_other_disk(PageNo page, Version found) const {
  return cache_.may_be_on_wrong_disk() && memory_.is_saved(page) &&
         !is_expected(memory_, page, found);
}

// The next daemon may have the right disk, and the guest then repeats its fault.
Task<> Fetcher::await_other_disk(PageNo page, Version found) {
  rare_path<"pager: guest waits for a page that may be on another disk">();
  if (!unreadable_page()) {
    spdlog::warn(
        "VM {} waits for page {}, which this disk lacks. If this is the wrong disk, stop this "
        "daemon and start it on the right one. The guest is stopped once a page or a VM changes",
        space_.spec().name(), page);
  }
  loads_.at(page).is_unreadable = true;
  while (may_be_on_other_disk(page, found)) co_await loop_.sleep(tuning::kWrongDiskPollInterval);
}

void Fetcher::queue_for_frame(PageNo page) {
  memory_.stamp(backpressure_.is_out_of_space() ? FaultStep::room : FaultStep::frame);
  demanded_.push_back(page);
}

void Fetcher::install_ready() {
  const auto install_first = [this](std::deque<PageNo>& pages) {
    const PageNo page = pages.front();
    pages.pop_front();
    install(page);
  };
  while (!demanded_.empty() && frames_.try_take_frame(0)) install_first(demanded_);
  // A frame is kept for the next fault, unless every page has one.
  const int64_t reserve = frames_.limit() < frames_.pages() ? 1 : 0;
  while (demanded_.empty() && !prefetched_.empty() && frames_.try_take_frame(reserve)) {
    install_first(prefetched_);
  }
  start_prefetches();
}

// The page has taken a frame.
void Fetcher::install(PageNo page) {
  Load& load = loads_.at(page);
  SwappedIn read = std::move(load.read).value_or(SwappedIn());
  const Need need = load.need;
  if (!memory_.is_saved(page)) {
    if (read.version != Version::none) rare_path<"pager: freed while loading">();
    read = {};
  } else if (!is_expected(memory_, page, read.version)) {
    // That matters only if the guest asks for the page.
    frames_.return_frame();
    drop(page);
    if (need == Need::prefetch) return;
    rare_path<"pager: guest needs a lost page">();
    const char* why = read.version == Version::none
                          ? "no copy of it is left"
                          : "the copy that is left is not the one that the guest saved";
    return memory_.stop(
        {Code::lost, fmt::format("page {} of VM {} is lost: {}", page, space_.spec().name(), why)});
  }
  if (need != Need::prefetch) memory_.stamp(FaultStep::unpack);
  const Bytes bytes = unpacked(read.contents);
  if (need != Need::prefetch) memory_.stamp(FaultStep::install);
  if (const Result<> installed = memory_.install(page, bytes); !installed) {
    return memory_.stop(installed.error());
  }
  if (need != Need::prefetch) memory_.stamp(FaultStep::woken);
  const Duration took = loop_.now() - load.counted_until;
  count_wait(load);
  loads_.erase(page);
  --started_;
  Origin origin{read.version};
  if (read.version != Version::none) origin.fingerprint = fingerprint_of(bytes);
  frames_.arrive(page, need, origin, took);
  on_installed_(page);
}

void Fetcher::drop(PageNo page) {
  if (loads_.extract(page).mapped().started) --started_;
  frames_.cancel_fetching(page);
}

void Fetcher::count_wait(Load& load) {
  if (load.need == Need::prefetch) return;
  const Time now = loop_.now();
  metrics_.guest_wait += now - std::exchange(load.counted_until, now);
  if (!load.read) return;
  metrics_.stall.add(backpressure_.is_overloaded() ? pb::FREE_SPACE : pb::HOST_SPEED,
                     now - std::exchange(load.frame_awaited_since, now), now);
}

// A guest that is stuck must show as stalled while it waits, and not only afterwards.
Task<> Fetcher::count_long_waits_loop() {
  for (;;) {
    while (loads_.empty()) co_await load_began_.wait();
    co_await loop_.sleep(tuning::kLongWaitCountInterval);
    for (auto& [page, load] : loads_) count_wait(load);
  }
}

}  // namespace tierswap
