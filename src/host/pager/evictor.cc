#include "host/pager/evictor.h"

#include "base/deferred.h"
#include "base/rare_path.h"
#include "host/pager/tuning.h"

namespace tierswap {

Evictor::Evictor(Loop& loop, WorkerScope& workers, GuestMemory& memory,
                 const MemoryBackend& backend, const Fingerprinter& fingerprinter, Frames& frames,
                 StaleCopyCollector& collector, std::function<void()> on_frames_changed)
    : loop_(loop),
      space_(backend.space),
      cache_(backend.cache),
      backpressure_(backend.backpressure),
      swap_out_latency_(backend.metrics.swap_out_latency),
      workers_(workers),
      memory_(memory),
      fingerprinter_(fingerprinter),
      frames_(frames),
      collector_(collector),
      on_frames_changed_(std::move(on_frames_changed)),
      throttle_(frames, backpressure_, space_),
      unsaved_(backend.backlog),
      shortage_(loop),
      saved_(loop),
      saving_began_(loop) {}

void Evictor::start() {
  tasks_.spawn(discard_loop());
  tasks_.spawn(cancel_blocked_loop());
  tasks_.spawn(choose_loop());
}

void Evictor::set_frames_awaited(uint32_t pages) {
  throttle_.set_frames_awaited(pages);
  if (frames_.vacant() <= 0 || throttle_.victims_wanted(victims_, false) > 0) shortage_.notify();
}

Task<> Evictor::choose_loop() {
  for (;;) {
    if (loop_.now() < resume_at_) co_await loop_.sleep(resume_at_ - loop_.now());
    const bool full = frames_.vacant() <= 0 && victims_ > 0;
    const Duration timeout = throttle_.stall_timeout();
    const bool stalled = full && loop_.now() - last_progress_ >= timeout;
    const uint32_t wanted = throttle_.victims_wanted(victims_, stalled);
    if (wanted == 0) {
      co_await shortage_.wait(full ? loop_.now() + timeout : kNever);
      continue;
    }
    const uint32_t admitted =
        std::min(wanted, throttle_.victims_admitted(unsaved_.room(loop_.now())));
    if (admitted == 0) {
      rare_path<"pager: victims wait for the backlog">();
      co_await shortage_.wait_for(loop_.jitter(tuning::kEvictionBacklogPollInterval));
      continue;
    }
    if (stalled) rare_path<"pager: more victims beside stalled ones">();
    last_progress_ = loop_.now();
    std::vector<PageNo> victims = frames_.choose_victims(admitted);
    if (victims.empty()) resume_at_ = loop_.now() + tuning::kEvictionRetry.delay;
    co_await evict(std::move(victims));
  }
}

Task<> Evictor::evict(std::vector<PageNo> victims) {
  if (victims.empty()) co_return;
  const Time chosen = loop_.now();
  victims_ += victims.size();
  unsaved_.add(victims.size());
  on_frames_changed_();
  // A page that has come back once is likely to again, and LZ4 is several times quicker to unpack.
  std::vector<Effort> efforts;
  for (const PageNo page : victims) {
    const bool hurries = snapshots_took_ >= tuning::kSlowSnapshotTime || frames_.has_origin(page);
    efforts.push_back(hurries ? Effort::quick : Effort::thorough);
  }
  // A guest could touch every victim in time, so sparing is bounded by the evictions that succeed.
  const uint32_t max_spared = frames_.vacant() > 0 ? spare_credit_ : 0;
  Snapshots snapshots;
  co_await workers_.offload([&] { snapshots = take_snapshots(victims, efforts, max_spared); });
  snapshots_took_ = loop_.now() - chosen;
  spare_credit_ = std::min<size_t>(spare_credit_ - snapshots.touched.size() +
                                       snapshots.taken.size() * tuning::kSparesPerEviction,
                                   tuning::kMaxSpareCredit);

  for (const PageNo page : snapshots.touched) {
    if (frames_.state(page) == PageState::outgoing) frames_.spare(page);
    end_eviction(page);
  }
  for (const PageNo page : snapshots.failed) cancel(page);
  unsaved_.withdraw(snapshots.touched.size() + snapshots.failed.size());
  on_frames_changed_();
  for (Snapshot& snapshot : snapshots.taken) {
    Scope& saving = saving_[snapshot.page];
    saving.spawn(save(std::move(snapshot), chosen));
    saving_began_.notify();
    co_await loop_.yield();  // Encrypting takes time on the loop, so let other requests in.
  }
}

// The slow half of an eviction, which runs on a worker. Each page is protected before it is read,
// so its snapshot stays current until it is unprotected. Passing over the pages that are mapped
// also spares the guest's cores a TLB shootdown for each.
Evictor::Snapshots Evictor::take_snapshots(std::span<const PageNo> sorted,
                                           std::span<const Effort> efforts,
                                           uint32_t max_spared) const {
  Snapshots snapshots;
  std::vector<PageNo> idle;
  for (const PageRange run : runs_of(sorted)) {
    const std::vector<bool> mapped = memory_.mapped(run);
    for (uint32_t i = 0; i < run.count; ++i) {
      const bool spared = mapped[i] && snapshots.touched.size() < max_spared;
      (spared ? snapshots.touched : idle).push_back(run.first + i);
    }
  }
  for (const PageRange run : runs_of(idle)) {
    if (!memory_.protect(run)) {
      for (PageNo page = run.first; page < run.end(); ++page) snapshots.failed.push_back(page);
      continue;
    }
    const Bytes bytes = memory_.read(run);
    const auto effort =
        efforts.begin() + (std::ranges::lower_bound(sorted, run.first) - sorted.begin());
    for (uint32_t i = 0; i < run.count; ++i) {
      const ByteView page = ByteView(bytes).substr(i * kPageSize, kPageSize);
      snapshots.taken.push_back({run.first + i, pack(page, effort[i]), fingerprinter_.of(page)});
    }
  }
  return snapshots;
}

Task<> Evictor::save(Snapshot snapshot, Time chosen) {
  const PageNo page = snapshot.page;
  const bool zeros = snapshot.contents.is_zero();
  const Deferred ended([this] { unsaved_.finish_one(loop_.now()); });
  const bool safe = zeros || co_await store(std::move(snapshot), chosen);
  if (!safe || frames_.state(page) != PageState::outgoing) co_return cancel(page);
  frames_.begin_leaving(page, !zeros);
  to_discard_.push_back(page);
  saved_.notify();
}

Task<bool> Evictor::store(Snapshot snapshot, Time chosen) {
  const PageNo page = snapshot.page;
  if (frames_.state(page) != PageState::outgoing) co_return false;
  const Origin& origin = frames_.origin(page);
  if (frames_.has_origin(page) && origin.fingerprint == snapshot.fingerprint &&
      cache_.swap_out_unchanged(page, origin.version, snapshot.contents)) {
    co_return true;
  }
  const Time deadline = loop_.now() + tuning::kPagerWriteTimeout;
  Retry retry(loop_, tuning::kEvictionRetry);
  while (is_at_quota(page)) {
    rare_path<"pager: at the quota">();
    if (loop_.now() >= deadline) co_return false;
    collector_.drop_swap_cache_copies();
    co_await retry.wait();
  }
  if (backpressure_.is_unreachable(page)) co_return false;
  ++writes_;
  const Deferred ended([this] { --writes_; });
  const Result<> stored = co_await space_.swap_out(page, std::move(snapshot.contents), deadline);
  const Duration took = loop_.now() - chosen;
  swap_out_latency_.record(took);
  throttle_.on_swap_out(took);
  co_return stored.has_value();
}

// Cancels the evictions that wait for an unreachable pool. A task cannot destroy its own scope, so
// the scopes of finished evictions are removed here too.
Task<> Evictor::cancel_blocked_loop() {
  for (;;) {
    while (saving_.empty()) co_await saving_began_.wait();
    co_await loop_.sleep(tuning::kBlockedEvictionPollInterval);
    for (auto next = saving_.begin(); next != saving_.end();) {
      const PageNo page = next->first;
      const bool ended = next->second.size() == 0;
      const bool blocked = !ended && backpressure_.is_unreachable(page);
      next = ended || blocked ? saving_.erase(next) : std::next(next);
      if (blocked) cancel(page);
    }
  }
}

bool Evictor::is_at_quota(PageNo page) const {
  const uint64_t quota = space_.spec().quota_bytes() / kPageSize;
  return quota * kPageSize < space_.spec().size_bytes() && !space_.is_stored(page) &&
         space_.used_pages() + writes_ >= quota;
}

void Evictor::cancel(PageNo page) {
  if (frames_.state(page) == PageState::outgoing) {
    rare_path<"pager: blocked eviction cancelled">();
    frames_.keep(page);
    memory_.unprotect({page, 1});
    resume_at_ = loop_.now() + tuning::kEvictionRetry.delay;
  }
  end_eviction(page);
}

void Evictor::end_eviction(PageNo page) {
  frames_.set_claimed(page, false);
  --victims_;
  collector_.check_page(page);
  shortage_.notify();
  saved_.notify();  // A batch may have been waiting for this page.
}

Task<> Evictor::discard_loop() {
  for (;;) {
    while (to_discard_.empty()) co_await saved_.wait();
    // Wait for a batch: a guest that is out of frames would fault once for each single frame.
    const Time latest = loop_.now() + throttle_.typical_swap_out();
    while (to_discard_.size() < std::min(victims_, throttle_.batch()) && loop_.now() < latest) {
      co_await saved_.wait(latest);
    }
    std::vector<PageNo> pages = std::exchange(to_discard_, {});
    std::ranges::sort(pages);
    co_await discard(pages);
    for (const PageNo page : pages) end_eviction(page);
    on_frames_changed_();
  }
}

Task<> Evictor::discard(std::vector<PageNo> pages) {
  if (pages.empty()) co_return;
  const std::vector<PageRange> runs = runs_of(pages);
  const auto punch = [&] {
    for (const PageRange run : runs) memory_.discard(run);
  };
  if (runs.size() == 1 && pages.size() <= tuning::kMaxPagesDiscardedOnLoop) {
    punch();
  } else {
    co_await workers_.offload(punch);
  }
  for (const PageNo page : pages) frames_.vacate(page);
  last_progress_ = loop_.now();
  on_frames_changed_();
}

}  // namespace tierswap
