#include "host/pager/pager.h"

#include <fmt/format.h>

#include <numeric>

#include "base/deferred.h"
#include "base/rare_path.h"
#include "base/size.h"
#include "host/pager/access_tracker.h"
#include "host/pager/collapser.h"
#include "host/pager/direct_loader.h"
#include "host/pager/evictor.h"
#include "host/pager/fetcher.h"
#include "host/pager/hot_pages.h"
#include "host/pager/limit_keeper.h"
#include "host/pager/page_versions.h"
#include "host/pager/streamer.h"
#include "host/pager/tuning.h"

namespace tierswap {

// Owns the pager's parts, and passes each event to the part that handles it.
class Pager::Parts {
 public:
  Parts(Loop& loop, MemoryBackend backend, GuestMemory& memory, ResidentLimits limits,
        EnclosureFinder finder)
      : loop_(loop),
        backend_(backend),
        memory_(memory),
        owned_frames_(deleted_on_worker(
            loop, std::make_unique<Frames>(memory, backend.cache, backend.backpressure,
                                           backend.policy.make_resident_set(memory.pages()), 0))),
        limits_(limits),
        finder_(std::move(finder)) {
    tasks_.spawn(run());
  }

  ~Parts() {
    memory_.observe(nullptr);
    workers_.close();
  }

  bool try_stop() { return memory_.try_end_reports() && workers_.try_close(); }

  void set_limits(ResidentLimits limits) {
    limits_ = limits;
    if (limit_keeper_) limit_keeper_->set_limits(limits);
  }

  uint32_t held_pages() const { return frames_.held(); }
  pb::GuestMemoryStatus status() const {
    pb::GuestMemoryStatus status =
        limit_keeper_ ? limit_keeper_->status() : pb::GuestMemoryStatus();
    if (const auto page = fetcher_.unreadable_page()) status.set_unreadable_page(*page);
    collapser_.describe(status);
    tracker_.describe(status);
    status.set_streamed_bytes(streamer_.streamed_pages() * kPageSize);
    return status;
  }

  bool is_resident(PageNo page) const {
    return page < memory_.pages() && frames_.state(page) != PageState::absent &&
           frames_.state(page) != PageState::fetching;
  }

  Future<Bytes> hot_pages(uint32_t count) {
    const Promise<Bytes> answer;
    tasks_.spawn(answer_with_hot_pages(count, answer));
    return answer.future();
  }
  void expect_hot(Bytes bitmap) { streamer_.expect_hot(std::move(bitmap)); }

  Task<> bring_all_back() {
    for (bool is_done = false; !is_done;) {
      co_await loop_.sleep(tuning::kUnpagingRetryDelay);
      is_done = limit_keeper_.has_value();
      for (PageNo page = 0; limit_keeper_ && page < memory_.pages();) {
        std::vector<PageNo> saved;
        const auto end =
            std::min<uint64_t>(uint64_t{page} + tuning::kAdoptedPagesPerTurn, memory_.pages());
        for (; page < end && saved.size() < tuning::kMaxQueuedPrepagedPages / 2; ++page) {
          if (memory_.is_saved(page)) saved.push_back(page);
        }
        is_done &= saved.empty();
        direct_.queue_prefetches(saved);
        co_await loop_.yield();
        while (direct_.queued_prefetches() > tuning::kMaxQueuedPrepagedPages / 2)
          co_await loop_.sleep(tuning::kUnpagingPollInterval);
      }
    }
  }

 private:
  Task<> run() {
    co_await backend_.cache.await_detached();
    std::vector<PageRange> present;
    co_await workers_.offload([&] {
      present = memory_.present();
      for (const PageRange run : present) frames_.adopt(run);
    });
    tasks_.spawn(rank_adopted(std::move(present)));
    collector_.check_all();
    tasks_.spawn(claim_pages());
    tasks_.spawn(drop_strays_loop());
    limit_keeper_.emplace(backend_, memory_, frames_, evictor_, direct_, limits_, finder_,
                          [this] { on_frames_changed(); });
    absent_.reset();
    limit_keeper_->set_limits(limits_);
    on_frames_changed();
    memory_.observe(&streamer_);
    // The guest repeats the faults that the last pager left unserved.
    memory_.wake({0, memory_.pages()});
    for (;;) {
      const PageRange pages = co_await memory_.next_free();
      for (PageRange slice{pages.first, 0}; slice.end() < pages.end();) {
        slice = {slice.end(), std::min(pages.end() - slice.end(), tuning::kGuestFreeSlicePages)};
        co_await free(slice);
        if (slice.end() < pages.end()) co_await loop_.yield();
      }
      memory_.finish_free();
      loop_.expect_requests();  // A balloon frees one page at a time.
    }
  }

