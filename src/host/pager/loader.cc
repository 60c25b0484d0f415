#include "host/pager/loader.h"

#include <fmt/format.h>

#include "base/rare_path.h"
#include "host/pager/tuning.h"

namespace tierswap {

Loader::Loader(Loop& loop, GuestMemory& memory, SwapSpace& space, const Backpressure& backpressure,
               Duration& guest_wait, Fingerprinter::Key key, Frames& frames, Evictor& evictor)
    : loop_(loop),
      memory_(memory),
      space_(space),
      backpressure_(backpressure),
      guest_wait_(guest_wait),
      frames_(frames),
      evictor_(evictor),
      fingerprinter_(key),
      is_queued_(memory.pages()) {}

void Loader::demand(PageNo page, Need need) {
  if (const auto found = loads_.find(page); found == loads_.end()) {
    start(page, need);
    evictor_.on_frame_wanted();
  } else if (Load& load = found->second; load.need == Need::prefetch) {
    load.need = need;
    load.wanted_since = loop_.now();
    if (prefetched_.erase(page) > 0) demanded_.push_back(page);
    install_demanded();
  }
}

void Loader::on_frames_vacated() {
  install_demanded();
  resume_prefetching();
}

void Loader::prefetch(PageNo page) {
  if (page >= memory_.pages() || to_prefetch_.size() >= tuning::kMaxQueuedPrefetchPages) return;
  to_prefetch_.push_back(page);
  is_queued_[page] = true;
  evictor_.on_frame_wanted();
  resume_prefetching();
}

bool Loader::start_if_queued(PageNo page) {
  if (!is_queued_[page]) return false;
  is_queued_[page] = false;
  if (frames_.state(page) != PageState::absent || loads_.contains(page)) return false;
  if (backpressure_.is_unreachable(page)) return false;
  start(page, Need::prefetch);
  return true;
}

void Loader::start(PageNo page, Need need) {
  loads_.emplace(page, Load{.need = need, .wanted_since = loop_.now()});
  if (memory_.is_saved(page)) {
    tasks_.spawn(read(page, need));
  } else {
    on_read(page, SwappedIn{});
  }
}

Task<> Loader::read(PageNo page, Need need) {
  on_read(page, (co_await space_.swap_in(page, need)).value_or(SwappedIn()));
}

void Loader::on_read(PageNo page, const SwappedIn& read) {
  Load& load = loads_.at(page);
  if (read.version != Version::none) {
    // Wake the guest first, because waking takes longer than unpacking and installing the page. If
    // the guest runs too soon, it only faults again.
    if (load.need != Need::prefetch && frames_.can_serve_fault()) memory_.wake({page, 1});
    load.read = {read.version, unpacked(read.contents)};
  }
  if (load.need != Need::prefetch) {
    if (frames_.vacant() <= 0) rare_path<"pager: fault waits for a frame">();
    demanded_.push_back(page);
    install_demanded();
  } else if (contents_of(page) != nullptr) {
    prefetched_.insert(page);
  } else {
    loads_.erase(page);  // Its loss matters only if the guest asks for it.
  }
  resume_prefetching();
}

// Null if the page is lost. Zeros are never saved, so a saved page that reads as them is lost too.
const Loader::Page* Loader::contents_of(PageNo page) const {
  static const Page kZeros{.bytes = Bytes(kPageSize, '\0')};
  const Page& read = loads_.at(page).read;
  const bool has_data = read.version != Version::none;
  if (memory_.is_saved(page)) return has_data ? &read : nullptr;
  if (has_data) rare_path<"pager: freed while loading">();
  return &kZeros;
}

void Loader::install_demanded() {
  while (!demanded_.empty() && frames_.can_serve_fault()) {
    const PageNo page = demanded_.front();
    demanded_.pop_front();
    install(extend({page, 1}, tuning::kMaxFaultInstallPages));
  }
}

void Loader::resume_prefetching() {
  if (prefetching_ || (to_prefetch_.empty() && prefetched_.empty())) return;
  tasks_.spawn(prefetch_loop());
}

// Does a little in each turn of the loop, so that faults are served in between.
Task<> Loader::prefetch_loop() {
  prefetching_ = true;
  do {
    co_await loop_.yield();
  } while (install_prefetched() || start_prefetches());
  prefetching_ = false;
}

bool Loader::start_prefetches() {
  const size_t max_pages = std::min(tuning::kMaxLoadsInFlight, frames_.limit() / 4);
  uint32_t started = 0;
  while (started < tuning::kPrefetchStartsPerTurn && !to_prefetch_.empty() &&
         loads_.size() < max_pages) {
    started += start_if_queued(to_prefetch_.front()) ? 1 : 0;
    to_prefetch_.pop_front();
  }
  return started > 0;
}

bool Loader::install_prefetched() {
  if (prefetched_.empty()) return false;
  const PageRange run = extend({*prefetched_.begin(), 0}, tuning::kPrefetchInstallPagesPerTurn);
  if (run.count > 0) install(run);
  return run.count > 0;
}

// Extends a run over the prefetched pages that follow it, as far as vacant frames allow.
PageRange Loader::extend(PageRange run, uint32_t max_pages) {
  const bool all_fit = frames_.vacant() >= frames_.absent();
  // If the guest already waits for this run, it would use the reserved frames for the same pages,
  // at one fault each. So then only one frame is reserved.
  const uint32_t to_reserve = run.count > 0 ? 1 : tuning::kFramesReservedForFaults;
  const int64_t reserved = all_fit ? 0 : std::min(to_reserve, frames_.limit() / 32 + 1);
  const int64_t room = std::min<int64_t>(frames_.vacant() - reserved, max_pages);
  for (; run.count < room && run.end() < is_queued_.size(); ++run.count) {
    if (!memory_.is_saved(run.end())) start_if_queued(run.end());  // Zeros need no read.
    if (prefetched_.erase(run.end()) == 0) break;
  }
  return run;
}

void Loader::install(PageRange run) {
  Bytes joined;
  joined.reserve(run.count * kPageSize);
  for (PageNo page = run.first; page < run.end(); ++page) {
    const Page* in = contents_of(page);
    if (in == nullptr) {
      rare_path<"pager: guest needs a lost page">();
      return memory_.stop(
          {Code::lost, fmt::format("page {} of VM {} is lost: no copy of it is left", page,
                                   space_.spec().name())});
    }
    joined += in->bytes;
  }
  const Result<uint32_t> installed = memory_.install(run.first, joined);
  if (!installed) return memory_.stop(installed.error());

  const Time now = loop_.now();
  for (PageNo page = run.first; page < run.end(); ++page) {
    const Load& load = loads_.at(page);
    if (page - run.first < *installed) {
      const Page& in = *contents_of(page);
      Origin origin{in.version};
      if (in.version != Version::none) origin.fingerprint = fingerprinter_.of(in.bytes);
      frames_.arrive(page, load.need, origin);
    } else {
      rare_path<"pager: install during a free">();
      memory_.wake({page, 1});  // If the guest waits for it, it faults again.
    }
    if (load.need != Need::prefetch) guest_wait_ += now - load.wanted_since;
    loads_.erase(page);
  }
  evictor_.check_headroom();
}

ReadAhead::ReadAhead(Loop& loop, std::unique_ptr<Prefetcher> prefetcher, Loader& loader)
    : loop_(loop), loader_(loader), prefetcher_(std::move(prefetcher)), sooner_(loop) {
  tasks_.spawn(tick_loop());
}

void ReadAhead::on_miss(PageNo page) {
  prefetcher_->on_miss(page, loop_.now(), wanted_);
  load_wanted();
  if (prefetcher_->next_tick() < tick_at_) sooner_.notify();
}

Task<> ReadAhead::tick_loop() {
  for (;;) {
    tick_at_ = prefetcher_->next_tick();
    co_await sooner_.wait(tick_at_);
    if (loop_.now() < prefetcher_->next_tick()) continue;
    prefetcher_->on_tick(loop_.now(), wanted_);
    load_wanted();
  }
}

void ReadAhead::load_wanted() {
  for (const PageNo page : wanted_) loader_.prefetch(page);
  wanted_.clear();
}

}  // namespace tierswap
