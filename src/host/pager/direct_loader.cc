#include "host/pager/direct_loader.h"

#include "base/rare_path.h"
#include "host/pager/page_versions.h"
#include "host/pager/tuning.h"

namespace tierswap {
namespace {

// Nothing writes them, so they all lie in the kernel's one page of zeros, which stays in the cache.
ByteView zeros() {
  static std::array<char, tuning::kZeroPrefetchBatchPages * kPageSize> bytes;
  return {bytes.data(), bytes.size()};
}

}  // namespace

DirectLoader::DirectLoader(Loop& loop, WorkerScope& workers, GuestMemory& memory,
                           const MemoryBackend& backend, Frames& frames, Inbox& inbox,
                           PrefetchPrice& prefetch_price)
    : loop_(loop),
      workers_(workers),
      memory_(memory),
      reader_(backend.direct),
      frames_(frames),
      inbox_(inbox),
      prefetch_price_(prefetch_price),
      prefetcher_(deleted_on_worker(
          loop, backend.policy.make_prefetcher(memory.pages(), [&frames](PageNo page) {
            return frames.state(page) == PageState::absent;
          }))) {}

void DirectLoader::on_faults(std::span<const Fault> faults, Callback prepare) {
  memory_.stamp(FaultStep::received);
  Batch batch{.began = loop_.now()};
  std::vector<PageNo> wanted;
  uint32_t used = 0;
  for (const Fault& fault : faults) {
    const bool is_hole = fault.kind != Fault::Kind::write_protected;
    const Need need = fault.kind == Fault::Kind::read_hole ? Need::read : Need::write;
    if (!is_hole || !(try_add(batch, fault.page, need) || will_be_installed(fault.page))) {
      memory_.stamp(is_hole ? FaultStep::loop : FaultStep::write_protect);
      // A thread that signals keep interrupting reports the same fault again and again.
      if (inbox_.is_full()) {
        memory_.wake({fault.page, 1});
      } else {
        inbox_.post(std::array<Inbox::Report, 1>{fault}, true);
      }
    } else if (batch.copies.empty()) {
      memory_.stamp(FaultStep::prefetch);
    }
    if (is_hole) used += prefetcher_->on_miss(fault.page, price_after(fault.page), wanted);
  }
  std::erase_if(wanted, [this](PageNo page) { return !may_prefetch(page); });
  if (used > 0 || !wanted.empty()) {
    const std::scoped_lock lock(mutex_);
    counts_.fetched += wanted.size();
    counts_.used += used;
  }
  if (!batch.copies.empty()) memory_.stamp(read_from(batch.copies[0].tier));
  // The pool's answers are on their way while the other pages are loaded.
  std::vector<PoolRead> pool_reads = ask_pool(batch);
  prefetch(wanted, batch);
  auto hand_off = [this, prepare = std::move(prepare)]() mutable {
    memory_.stamp(FaultStep::handoff);
    prepare();
    memory_.stamp(FaultStep::handoff_ended);
  };
  load(std::move(batch), std::move(hand_off), [] {});
  for (auto& [one, await] : pool_reads) {
    await(workers_.guarded([this, one = std::move(one)](Bytes record) mutable {
      if (record.empty()) rare_path<"pager: a direct read from the pool is not answered">();
      one.copies[0].record = std::move(record);
      load(std::move(one), [] {}, [] {});
    }));
  }
  memory_.stamp(FaultStep::served);
}

// Takes the pages for which it has sent a request out of the batch.
std::vector<DirectLoader::PoolRead> DirectLoader::ask_pool(Batch& batch) {
  std::vector<PoolRead> reads;
  for (auto i = std::ssize(batch.copies) - 1; i >= 0; --i) {
    if (batch.copies[i].tier != Tier::pool) continue;
    AwaitRecord await = reader_.ask_pool(batch.copies[i]);
    if (!await) continue;
    reads.push_back({{batch.began, {batch.needs[i]}, {batch.copies[i]}}, std::move(await)});
    batch.needs.erase(batch.needs.begin() + i);
    batch.copies.erase(batch.copies.begin() + i);
  }
  return reads;
}

// Installing wakes a page, but a thread can also go to sleep on it afterwards, if it has been
// unmapped by then. The state is read last: a hole that is then arriving has its wake-up to come.
bool DirectLoader::will_be_installed(PageNo page) const {
  const auto is_arriving = [&] { return frames_.state(page) == PageState::arriving; };
  return is_arriving() && !memory_.is_present(page) && is_arriving();
}

// Whichever tier it is read from, a copy gets contents only if they are those of its version.
PageCopy DirectLoader::locate(PageNo saved) const {
  PageCopy copy = reader_.locate(saved);
  if (!is_expected(memory_, saved, copy.version)) return {.page = saved};  // The loop judges it.
  return copy;
}

bool DirectLoader::try_add(Batch& batch, PageNo page, Need need) {
  const int64_t reserve = need == Need::prefetch ? reserved_frames_.load() : 0;
  if (!frames_.try_begin_arriving(page, reserve)) return false;
  batch.needs.push_back(need);
  batch.copies.push_back(memory_.is_saved(page) ? locate(page)
                                                : PageCopy{.page = page, .contents = PackedPage{}});
  return true;
}

void DirectLoader::set_low_watermark(int64_t frames) {
  low_watermark_ = frames;
  const bool all_fit = frames_.limit() >= frames_.pages();
  reserved_frames_ =
      all_fit ? 0 : std::min(tuning::kFramesReservedForFaults, frames_.limit() / 32 + 1);
}

// A page that was never saved costs no read, and saves a fault when faults are dearest. No frames
// are reserved if all pages fit, and then a prefetch causes no eviction.
bool DirectLoader::may_prefetch(PageNo page) const {
  return !is_overloaded_ || reserved_frames_ == 0 || !memory_.is_saved(page);
}

// The same goes for the pages that follow it. At a busy host's price, a growing guest would fault
// several times as often, just when each fault waits longest for a core.
float DirectLoader::price_after(PageNo missed) const {
  return memory_.is_saved(missed) ? prefetch_price_.get() : PrefetchPrice::kLowest;
}

// A few pages cost the guest less time here, where they share the fault's read, than waking a
// worker would.
void DirectLoader::prefetch(std::span<const PageNo> pages, Batch& beside) {
  if (pages.size() <= tuning::kMaxPrefetchPagesWithFault) {
    for (const PageNo page : pages) try_add(beside, page, Need::prefetch);
    return;
  }
  queue_prefetches(pages);
}

void DirectLoader::queue_prefetches(std::span<const PageNo> pages) {
  {
    const std::scoped_lock lock(mutex_);
    to_prefetch_.insert(to_prefetch_.end(), pages.begin(), pages.end());
    while (to_prefetch_.size() > tuning::kMaxQueuedPrefetchPages) to_prefetch_.pop_front();
  }
  resume_prefetching();
  // The loop must start evicting now if the frames will not last.
  if (frames_.vacant() - std::ssize(pages) < low_watermark_) inbox_.post({}, true);
}

void DirectLoader::resume_prefetching() {
  if (frames_.vacant() <= reserved_frames_) return;
  {
    const std::scoped_lock lock(mutex_);
    const size_t jobs_needed = std::min<size_t>(
        divide_up(to_prefetch_.size(), tuning::kPrefetchPagesPerJob), tuning::kMaxPrefetchJobs);
    if (prefetch_jobs_ >= jobs_needed) return;
    ++prefetch_jobs_;
  }
  post_prefetch_job();
}

void DirectLoader::post_prefetch_job() {
  workers_.post_to_worker([this] { prefetch_batches(tuning::kPrefetchBatchesPerTurn); });
}

// After these the job queues again, so that other guests' work gets its turn.
void DirectLoader::prefetch_batches(int batches_left) {
  Batch batch{.began = loop_.now()};
  std::vector<PageNo> pages;
  bool is_out_of_frames = false;
  {
    const std::scoped_lock lock(mutex_);
    const int64_t room = frames_.vacant() - reserved_frames_.load();
    for (int64_t saved = 0; !to_prefetch_.empty() && saved < tuning::kPrefetchBatchPages &&
                            std::ssize(pages) < std::min(room, tuning::kZeroPrefetchBatchPages);) {
      saved += memory_.is_saved(pages.emplace_back(to_prefetch_.front()));
      to_prefetch_.pop_front();
    }
    if (pages.empty()) --prefetch_jobs_;
    is_out_of_frames = pages.empty() && !to_prefetch_.empty();
  }
  if (is_out_of_frames) inbox_.post({}, true);
  if (pages.empty()) return;
  resume_prefetching();
  batch.needs.reserve(pages.size());
  batch.copies.reserve(pages.size());
  for (const PageNo page : pages) {
    if (may_prefetch(page)) try_add(batch, page, Need::prefetch);
  }
  load(
      std::move(batch), [] {},
      [this, batches_left] {
        batches_left > 1 ? prefetch_batches(batches_left - 1) : post_prefetch_job();
      });
}

uint32_t DirectLoader::queued_prefetches() const {
  const std::scoped_lock lock(mutex_);
  return to_prefetch_.size();
}

PrefetchCounts DirectLoader::take_prefetch_counts() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(counts_, {});
}

