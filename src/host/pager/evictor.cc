#include "host/pager/evictor.h"

#include <ranges>

#include "base/rare_path.h"
#include "host/pager/tuning.h"
#include "io/gather.h"

namespace tierswap {

Evictor::Evictor(Loop& loop, WorkerScope& workers, GuestMemory& memory,
                 const MemoryBackend& backend, Frames& frames, StaleCopyCollector& collector,
                 std::function<void()> on_frames_changed)
    : loop_(loop),
      writer_(backend.batches),
      cache_(backend.cache),
      backpressure_(backend.backpressure),
      account_(backend.throttle),
      swap_out_latency_(backend.metrics.swap_out_latency),
      workers_(workers),
      memory_(memory),
      frames_(frames),
      collector_(collector),
      on_frames_changed_(std::move(on_frames_changed)),
      throttle_(frames, backend),
      hold_(loop, backend, frames),
      snapshots_taken_(loop),
      shortage_(loop),
      saved_(loop),
      write_began_(loop),
      store_held_(loop) {}

void Evictor::start() {
  tasks_.spawn(discard_loop());
  tasks_.spawn(cancel_blocked_loop());
  tasks_.spawn(release_stores_loop());
  if (memory_.can_evict()) tasks_.spawn(choose_loop());
}

void Evictor::set_frames_awaited(uint32_t pages) {
  are_frames_awaited_ = pages > 0;
  throttle_.set_frames_awaited(pages);
  if (frames_.vacant() <= 0 || throttle_.victims_wanted(false) > 0) shortage_.notify();
}

Task<> Evictor::hold_swap_outs(std::function<uint32_t()> frames_owed) {
  if (!hold_.is_on()) co_return;
  co_await hold_.run(std::move(frames_owed));
  shortage_.notify();
}

Task<> Evictor::choose_while_held() {
  while (hold_.is_on()) {
    if (!hold_.is_out_of_frames() || throttle_.victims() > 0 ||
        frames_.limit() >= frames_.pages()) {
      co_await shortage_.wait();
      continue;
    }
    if (std::vector<PageNo> victims = hold_.choose_victims(); victims.empty()) {
      on_frames_changed_();
    } else {
      tasks_.spawn(evict(std::move(victims), /*is_arriving=*/false));
    }
    co_await loop_.sleep(tuning::kEvictionRetryDelay);
  }
}

Task<> Evictor::choose_loop() {
  co_await choose_while_held();
  for (;;) {
    while (batches_on_workers_ == tuning::kMaxSnapshotJobs) co_await snapshots_taken_.wait();
    if (loop_.now() < resume_at_) co_await loop_.sleep(resume_at_ - loop_.now());
    const bool full = frames_.vacant() <= 0 && throttle_.victims() > 0;
    const Duration timeout = throttle_.stall_timeout();
    const bool stalled = full && loop_.now() - last_progress_ >= timeout;
    const uint32_t wanted = throttle_.victims_wanted(stalled);
    if (wanted == 0) {
      co_await shortage_.wait(full ? loop_.now() + timeout : kNever);
      continue;
    }
    const uint32_t allowed = account_.take_up_to(wanted, throttle_.victims());
    if (allowed == 0) {
      co_await account_.refilled();
      continue;
    }
    if (stalled) rare_path<"pager: more victims beside stalled ones">();
    last_progress_ = loop_.now();
    const bool is_arriving = frames_.is_shedding_cold();
    std::vector<PageNo> victims = frames_.choose_victims(allowed);
    if (victims.empty()) {
      resume_at_ = loop_.now() + tuning::kEvictionRetryDelay;
    } else {
      tasks_.spawn(evict(std::move(victims), is_arriving));
    }
  }
}

Task<> Evictor::evict(std::vector<PageNo> pages, bool is_arriving) {
  const Time chosen = loop_.now();
  throttle_.on_victims_chosen(pages.size());
  on_frames_changed_();
  std::vector<Victim> victims;
  victims.reserve(pages.size());
  for (const PageNo page : pages) {
    // A page that has come back once is likely to again, and LZ4 is several times quicker to
    // unpack.
    victims.push_back({page, frames_.origin(page),
                       frames_.has_origin(page) ? Effort::quick : Effort::thorough,
                       frames_.is_newly_prepaged(page)});
  }
  // A guest could touch every victim in time, so sparing is bounded by the evictions that succeed.
  // The pages of one that is arriving have only been touched by its hypervisor.
  const bool may_spare = frames_.vacant() > 0 && !is_arriving;
  const uint32_t max_spared = may_spare ? std::max<int64_t>(spare_credit_, 0) : 0;
  const uint32_t salt = loop_.random();
  std::vector<SealedPage> changed;
  ++batches_on_workers_;
  co_await workers_.offload([&] {
    changed = take_snapshots(victims, untouched(pages, victims, max_spared), salt);
    check_local_copies(victims);
  });
  --batches_on_workers_;
  snapshots_taken_.notify();

  // The pages that must wait for the pool are dealt with apart, so that the others do not wait too.
  const auto needs_pool = [this](const Victim& victim) {
    return victim.outcome == Victim::Outcome::unchanged && !victim.has_good_copy &&
           backpressure_.is_in_pool(victim.page);
  };
  std::vector<Victim> unchecked;
  std::ranges::copy_if(victims, std::back_inserter(unchecked), needs_pool);
  if (!unchecked.empty()) std::erase_if(victims, needs_pool);
  settle(victims, std::move(changed), chosen);
  if (unchecked.empty()) co_return;
  co_await check_pool_copies(unchecked);
  settle(unchecked, {}, chosen);
}

// On a worker, with one batch of reads.
void Evictor::check_local_copies(std::span<Victim> victims) const {
  auto unchanged = victims | std::views::filter([](const Victim& victim) {
                     return victim.outcome == Victim::Outcome::unchanged;
                   });
  std::vector<PageCopy> copies;
  for (const Victim& victim : unchanged) copies.push_back({victim.page, victim.origin.version});
  cache_.check_local_copies(copies);
  for (auto copy = copies.begin(); Victim & victim : unchanged)
    victim.compare_with(copy++->contents);
}

Task<> Evictor::check_pool_copies(std::span<Victim> victims) {
  std::vector<Task<std::optional<PackedPage>>> checks;
  for (const Victim& victim : victims)
    checks.push_back(cache_.check_pool_copy(victim.page, victim.origin.version));
  const auto copies = co_await gather(std::move(checks));
  for (size_t i = 0; i < victims.size(); ++i) victims[i].compare_with(copies[i]);
}

// Ends each eviction, or starts its write. Usually all of `changed` is written, and stays in place.
void Evictor::settle(std::span<Victim> victims, std::vector<SealedPage> changed, Time chosen) {
  std::vector<SealedPage> resealed;
  std::vector<SealedPage> in_pool;
  auto next = changed.begin();
  auto kept = changed.begin();
  for (Victim& victim : victims) {
    const bool was_spared = victim.outcome == Victim::Outcome::touched;
    spare_credit_ = std::min(spare_credit_ + (was_spared ? -1 : tuning::kSparesPerEviction),
                             tuning::kMaxSpareCredit);
    if (!was_spared) count_pinned(victim);
    const auto sealed = victim.outcome == Victim::Outcome::changed ? next++ : changed.end();
    if (try_settle_without_write(victim)) continue;
    const bool is_in_pool = backpressure_.is_in_pool(victim.page);
    if (victim.outcome == Victim::Outcome::unchanged) {  // Its stored copy differs or is gone.
      (is_in_pool ? in_pool : resealed)
          .push_back(writer_.seal(victim.page, std::move(victim.contents), loop_.random()));
    } else if (is_in_pool) {
      in_pool.push_back(std::move(*sealed));
    } else {
      if (kept != sealed) *kept = std::move(*sealed);
      ++kept;
    }
  }
  changed.erase(kept, changed.end());
  std::ranges::move(resealed, std::back_inserter(changed));
  start_write(std::move(changed), chosen);
  start_write(std::move(in_pool), chosen);
  on_frames_changed_();
}

// Whoever has pinned every frame may be waiting for one more before it lets go.
void Evictor::count_pinned(const Victim& victim) {
  pinned_in_a_row_ = victim.outcome == Victim::Outcome::pinned ? pinned_in_a_row_ + 1 : 0;
  if (pinned_in_a_row_ == 1) pinned_since_ = loop_.now();
  if (pinned_in_a_row_ <= frames_.held() || loop_.now() < pinned_since_ + tuning::kAllPinnedTime)
    return;
  pinned_in_a_row_ = 1;  // The next round waits only for its lap.
  if (frames_.vacant() <= 0) frames_.allow_overdraft();
}

// Passing over the pages that are in use also spares the guest's cores a TLB shootdown for each.
std::vector<PageNo> Evictor::untouched(std::span<const PageNo> pages,
                                       std::span<const Victim> victims, uint32_t max_spared) const {
  if (max_spared == 0) return {pages.begin(), pages.end()};
  std::vector<PageNo> idle;
  idle.reserve(pages.size());
  for (auto victim = victims.begin(); const PageRange run : runs_of(pages)) {
    const std::vector<bool> touched = memory_.touched(run);
    for (uint32_t i = 0; i < run.count; ++i, ++victim) {
      if (touched[i] && !victim->is_newly_prepaged && max_spared > 0) {
        --max_spared;
      } else {
        idle.push_back(run.first + i);
      }
    }
  }
  return idle;
}

// The slow half of an eviction, which runs on a worker. Each page is protected, and then found to
// have no pin, before it is read. So its snapshot stays current until it is unprotected.
std::vector<SealedPage> Evictor::take_snapshots(std::span<Victim> victims,
                                                std::span<const PageNo> idle, uint32_t salt) const {
  const auto victims_in = [&](PageRange run) {
    return std::span(std::ranges::lower_bound(victims, run.first, {}, &Victim::page), run.count);
  };
  std::vector<PageNo> are_protected;
  for (const PageRange run : runs_of(idle)) {
    const bool is_protected = memory_.protect(run);
    for (Victim& victim : victims_in(run)) {
      // A pinned huge page cannot be split, and so not protected.
      victim.outcome = is_protected ? Victim::Outcome::failed : Victim::Outcome::pinned;
      if (is_protected) are_protected.push_back(victim.page);
    }
  }
  const std::vector<PageNo> pinned = memory_.pinned(are_protected);
  std::vector<PageNo> readable;
  std::ranges::set_difference(are_protected, pinned, std::back_inserter(readable));
  for (const PageNo page : pinned) victims_in({page, 1})[0].outcome = Victim::Outcome::pinned;
  thread_local Bytes packed;  // It stays in the worker's cache, as does each short read.
  packed.clear();
  for (const PageRange run : runs_of(readable)) {
    const std::span in_run = victims_in(run);
    for (uint32_t i = 0; i < run.count;) {
      const uint32_t end = std::min(i + tuning::kSnapshotReadPages, run.count);
      const Bytes bytes = memory_.read({run.first + i, end - i});
      for (size_t at = 0; at < bytes.size(); at += kPageSize)
        take_snapshot(in_run[i++], ByteView(bytes).substr(at, kPageSize), packed);
      // An unreadable page stays where it is, so that the kernel tells its guest of the error.
      if (i < end) ++i;
    }
  }
  return seal_changed(victims, packed, salt);
}

// A changed page is added to `packed`.
void Evictor::take_snapshot(Victim& victim, ByteView bytes, Bytes& packed) {
  if (victim.origin.version != Version::none &&
      victim.origin.fingerprint == fingerprint_of(bytes)) {
    victim.contents = pack(bytes, victim.effort);
    victim.outcome =
        victim.contents.is_zero() ? Victim::Outcome::zeros : Victim::Outcome::unchanged;
  } else {
    victim.packed_bytes = append_packed(bytes, victim.effort, packed);
    victim.outcome = victim.packed_bytes == 0 ? Victim::Outcome::zeros : Victim::Outcome::changed;
  }
}

std::vector<SealedPage> Evictor::seal_changed(std::span<const Victim> victims, ByteView packed,
                                              uint32_t salt) const {
  std::vector<PageToSeal> pages;
  pages.reserve(victims.size());
  for (const Victim& victim : victims) {
    if (victim.outcome != Victim::Outcome::changed) continue;
    pages.push_back({victim.page, packed.substr(0, victim.packed_bytes)});
    packed.remove_prefix(victim.packed_bytes);
  }
  return writer_.seal_batch(pages, salt);
}

// Cancels the eviction, or takes the page as saved. False, with nothing done, if neither applies.
bool Evictor::try_settle_without_write(const Victim& victim) {
  using enum Victim::Outcome;
  const PageNo page = victim.page;
  if (frames_.state(page) != PageState::outgoing || victim.outcome == failed ||
      victim.outcome == pinned) {
    cancel(page);
  } else if (victim.outcome == touched) {
    frames_.spare(page);
    end_eviction(page);
  } else if (victim.outcome == zeros) {
    on_saved(page, Version::none);
  } else if (victim.has_good_copy &&
             cache_.swap_out_unchanged(page, victim.origin.version, victim.contents)) {
    on_saved(page, victim.origin.version);
  } else if (backpressure_.is_unreachable(page) || (hold_.is_on() && victim.outcome == unchanged)) {
    cancel(page);
  } else {
    return false;
  }
  return true;
}

void Evictor::start_write(std::vector<SealedPage> pages, Time chosen) {
  // A task cannot destroy its own scope, so those of finished writes are removed here.
  writes_.remove_if([](const Write& write) { return write.task.size() == 0; });
  if (pages.empty()) return;
  Write& write = writes_.emplace_back(std::move(pages));
  write.task.spawn(store(write.pages, chosen));
  write_began_.notify();
}

// Storing a part is progress, so the rest has the whole timeout again.
Task<> Evictor::store(std::vector<SealedPage>& pages, Time chosen) {
  while (!pages.empty()) {
    const Time deadline = loop_.now() + tuning::kPagerWriteTimeout;
    const Result<size_t> stored = co_await writer_.swap_out(pages, deadline);
    const size_t ended = stored.value_or(pages.size());
    const Duration took = loop_.now() - chosen;
    throttle_.on_swap_out(took);
    swap_out_latency_.record(took, ended);
    for (const SealedPage& one : std::span(pages).first(ended))
      stored ? on_saved(one.page, one.version) : cancel(one.page);
    if (ended == pages.size() && !to_discard_.empty()) {
      to_free_.push_back(std::exchange(pages, {}));
    } else {
      pages.erase(pages.begin(), pages.begin() + static_cast<ptrdiff_t>(ended));
    }
  }
}

// Cancels the writes that wait for an unreachable pool.
Task<> Evictor::cancel_blocked_loop() {
  const auto is_blocked = [this](const SealedPage& one) {
    return backpressure_.is_unreachable(one.page);
  };
  for (;;) {
    while (writes_.empty()) co_await write_began_.wait();
    co_await loop_.sleep(tuning::kBlockedEvictionPollInterval);
    std::vector<PageNo> cancelled;
    writes_.remove_if([&](const Write& write) {
      if (std::ranges::none_of(write.pages, is_blocked)) return write.pages.empty();
      for (const SealedPage& one : write.pages) cancelled.push_back(one.page);
      return true;
    });
    for (const PageNo page : cancelled) cancel(page);
  }
}

void Evictor::on_store(PageNo page) {
  if (frames_.state(page) == PageState::outgoing) {
    if (should_hold_store()) {
      held_stores_.try_emplace(page, loop_.now());
      return store_held_.notify();
    }
    rare_path<"pager: store to an outgoing page">();
    cancel_credit_ = std::max<int64_t>(cancel_credit_ - 1, 0);
    hold_.keep(page);
  }
  memory_.unprotect({page, 1});
}

bool Evictor::should_hold_store() const {
  return cancel_credit_ == 0 && (are_frames_awaited_ || frames_.vacant() < 0) &&
         loop_.now() >= hold_no_store_before_;
}

// A page that cannot be saved, because the tiers are full or a disk hangs, must not stop its guest.
Task<> Evictor::release_stores_loop() {
  for (;;) {
    while (held_stores_.empty()) co_await store_held_.wait();
    const Time due = std::ranges::min(held_stores_ | std::views::values) + tuning::kMaxStoreDelay;
    if (loop_.now() < due) {
      co_await loop_.sleep(due - loop_.now());
      continue;
    }
    hold_no_store_before_ = loop_.now() + tuning::kStoreDelayPause;
    for (const auto& [page, since] : std::exchange(held_stores_, {})) memory_.wake({page, 1});
  }
}

void Evictor::on_saved(PageNo page, Version version) {
  if (frames_.state(page) != PageState::outgoing) return cancel(page);
  cancel_credit_ = std::min(cancel_credit_ + tuning::kCancelsPerEviction, tuning::kMaxCancelCredit);
  if (version != Version::none) memory_.note_claim(cache_.claim());
  frames_.begin_leaving(page, version);
  to_discard_.push_back(page);
  saved_.notify();
}

void Evictor::cancel(PageNo page) {
  if (frames_.state(page) == PageState::outgoing) {
    rare_path<"pager: blocked eviction cancelled">();
    hold_.keep(page);
    memory_.unprotect({page, 1});
    resume_at_ = loop_.now() + tuning::kEvictionRetryDelay;
  }
  end_eviction(page);
}

void Evictor::end_eviction(PageNo page) {
  if (held_stores_.erase(page) > 0) memory_.wake({page, 1});  // The guest repeats its store.
  frames_.set_claimed(page, false);
  throttle_.on_eviction_ended();
  collector_.check_page(page);
  shortage_.notify();
  saved_.notify();  // A batch may have been waiting for this page.
}

Task<> Evictor::discard_loop() {
  for (;;) {
    while (to_discard_.empty()) co_await saved_.wait();
    // Wait for a batch: a guest that is out of frames would fault once for each single frame.
    const Time latest =
        loop_.now() + std::min(throttle_.typical_swap_out(), tuning::kSlowSwapOutTime);
    while (to_discard_.size() < std::min(throttle_.victims(), throttle_.batch()) &&
           loop_.now() < latest) {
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
  auto snapshots = std::exchange(to_free_, {});
  std::vector<PageNo> staying;
  const auto punch = [&] {
    for (const PageRange run : runs)
      std::ranges::copy(memory_.discard(run), std::back_inserter(staying));
    snapshots.clear();
  };
  if (runs.size() == 1 && pages.size() <= tuning::kMaxPagesDiscardedOnLoop) {
    punch();
  } else {
    co_await workers_.offload(punch);
  }
  for (const PageNo page : pages)
    std::ranges::binary_search(staying, page) ? frames_.stay(page) : frames_.vacate(page);
  last_progress_ = loop_.now();
  on_frames_changed_();
}

}  // namespace tierswap
