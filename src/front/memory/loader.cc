#include "front/memory/loader.h"

#include <fmt/format.h>

#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr size_t kMaxLoadsForPrefetch = 256;
constexpr uint32_t kMaxRunPages = 16;
constexpr int64_t kFramesKeptForFaults = 1;

const SwappedIn kZeros{.contents = Bytes(kPageSize, '\0')};

}  // namespace

Loader::Loader(const Paging& paging, Frames& frames, std::function<void(uint32_t)> on_frames_taken)
    : paging_(paging),
      frames_(frames),
      on_frames_taken_(std::move(on_frames_taken)),
      fingerprinter_(paging.key) {}

void Loader::demand(PageNo page, Need need) {
  if (const auto found = loads_.find(page); found == loads_.end()) {
    start(page, need);
  } else if (Load& load = found->second; load.need == Need::prefetch) {
    load.need = need;
    load.wanted_since = paging_.loop.now();
    if (prefetched_.erase(page) > 0) demanded_.push_back(page);
    install_demanded();
  }
}

void Loader::on_frames_vacated() {
  install_demanded();
  if (!prefetched_.empty() && !installing_prefetched_) tasks_.spawn(install_prefetched());
}

void Loader::prefetch(PageNo page) {
  if (loads_.size() >= std::min<size_t>(kMaxLoadsForPrefetch, paging_.resident_limit / 4)) return;
  if (page >= paging_.memory->pages() || frames_.state(page) != PageState::absent) return;
  if (!loads_.contains(page) && !paging_.space.is_cut_off(page)) start(page, Need::prefetch);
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
  on_read(page, co_await paging_.space.swap_in(page, need));
}

void Loader::on_read(PageNo page, Result<SwappedIn> read) {
  Load& load = loads_.at(page);
  load.read = std::move(read);
  if (load.need != Need::prefetch) {
    if (frames_.vacant() <= 0) rare_path<"pager: fault waits for a frame">();
    demanded_.push_back(page);
  } else if (contents_of(page) != nullptr) {
    prefetched_.insert(page);
  } else {
    loads_.erase(page);  // Its loss matters only if the guest asks for it.
  }
  on_frames_vacated();
}

// Null if the page is lost. Zeros are never saved, so a saved page that reads as them is lost too.
const SwappedIn* Loader::contents_of(PageNo page) const {
  const Result<SwappedIn>& read = *loads_.at(page).read;  // NOLINT(*-unchecked-optional-access)
  const bool has_data = read && read->version != Version::none;
  if (paging_.memory->is_saved(page)) return has_data ? &*read : nullptr;
  if (has_data) rare_path<"pager: freed while loading">();
  return &kZeros;
}

void Loader::install_demanded() {
  while (!demanded_.empty() && frames_.can_serve_fault()) {
    const PageNo page = demanded_.front();
    demanded_.pop_front();
    install({page, 1});
  }
}

// Each turn of the loop installs one run, so reads that end together share a call, and faults get
// in between.
Task<> Loader::install_prefetched() {
  installing_prefetched_ = true;
  for (;;) {
    co_await paging_.loop.yield();
    const int64_t room = std::min<int64_t>(frames_.vacant() - kFramesKeptForFaults, kMaxRunPages);
    if (prefetched_.empty() || room <= 0) break;
    PageRange run{*prefetched_.begin(), 0};
    while (run.count < room && prefetched_.erase(run.end()) > 0) ++run.count;
    install(run);
  }
  installing_prefetched_ = false;
}

void Loader::install(PageRange run) {
  GuestMemory& memory = *paging_.memory;
  Bytes joined;
  for (PageNo page = run.first; page < run.end(); ++page) {
    const SwappedIn* in = contents_of(page);
    if (in == nullptr) {
      rare_path<"pager: guest needs a lost page">();
      return memory.stop({Code::lost, fmt::format("page {} of VM {} is lost: no copy of it is left",
                                                  page, paging_.space.spec().name())});
    }
    joined += in->contents;
  }
  const Result<uint32_t> installed = memory.install(run.first, joined);
  if (!installed) return memory.stop(installed.error());

  const Time now = paging_.loop.now();
  for (PageNo page = run.first; page < run.end(); ++page) {
    const Load& load = loads_.at(page);
    if (page - run.first < *installed) {
      const SwappedIn& in = *contents_of(page);
      Origin origin{in.version};
      if (in.version != Version::none) origin.fingerprint = fingerprinter_.of(in.contents);
      frames_.arrive(page, load.need, origin);
    } else {
      rare_path<"pager: install during a free">();
      memory.wake({page, 1});  // If the guest waits for it, it asks again.
    }
    if (load.need != Need::prefetch) paging_.space.count_wait(now - load.wanted_since);
    loads_.erase(page);
  }
  on_frames_taken_(*installed);
}

}  // namespace tierswap
