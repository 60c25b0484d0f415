#include "host/pager/evictor.h"

#include "base/deferred.h"
#include "base/rare_path.h"

namespace tierswap {
namespace {

constexpr Duration kRetryTime = 1ms;
// Snapshots that take this long have queued, so there is no time to spare for packing them well.
constexpr Duration kSlowSnapshots = 5ms;
constexpr Duration kBacklogPollTime = 5ms;
constexpr Duration kCutOffPollTime = 100ms;

}  // namespace

Evictor::Evictor(const Paging& paging, Frames& frames, StaleCopyCollector& collector,
                 std::function<void()> on_frames_vacated)
    : paging_(paging),
      frames_(frames),
      collector_(collector),
      on_frames_vacated_(std::move(on_frames_vacated)),
      throttle_(paging, frames),
      unsaved_(paging.backend.backlog),
      fingerprinter_(std::make_shared<Fingerprinter>(paging.key)),
      shortage_(paging.loop),
      saved_(paging.loop),
      saving_began_(paging.loop) {}

void Evictor::start() {
  tasks_.spawn(discard());
  tasks_.spawn(cancel_blocked());
  tasks_.spawn(choose());
}

void Evictor::on_frame_wanted() {
  throttle_.on_frame_wanted();
  check_headroom();
}

void Evictor::check_headroom() {
  if (frames_.vacant() <= 0 || throttle_.victims_wanted(victims_, false) > 0) shortage_.notify();
}

void Evictor::wake_when_left(PageNo page) { to_wake_.insert(page); }

Task<> Evictor::choose() {
  Loop& loop = paging_.loop;
  for (;;) {
    if (loop.now() < resume_at_) co_await loop.sleep(resume_at_ - loop.now());
    const bool full = frames_.vacant() <= 0 && victims_ > 0;
    const Duration patience = throttle_.patience();
    const bool stuck = full && loop.now() - last_progress_ >= patience;
    const uint32_t wanted = throttle_.victims_wanted(victims_, stuck);
    if (wanted == 0) {
      co_await shortage_.wait(full ? loop.now() + patience : kNever);
      continue;
    }
    const uint32_t admitted =
        std::min(wanted, throttle_.victims_admitted(unsaved_.room(loop.now())));
    if (admitted == 0) {
      rare_path<"pager: victims wait for the backlog">();
      co_await shortage_.wait_for(loop.jitter(kBacklogPollTime));
      continue;
    }
    if (stuck) rare_path<"pager: more victims beside stuck ones">();
    last_progress_ = loop.now();
    std::vector<PageNo> victims = frames_.choose_victims(admitted);
    if (victims.empty()) resume_at_ = loop.now() + kRetryTime;
    co_await evict(std::move(victims));
  }
}

Task<> Evictor::evict(std::vector<PageNo> victims) {
  const Time chosen = paging_.loop.now();
  victims_ += victims.size();
  unsaved_.add(victims.size());
  while (!victims.empty()) {
    const auto snapshots = std::make_shared<Snapshots>();
    const Effort effort = snapshots_took_ < kSlowSnapshots ? Effort::thorough : Effort::quick;
    const Time asked = paging_.loop.now();
    Future<> taken = paging_.loop.offload(
        [snapshots, victims, effort, memory = paging_.memory, fingerprinter = fingerprinter_] {
          *snapshots = take_snapshots(*memory, *fingerprinter, victims, effort);
        });
    co_await taken;
    snapshots_took_ = paging_.loop.now() - asked;
    for (Snapshot& snapshot : snapshots->taken) {
      Scope& saving = saving_[snapshot.page];
      saving.spawn(save(std::move(snapshot), chosen));
      saving_began_.notify();
      co_await paging_.loop.yield();  // Each is encrypted on the loop, where faults wait.
    }
    victims = std::move(snapshots->missed);
    if (victims.empty()) break;
    rare_path<"pager: protect during a free">();
    co_await paging_.loop.sleep(kRetryTime);
  }
}

Task<> Evictor::save(Snapshot snapshot, Time chosen) {
  const PageNo page = snapshot.page;
  const bool zeros = snapshot.contents.is_zero();
  const Deferred ended([this] { unsaved_.end_one(paging_.loop.now()); });
  const bool safe = zeros || co_await store(std::move(snapshot), chosen);
  if (!safe || frames_.state(page) != PageState::outgoing) co_return give_up(page);
  frames_.begin_leaving(page, !zeros);
  to_discard_.push_back(page);
  saved_.notify();
}

Task<bool> Evictor::store(Snapshot snapshot, Time chosen) {
  const PageNo page = snapshot.page;
  if (frames_.state(page) != PageState::outgoing) co_return false;
  const Origin& origin = frames_.origin(page);
  if (frames_.has_origin(page) && origin.fingerprint == snapshot.fingerprint &&
      paging_.backend.cache.swap_out_unchanged(page, origin.version, snapshot.contents)) {
    co_return true;
  }
  const Time deadline = paging_.loop.now() + kChangePatience;
  while (is_at_quota(page)) {
    rare_path<"pager: at the quota">();
    if (paging_.loop.now() >= deadline) co_return false;
    collector_.shed_spare_copies();
    co_await paging_.loop.sleep(kRetryTime);
  }
  if (paging_.backend.backpressure.is_cut_off(page)) co_return false;
  ++writes_;
  const Deferred ended([this] { --writes_; });
  const Result<> stored =
      co_await paging_.backend.space.swap_out(page, std::move(snapshot.contents), deadline);
  const Duration took = paging_.loop.now() - chosen;
  paging_.backend.metrics.swap_out_latency.record(took);
  throttle_.on_swap_out(took);
  co_return stored.has_value();
}

// A task cannot remove its own scope, so those that have ended are cleared away here too.
Task<> Evictor::cancel_blocked() {
  for (;;) {
    while (saving_.empty()) co_await saving_began_.wait();
    co_await paging_.loop.sleep(kCutOffPollTime);
    for (auto next = saving_.begin(); next != saving_.end();) {
      const PageNo page = next->first;
      const bool ended = next->second.size() == 0;
      const bool blocked = !ended && paging_.backend.backpressure.is_cut_off(page);
      next = ended || blocked ? saving_.erase(next) : std::next(next);
      if (blocked) give_up(page);
    }
  }
}

bool Evictor::is_at_quota(PageNo page) const {
  const uint64_t quota = paging_.backend.space.spec().quota_bytes() / kPageSize;
  return quota * kPageSize < paging_.backend.space.spec().size_bytes() &&
         !paging_.backend.space.is_stored(page) &&
         paging_.backend.space.used_pages() + writes_ >= quota;
}

void Evictor::give_up(PageNo page) {
  if (frames_.state(page) == PageState::outgoing) {
    rare_path<"pager: blocked eviction cancelled">();
    frames_.keep(page);
    std::ignore = paging_.memory->unprotect({page, 1});  // If not now, then at the first store.
    resume_at_ = paging_.loop.now() + kRetryTime;
  }
  frames_.set_claimed(page, false);
  --victims_;
  collector_.look_at({page, 1});
  shortage_.notify();
  saved_.notify();  // A batch may have been waiting for this page.
}

Task<> Evictor::discard() {
  for (;;) {
    while (to_discard_.empty()) co_await saved_.wait();
    // Frames that came back one by one would each cost a starved guest a fault.
    const Time latest = paging_.loop.now() + throttle_.typical_swap_out();
    while (to_discard_.size() < std::min(victims_, throttle_.batch()) &&
           paging_.loop.now() < latest) {
      co_await saved_.wait(latest);
    }
    std::vector<PageNo> pages = std::exchange(to_discard_, {});
    std::ranges::sort(pages);
    Future<> discarded = paging_.loop.offload([runs = runs_of(pages), memory = paging_.memory] {
      for (const PageRange run : runs) memory->discard(run);
    });
    co_await discarded;
    for (const PageNo page : pages) {
      frames_.vacate(page);
      frames_.set_claimed(page, false);
      if (!paging_.memory->is_saved(page)) collector_.look_at({page, 1});
      if (to_wake_.erase(page) > 0) paging_.memory->wake({page, 1});
    }
    victims_ -= pages.size();
    last_progress_ = paging_.loop.now();
    on_frames_vacated_();
    check_headroom();
  }
}

}  // namespace tierswap