  Task<> drop_strays_loop() {
    for (;;) {
      co_await loop_.sleep(tuning::kStrayCheckInterval);
      if (memory_.look_for_strays(frames_.held()))
        co_await workers_.offload([this] { memory_.drop_strays(); });
    }
  }

  Task<> answer_with_hot_pages(uint32_t count, Promise<Bytes> answer) {
    Bytes bitmap;
    const Deferred in_any_case([&] {
      loop_.at(loop_.now(), [answer, bitmap = std::move(bitmap)] { answer.set(bitmap); });
    });
    if (limit_keeper_) bitmap = co_await find_hot_pages(loop_, frames_, count);
  }

  // Pages that this guest has no claim to are freed before it stores or reads any. That may take as
  // long as the pool is away, and it runs within its limit meanwhile.
  Task<> claim_pages() {
    if (memory_.noted_claim().guest == 0) memory_.note_all_versions();  // It has saved nothing.
    co_await backend_.cache.choose_pages([this](PageNo page) {
      const bool is_saved = page < memory_.pages() && memory_.is_saved(page);
      return is_saved ? memory_.noted_version(page) : Version::none;
    });
    while (backend_.cache.has_surplus() && collector_.has_work())
      co_await loop_.sleep(tuning::kStaleCopyBatchDelay);
    for (GuestClaim claim = memory_.noted_claim(); !backend_.cache.accept_guest(claim);) {
      rare_path<"pager: a guest waits until pages that are not its own are freed">();
      // A guest that has swapped out to another disk is not finished while it rests: that disk may
      // come back, and then needs its pool pages and the guest's claim as they are.
      if (claim.swap_outs > 0) {
        co_await loop_.yield();  // For its limit to be set.
        while (!has_faulted_ && frames_.vacant() >= 0) co_await stirred_.wait();
      }
      // The disk may only lack its last swap-outs. Its versions then tell which pages are current.
      if (memory_.has_all_versions() && std::exchange(claim.swap_outs, 0) > 0) continue;
      co_await release_guest_pages(loop_, backend_.space);
    }
    memory_.note_claim(backend_.cache.claim());
    // Until its limit is set the guest seems to be over it, and a needless swap-out would be a
    // change.
    co_await loop_.yield();
    evictor_.start();
    collapser_.start();
    co_await note_missing_versions(loop_, memory_, backend_.cache);
  }

  // For a large guest this takes a good part of a second, so faults are served meanwhile.
  Task<> rank_adopted(std::vector<PageRange> present) {
    co_await evictor_.hold_swap_outs([this] { return limit_keeper_->owed(); });
    uint32_t adopted = 0;
    for (const PageRange run : present) {
      for (PageNo page = run.first; page < run.end(); ++page) {
        frames_.rank_adopted(page);
        if (++adopted % tuning::kRankedPagesPerTurn == 0) co_await loop_.yield();
      }
    }
  }

  // It waits for nothing but work in progress on other threads, so never for the pool or for space.
  Task<> free(PageRange pages) {
    std::vector<PageNo> remaining(pages.count);
    std::iota(remaining.begin(), remaining.end(), pages.first);
    while (!remaining.empty()) {
      inbox_.deliver();
      std::vector<PageNo> held;
      std::erase_if(remaining, [&](PageNo page) {
        const bool is_streamed = frames_.state(page) == PageState::streamed;
        if (is_streamed) streamer_.dismiss(page);
        if (is_streamed || frames_.is_collapsing(page)) return false;
        memory_.set_saved(page, false);
        frames_.refaults().on_free(page);
        const PageState state = frames_.state(page);
        if (state == PageState::outgoing) rare_path<"pager: free of an outgoing page">();
        if (state == PageState::resident || state == PageState::outgoing) held.push_back(page);
        return state != PageState::arriving && state != PageState::leaving;
      });
      for (const PageNo page : held) frames_.begin_leaving(page, Version::none);
      co_await evictor_.discard(held);
      if (remaining.empty()) break;
      rare_path<"pager: a free waits for a page in transit">();
      co_await loop_.sleep(tuning::kGuestFreePollInterval);
    }
    collector_.check(pages);
  }

