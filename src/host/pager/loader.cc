#include "host/pager/loader.h"

#include <fmt/format.h>

#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr size_t kMostQueued = 1024;
constexpr uint32_t kMostLoads = 64;
constexpr uint32_t kFramesKeptForFaults = 8;
// A fault may have to wait for one turn's work.
constexpr uint32_t kStartsPerTurn = 2;
constexpr uint32_t kMaxRunPages = 4;
// A guest that has caught up with its prefetches would fault on each of them.
constexpr uint32_t kMaxAwaitedRunPages = 32;

}  // namespace

Loader::Loader(const Paging& paging, Frames& frames, Evictor& evictor)
    : paging_(paging),
      frames_(frames),
      evictor_(evictor),
      fingerprinter_(paging.key),
      is_queued_(paging.memory->pages()) {}

void Loader::demand(PageNo page, Need need) {
  if (const auto found = loads_.find(page); found == loads_.end()) {
    start(page, need);
    evictor_.on_frame_wanted();
  } else if (Load& load = found->second; load.need == Need::prefetch) {
    load.need = need;
    load.wanted_since = paging_.loop.now();
    if (prefetched_.erase(page) > 0) demanded_.push_back(page);
    install_demanded();
  }
}

void Loader::on_frames_vacated() {
  install_demanded();
  resume_prefetching();
}

void Loader::prefetch(PageNo page) {
  if (page >= paging_.memory->pages() || to_prefetch_.size() >= kMostQueued) return;
  to_prefetch_.push_back(page);
  is_queued_[page] = true;
  evictor_.on_frame_wanted();
  resume_prefetching();
}

bool Loader::start_if_queued(PageNo page) {
  if (!is_queued_[page]) return false;
  is_queued_[page] = false;
  if (frames_.state(page) != PageState::absent || loads_.contains(page)) return false;
  if (paging_.backend.backpressure.is_cut_off(page)) return false;
  start(page, Need::prefetch);
  return true;
}

void Loader::start(PageNo page, Need need) {
  loads_.emplace(page, Load{.need = need, .wanted_since = paging_.loop.now()});
  if (paging_.memory->is_saved(page)) {
    tasks_.spawn(read(page, need));
  } else {
    on_read(page, SwappedIn{});
  }
}

Task<> Loader::read(PageNo page, Need need) {
  on_read(page, (co_await paging_.backend.space.swap_in(page, need)).value_or(SwappedIn()));
}

void Loader::on_read(PageNo page, const SwappedIn& read) {
  Load& load = loads_.at(page);
  if (read.version != Version::none) {
    // A guest takes longer to wake than its page to unpack and install. One that is too quick only
    // faults again.
    if (load.need != Need::prefetch && frames_.can_serve_fault()) paging_.memory->wake({page, 1});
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
  if (paging_.memory->is_saved(page)) return has_data ? &read : nullptr;
  if (has_data) rare_path<"pager: freed while loading">();
  return &kZeros;
}

void Loader::install_demanded() {
  while (!demanded_.empty() && frames_.can_serve_fault()) {
    const PageNo page = demanded_.front();
    demanded_.pop_front();
    install(extend({page, 1}, kMaxAwaitedRunPages));
  }
}

void Loader::resume_prefetching() {
  if (prefetching_ || (to_prefetch_.empty() && prefetched_.empty())) return;
  tasks_.spawn(keep_prefetching());
}

// A little in each turn of the loop, so that faults get in between.
Task<> Loader::keep_prefetching() {
  prefetching_ = true;
  do {
    co_await paging_.loop.yield();
  } while (install_prefetched() || start_prefetches());
  prefetching_ = false;
}

bool Loader::start_prefetches() {
  const size_t most = std::min(kMostLoads, paging_.resident_limit / 4);
  uint32_t started = 0;
  while (started < kStartsPerTurn && !to_prefetch_.empty() && loads_.size() < most) {
    started += start_if_queued(to_prefetch_.front()) ? 1 : 0;
    to_prefetch_.pop_front();
  }
  return started > 0;
}

bool Loader::install_prefetched() {
  if (prefetched_.empty()) return false;
  const PageRange run = extend({*prefetched_.begin(), 0}, kMaxRunPages);
  if (run.count > 0) install(run);
  return run.count > 0;
}

// Takes the prefetched pages that follow, as far as there are frames to spare.
PageRange Loader::extend(PageRange run, uint32_t most) {
  const bool all_fit = frames_.vacant() >= frames_.absent();
  // A guest that already waits for this run would spend the kept frames on it, a fault each.
  const uint32_t wanted_back = run.count > 0 ? 1 : kFramesKeptForFaults;
  const int64_t kept = all_fit ? 0 : std::min(wanted_back, paging_.resident_limit / 32 + 1);
  const int64_t room = std::min<int64_t>(frames_.vacant() - kept, most);
  for (; run.count < room && run.end() < is_queued_.size(); ++run.count) {
    if (!paging_.memory->is_saved(run.end())) start_if_queued(run.end());  // Zeros need no read.
    if (prefetched_.erase(run.end()) == 0) break;
  }
  return run;
}

void Loader::install(PageRange run) {
  GuestMemory& memory = *paging_.memory;
  Bytes joined;
  joined.reserve(run.count * kPageSize);
  for (PageNo page = run.first; page < run.end(); ++page) {
    const Page* in = contents_of(page);
    if (in == nullptr) {
      rare_path<"pager: guest needs a lost page">();
      return memory.stop({Code::lost, fmt::format("page {} of VM {} is lost: no copy of it is left",
                                                  page, paging_.backend.space.spec().name())});
    }
    joined += in->bytes;
  }
  const Result<uint32_t> installed = memory.install(run.first, joined);
  if (!installed) return memory.stop(installed.error());

  const Time now = paging_.loop.now();
  for (PageNo page = run.first; page < run.end(); ++page) {
    const Load& load = loads_.at(page);
    if (page - run.first < *installed) {
      const Page& in = *contents_of(page);
      Origin origin{in.version};
      if (in.version != Version::none) origin.fingerprint = fingerprinter_.of(in.bytes);
      frames_.arrive(page, load.need, origin);
    } else {
      rare_path<"pager: install during a free">();
      memory.wake({page, 1});  // If the guest waits for it, it asks again.
    }
    if (load.need != Need::prefetch) paging_.backend.metrics.guest_wait += now - load.wanted_since;
    loads_.erase(page);
  }
  evictor_.check_headroom();
}

}  // namespace tierswap
