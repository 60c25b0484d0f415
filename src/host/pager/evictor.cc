#include "host/pager/evictor.h"

#include "base/deferred.h"
#include "base/rare_path.h"
#include "host/pager/tuning.h"

namespace tierswap {

Evictor::Evictor(Loop& loop, const MemoryBackend& backend, std::shared_ptr<GuestMemory> memory,
                 Fingerprinter::Key key, Frames& frames, StaleCopyCollector& collector,
                 std::function<void()> on_frames_vacated)
    : loop_(loop),
      space_(backend.space),
      cache_(backend.cache),
      backpressure_(backend.backpressure),
      swap_out_latency_(backend.metrics.swap_out_latency),
      memory_(std::move(memory)),
      frames_(frames),
      collector_(collector),
      on_frames_vacated_(std::move(on_frames_vacated)),
      throttle_(frames, backpressure_, space_.spec().quota_bytes() / kPageSize),
      unsaved_(backend.backlog),
      fingerprinter_(std::make_shared<Fingerprinter>(key)),
      shortage_(loop),
      saved_(loop),
      saving_began_(loop) {}

void Evictor::start() {
  tasks_.spawn(discard_loop());
  tasks_.spawn(cancel_blocked_loop());
  tasks_.spawn(choose_loop());
}

void Evictor::on_frame_wanted() {
  throttle_.on_frame_wanted(loop_.now());
  check_headroom();
}

void Evictor::check_headroom() {
  if (frames_.vacant() <= 0 || throttle_.victims_wanted(victims_, false) > 0) shortage_.notify();
}

void Evictor::wake_when_left(PageNo page) { to_wake_.insert(page); }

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
  const Time chosen = loop_.now();
  victims_ += victims.size();
  unsaved_.add(victims.size());
  Retry retry(loop_, tuning::kEvictionRetry);
  while (!victims.empty()) {
    const auto snapshots = std::make_shared<Snapshots>();
    const Effort effort =
        snapshots_took_ < tuning::kSlowSnapshotTime ? Effort::thorough : Effort::quick;
    const Time asked = loop_.now();
    Future<> taken = loop_.offload(
        [snapshots, victims, effort, memory = memory_, fingerprinter = fingerprinter_] {
          *snapshots = take_snapshots(*memory, *fingerprinter, victims, effort);
        });
    co_await taken;
    snapshots_took_ = loop_.now() - asked;
    for (Snapshot& snapshot : snapshots->taken) {
      Scope& saving = saving_[snapshot.page];
      saving.spawn(save(std::move(snapshot), chosen));
      saving_began_.notify();
      co_await loop_.yield();  // Encrypting takes time on the loop, so let faults in.
    }
    victims = std::move(snapshots->missed);
    if (victims.empty()) break;
    rare_path<"pager: protect during a free">();
    co_await retry.wait();
  }
}

// The slow half of an eviction, which runs off the loop. Each page is protected before it is read,
// so its snapshot stays current until it is unprotected.
Evictor::Snapshots Evictor::take_snapshots(GuestMemory& memory, Fingerprinter& fingerprinter,
                                           std::span<const PageNo> sorted, Effort effort) {
  Snapshots snapshots;
  for (const PageRange run : runs_of(sorted)) {
    if (!memory.protect(run)) {
      for (PageNo page = run.first; page < run.end(); ++page) snapshots.missed.push_back(page);
      continue;
    }
    const Bytes bytes = memory.read(run);
    for (uint32_t i = 0; i < run.count; ++i) {
      const ByteView page = ByteView(bytes).substr(i * kPageSize, kPageSize);
      snapshots.taken.push_back({run.first + i, pack(page, effort), fingerprinter.of(page)});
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
    std::ignore = memory_->unprotect({page, 1});  // If this fails, the first store does it.
    resume_at_ = loop_.now() + tuning::kEvictionRetry.delay;
  }
  frames_.set_claimed(page, false);
  --victims_;
  collector_.check({page, 1});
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
    Future<> discarded = loop_.offload([runs = runs_of(pages), memory = memory_] {
      for (const PageRange run : runs) memory->discard(run);
    });
    co_await discarded;
    for (const PageNo page : pages) {
      frames_.vacate(page);
      frames_.set_claimed(page, false);
      if (!memory_->is_saved(page)) collector_.check({page, 1});
      if (to_wake_.erase(page) > 0) memory_->wake({page, 1});
    }
    victims_ -= pages.size();
    last_progress_ = loop_.now();
    on_frames_vacated_();
    check_headroom();
  }
}

}  // namespace tierswap