  void on_reports(std::span<const Inbox::Report> reports) {
    for (const Inbox::Report& report : reports) {
      std::visit([this](const auto& one) { on_report(one); }, report);
    }
    backend_.metrics.prefetches += direct_.take_prefetch_counts();
    on_frames_changed();
  }

  void on_report(const Installed& in) {
    has_faulted_ |= in.need != Need::prefetch;
    if (in.origin.version != Version::none) {
      backend_.direct.note_swap_in(in.page, in.need, in.from, in.took);
    }
    if (in.promotable) backend_.direct.consider_promoting(in.page, *in.promotable);
    if (in.need != Need::prefetch) backend_.metrics.guest_wait += in.took;
    frames_.arrive(in.page, in.need, in.origin, in.took);
    on_frame_taken(in.page, in.began);
    collector_.check_page(in.page);
  }

  void on_report(const HandedOver& over) {
    has_faulted_ |= over.need != Need::prefetch;
    frames_.fetch_instead(over.page);
    // A fault that found the page arriving was not reported, so have it repeated.
    if (over.need == Need::prefetch) memory_.wake({over.page, 1});
    collector_.check_page(over.page);
    loop_.expect_requests();
    fetcher_.fetch(over.page, over.need, over.began);
  }

  void on_report(const Fault& fault) {
    has_faulted_ = true;
    if (streamer_.try_serve(fault)) return;
    const PageNo page = fault.page;
    if (frames_.state(page) == PageState::leaving) {
      rare_path<"pager: fault on a leaving page">();
      memory_.stamp(FaultStep::eviction);
      return frames_.wake_when_left(page);
    }
    if (fault.kind == Fault::Kind::write_protected) return evictor_.on_store(page);
    const bool is_new = frames_.try_begin_fetching(page);
    if (is_new || frames_.state(page) == PageState::fetching) {
      const Tier tier = backend_.backpressure.is_in_pool(page) ? Tier::pool : Tier::local;
      memory_.stamp(is_new ? read_from(tier) : FaultStep::prefetch);
      const bool reads = fault.kind == Fault::Kind::read_hole;
      return fetcher_.fetch(page, reads ? Need::read : Need::write, loop_.now());
    }
    // The search for pins may be moving a claimed page, and Linux 6.1 then calls it a hole.
    if (frames_.state(page) == PageState::arriving || frames_.is_claimed(page) ||
        memory_.is_present(page)) {
      return memory_.wake({page, 1});
    }
    memory_.stop({Code::corrupt, fmt::format("page {} was discarded behind the pager's back; a "
                                             "guest must ask the daemon to free its pages",
                                             page)});
  }

  void on_report(const Error& error) { memory_.stop(error); }

  void on_fetched(PageNo page) {
    on_frame_taken(page, loop_.now());
    collector_.check_page(page);
    check_headroom();
  }

  void on_streamed(std::span<const PageNo> changed) {
    const Time now = loop_.now();
    for (const PageNo page : changed) {
      if (frames_.state(page) == PageState::resident) on_frame_taken(page, now);
      collector_.check_page(page);
    }
    on_frames_changed();
  }

  // Prepaging takes only frames that are to spare, so it calls for no more headroom.
  void on_frame_taken(PageNo page, Time when) {
    if (!frames_.refaults().was_prepaged(page)) evictor_.on_frame_taken(when);
  }

  void on_frames_changed() {
    if (!limit_keeper_) return;
    stirred_.notify();
    limit_keeper_->repay();
    fetcher_.on_frames_vacated();
    streamer_.on_frames_vacated();
    limit_keeper_->prepage();
    check_headroom();
    direct_.resume_prefetching();
  }

  void check_headroom() {
    direct_.set_overloaded(backend_.backpressure.is_overloaded());
    evictor_.set_frames_awaited(direct_.queued_prefetches() + fetcher_.frames_wanted() +
                                streamer_.frames_wanted() +
                                (limit_keeper_ ? limit_keeper_->owed() : 0));
    direct_.set_low_watermark(evictor_.low_watermark());
    tracker_.check();
  }