void DirectLoader::load(Batch batch, Callback meanwhile, Callback then) {
  if (batch.copies.empty()) {
    meanwhile();
    return then();
  }
  workers_.preemption_point([this, batch = std::move(batch), meanwhile = std::move(meanwhile),
                             then = std::move(then)]() mutable {
    // The limit may have been lowered since the frames were taken.
    if (frames_.vacant() >= 0) read(batch, std::move(meanwhile));
    std::vector<Inbox::Report> reports;
    install(batch, reports);
    workers_.preemption_point(
        [this, reports = std::move(reports), then = std::move(then)]() mutable {
          post(reports);
          then();
        });
  });
}

void DirectLoader::read(Batch& batch, Callback meanwhile) {
  if (batch.needs[0] == Need::prefetch || batch.copies[0].tier != Tier::local)
    return reader_.read_here(batch.copies, std::move(meanwhile));
  Time idle_from;
  reader_.read_here(batch.copies, [&] {
    meanwhile();
    if (are_local_reads_short_) memory_.announce({batch.copies[0].page, 1});
    idle_from = loop_.now();
  });
  are_local_reads_short_ = loop_.now() < idle_from + tuning::kMaxReadTimeAfterAnnouncing;
}

void DirectLoader::install(const Batch& batch, std::vector<Inbox::Report>& reports) {
  std::vector<size_t> readable;
  for (size_t i = 0; i < batch.copies.size(); ++i) {
    if (batch.copies[i].contents && frames_.vacant() >= 0) {
      readable.push_back(i);
    } else {
      reports.emplace_back(HandedOver{batch.copies[i].page, batch.needs[i], batch.began});
    }
  }
  // Faults come first in a batch.
  const bool serves_fault = !readable.empty() && batch.needs[readable[0]] != Need::prefetch;
  if (serves_fault) memory_.stamp(FaultStep::unpack);
  std::ranges::sort(readable, {}, [&](size_t i) { return batch.copies[i].page; });
  const auto has_bytes = [](const PageCopy& copy) {
    return copy.version != Version::none || (copy.contents && !copy.contents->is_zero());
  };
  const bool needs_buffer =
      readable.size() * kPageSize > zeros().size() || std::ranges::any_of(batch.copies, has_bytes);
  const auto bytes =
      std::make_unique_for_overwrite<char[]>(needs_buffer ? readable.size() * kPageSize : 0);
  const auto page_at = [&](size_t at) {
    return std::span<char, kPageSize>(&bytes[at * kPageSize], kPageSize);
  };
  for (size_t at = 0, run_start = 0; at < readable.size(); ++at) {
    const PageCopy& copy = batch.copies[readable[at]];
    // NOLINTNEXTLINE(*-optional-access)
    ensure(!needs_buffer || unpack(copy.contents->bytes, page_at(at)), "a packed page unpacks");
    if (at + 1 < readable.size() && batch.copies[readable[at + 1]].page == copy.page + 1) continue;
    const ByteView run(needs_buffer ? page_at(run_start).data() : zeros().data(),
                       (at + 1 - run_start) * kPageSize);
    if (serves_fault && run_start == 0) memory_.stamp(FaultStep::install);
    const Result<> installed = memory_.install(batch.copies[readable[run_start]].page, run);
    if (!installed) return reports.push_back(installed.error());
    run_start = at + 1;
  }
  if (serves_fault) memory_.stamp(FaultStep::installed);
  const Duration took = loop_.now() - batch.began;
  reports.reserve(batch.copies.size());
  // The price goes by how long the usual batch takes, so a longer one counts as several.
  const int64_t usual_batches = divide_up(batch.copies.size(), tuning::kPrefetchBatchPages);
  prefetch_price_.note_work(readable.size(), took / usual_batches);
  for (size_t at = 0; at < readable.size(); ++at) {
    const PageCopy& copy = batch.copies[readable[at]];
    Origin origin{copy.version};
    if (copy.version != Version::none) origin.fingerprint = fingerprint_of(ByteView(page_at(at)));
    const Need need = batch.needs[readable[at]];
    const bool is_promotable = copy.tier == Tier::pool && need == Need::read;
    reports.emplace_back(Installed{copy.page, need, origin, copy.tier, batch.began, took,
                                   is_promotable ? copy.contents : std::nullopt});
  }
}

void DirectLoader::post(std::span<const Inbox::Report> reports) {
  const auto can_wait = [](const Inbox::Report& one) {
    return std::holds_alternative<Installed>(one);
  };
  inbox_.post(reports,
              frames_.vacant() < low_watermark_ || !std::ranges::all_of(reports, can_wait));
}

}  // namespace tierswap