  Loop& loop_;
  MemoryBackend backend_;
  GuestMemory& memory_;
  DeletedOnWorker<Frames> owned_frames_;
  Frames& frames_ = *owned_frames_;
  // It runs once the parts below it have been destroyed.
  Deferred<Callback> on_detached_{[this] { backend_.cache.note_detached(); }};
  ResidentLimits limits_;
  EnclosureFinder finder_;
  bool has_faulted_ = false;
  Signal stirred_{loop_};  // It may have faulted, or be over its limit.
  // Until it knows what the guest holds.
  std::optional<MemoryBudget::Absentee> absent_{std::in_place, backend_.budget};
  PrefetchPrice prefetch_price_;
  WorkerScope workers_{loop_};
  Inbox inbox_{loop_, workers_, [this](auto reports) { on_reports(reports); }};
  DirectLoader direct_{loop_, workers_, memory_, backend_, frames_, inbox_, prefetch_price_};
  Fetcher fetcher_{loop_, memory_, backend_, frames_, [this](PageNo page) { on_fetched(page); }};
  AccessTracker tracker_{loop_, workers_, memory_, frames_, prefetch_price_};
  Collapser collapser_{loop_, workers_, memory_, frames_, backend_.backpressure};
  StaleCopyCollector collector_{loop_, memory_, backend_.space, backend_.backpressure, frames_};
  Evictor evictor_{
      loop_, workers_, memory_, backend_, frames_, collector_, [this] { on_frames_changed(); }};
  Streamer streamer_{loop_,    workers_, memory_,
                     backend_, frames_,  evictor_,
                     inbox_,   direct_,  [this](auto pages) { on_streamed(pages); }};
  std::optional<LimitKeeper> limit_keeper_;
  Scope tasks_;
};

Result<> Pager::admit(const pb::VmSpec& vm, uint32_t pages, uint32_t resident_limit,
                      uint32_t pages_admitted) {
  const auto size = [](uint64_t count) { return format_size(count * kPageSize); };
  if (pages == 0 || pages > vm.size_bytes() / kPageSize) {
    return fail(Code::invalid,
                fmt::format("a guest of {} does not fit VM {} of {}; add the VM with that --size",
                            size(pages), vm.name(), format_size(vm.size_bytes())));
  }
  if (resident_limit < tuning::kMinResidentPages) {
    return fail(Code::invalid, fmt::format("the resident limit must be at least {}",
                                           size(tuning::kMinResidentPages)));
  }
  const uint64_t needed = EvictionThrottle::min_quota(pages, resident_limit);
  if (needed > vm.quota_bytes() / kPageSize) {
    return fail(Code::over_quota,
                fmt::format("holding {} in {} needs a quota of {}KiB, and VM {} has {}; raise the "
                            "quota or the resident limit",
                            size(pages), size(resident_limit), needed * kPageSize / kKiB, vm.name(),
                            format_size(vm.quota_bytes())));
  }
  if (const uint64_t largest = largest_memory_guest(vm.quota_bytes());
      pages > pages_admitted && pages * kPageSize > largest) {
    return fail(
        Code::over_quota,
        fmt::format("with a quota of {}, VM {} may page a guest of up to {}, not {}; raise "
                    "the quota",
                    format_size(vm.quota_bytes()), vm.name(), format_size(largest), size(pages)));
  }
  return {};
}

Pager::Pager(Loop& loop, MemoryBackend backend, GuestMemory& memory, ResidentLimits limits,
             EnclosureFinder finder)
    : parts_(std::make_unique<Parts>(loop, backend, memory, limits, std::move(finder))) {}

Pager::~Pager() = default;

bool Pager::try_stop() { return parts_->try_stop(); }

void Pager::set_limits(ResidentLimits limits) { parts_->set_limits(limits); }

uint32_t Pager::held_pages() const { return parts_->held_pages(); }

pb::GuestMemoryStatus Pager::status() const { return parts_->status(); }

Future<Bytes> Pager::hot_pages(uint32_t count) { return parts_->hot_pages(count); }

void Pager::expect_hot(Bytes bitmap) { parts_->expect_hot(std::move(bitmap)); }

Task<> Pager::bring_all_back() { return parts_->bring_all_back(); }

bool Pager::is_resident(PageNo page) const { return parts_->is_resident(page); }

Task<> release_guest_pages(Loop& loop, SwapSpace& space) {
  const auto pages = static_cast<uint32_t>(space.spec().size_bytes() / kPageSize);
  return free_until_done(loop, space, {0, pages});
}

}  // namespace tierswap
