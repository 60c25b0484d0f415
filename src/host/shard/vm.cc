#include "host/shard/vm.h"

#include "base/deferred.h"
#include "base/rare_path.h"
#include "format/checksum.h"
#include "format/plain.h"
#include "host/index/changes.h"
#include "host/recovery/kept_pages.h"
#include "host/shard/page_map.h"
#include "host/shard/recorded_read.h"
#include "host/shard/tuning.h"
#include "io/yield_budget.h"

namespace tierswap {

// Versions count on from a random point, so none is issued twice even if the disk has gone back in
// time. No count reaches the two flags.
Vm::Vm(Loop& loop, VmState& state, uint64_t version_seed, IndexWriter& index_writer, DramTier& dram,
       PageReader& reader, PageWriter& writer, Promoter& promoter, Releaser& releaser,
       SwapThrottle& throttle, SwapStats& stats)
    : loop_(loop),
      state_(state),
      index_writer_(index_writer),
      dram_(dram),
      reader_(reader),
      writer_(writer),
      promoter_(promoter),
      releaser_(releaser),
      account_(throttle, state.spec),
      stats_(stats),
      last_version_(checksum(view_of(state.id()), version_seed) %
                    (kHeldVersionBit - (uint64_t{1} << 56))) {
  if (state.spec.is_memory()) last_version_ |= kMemoryVersionBit;
  if (holder_user_) last_version_ |= kHeldVersionBit;
}

VmBackends Vm::backends(Policy& policy, MemoryBudget& budget, EvictionWindow& window,
                        Lease& lease) {
  const FrontEndMetrics metrics{stats_.swap_out_latency, stats_.prefetches, waited_, stall_};
  return {.disk = {*this, *this, *this, *this, lease, account_, policy, metrics},
          .memory = {*this, *this, *this, *this, *this, budget, window, account_, policy, metrics}};
}

Task<Result<SwappedIn>> Vm::swap_in(PageNo page, Need need) {
  while (claims_.is_awaited()) co_await claims_.accepted();
  // A change whose client has hung up may still be committing. A write of part of the page comes
  // after it, and would undo it if it kept the rest as it was before.
  while (need == Need::write && !spec().is_memory() && state_.table.is_busy(page)) {
    co_await index_writer_.durable();
  }
  auto fetched = co_await (state_.is_swap_disk() ? fetch_recorded(page, need) : fetch(page, need));
  if (!fetched) co_return fail(fetched);
  if (need == Need::read && location_of(page).is_stored())
    note_read(page, fetched->tier, fetched->contents);
  co_return SwappedIn{fetched->version, std::move(fetched->contents)};
}

// What a client has read must not be undone either, even if the write was never answered.
Task<Result<FetchedPage>> Vm::fetch_recorded(PageNo page, Need need) {
  UnrecordedChanges& unrecorded = writer_.unrecorded();
  for (;;) {
    const PageEntry recorded = state_.table.get(page);
    co_await unrecorded.await_recorded(state_.id(), {page, 1});
    auto fetched = co_await fetch(page, need);
    if (state_.table.get(page) == recorded || !unrecorded.contains(state_.id(), page))
      co_return fetched;
    rare_path<"host: a swap-in meets a change that is not recorded yet">();
  }
}

// A change is listed before it is applied. So if it is not listed afterwards, it is recorded.
// One that was listed beforehand may have been applied just after the page was located.
PageCopy Vm::locate(PageNo page) {
  if (claims_.is_awaited()) return {.page = page};
  auto [copy, may_serve] =
      read_between_changes([&] { return writer_.unrecorded().contains(state_.id(), page); },
                           [&] { return reader_.locate(state_, page); });
  const bool is_memory = (std::to_underlying(copy.version) & kMemoryVersionBit) != 0;
  if (is_memory || may_serve) return std::move(copy);
  return {.page = page, .version = copy.version};
}

bool Vm::is_readable(PageNo page) const {
  return reader_.is_readable(state_, page) &&
         writer_.unrecorded().longest_wait(state_.id(), {page, 1}) < tuning::kBlockedAfter;
}

void Vm::consider_keeping(const PageCopy& read) {
  if (read.contents && state_.table.get(read.page).version == read.version && is_stored(read.page))
    note_read(read.page, read.tier, *read.contents);
}

// The contents must still be the page's.
void Vm::note_read(PageNo page, Tier from, const PackedPage& contents) {
  consider_promoting(page, contents);
  if (from != Tier::dram && state_.ranking->caches_read(state_.table.heat_or_none(page))) {
    dram_.offer(state_, page, contents);
  }
}

Task<Result<FetchedPage>> Vm::fetch(PageNo page, Need need, Asker asker) {
  const Time start = loop_.now();
  while (pool_reads_ >= tuning::kMaxPoolReadsPerVm && needs_pool(page)) {
    co_await pool_read_ended_.wait_for(tuning::kPoolReadLimitPollInterval);
  }
  const bool counted = needs_pool(page);
  if (counted && pool_reads_++ == 0) pool_awaited_since_ = loop_.now();
  const Deferred uncount([&] {
    if (counted) pool_awaited_since_ = loop_.now();
    if (counted && pool_reads_-- >= tuning::kMaxPoolReadsPerVm) pool_read_ended_.notify();
  });
  auto fetched = co_await reader_.fetch(state_, page, asker);
  if (!fetched && need != Need::prefetch) reader_.forget_failures({state_.id(), page});
  // A memory guest waits for a record that may yet read right. A disk's client gets an error.
  if (!fetched && !spec().is_memory()) fetched.error().code = Code::lost;
  if (failed_with(fetched, Code::lost) && need != Need::prefetch) ++stats_.lost_reads;
  if (fetched) note_swap_in(page, need, fetched->tier, loop_.now() - start);
  co_return fetched;
}

void Vm::note_swap_in(PageNo page, Need need, Tier from, Duration took) {
  if (!location_of(page).is_stored()) return;
  if (from == Tier::pool && location_of(page).in_pool())
    reader_.note_seen(location_of(page), loop_.now() - took);
  state_.ranking->on_swap_in(state_.table.heat(page), need, loop_.now());
  dram_.update_heat(state_, page);
  SwapStats::Reads& reads = stats_.reads(from);
  ++swap_ins_;
  stall_.on_page_swapped();
  dram_offers_ = std::min(dram_offers_ + tuning::kDramOffersPerSwapIn, tuning::kMaxDramOffers);
  keeps_contents_.store(true, std::memory_order_relaxed);
  ++reads.swap_ins;
  if (need == Need::prefetch) return;
  reads.demand_latency.record(took);
  dram_.note_swap_in(from, location_of(page).in_pool() ? Tier::pool : Tier::local, took);
  index_writer_.note_read();
  note_wait_for_read(from, took);
}

// A swap disk's prompt reads may be read-ahead or a copy of the disk, for which no guest waits.
void Vm::note_wait_for_read(Tier from, Duration took) {
  if (took >= tuning::kSlowReadTime) {
    stall_.add(from == Tier::pool ? pb::POOL_SPEED : pb::HOST_SPEED, took, loop_.now());
  } else if (spec().is_memory()) {
    stall_.add(from == Tier::pool ? pb::LOCAL_NVM : pb::MEMORY, took, loop_.now());
  }
}

Task<Result<>> Vm::swap_out(PageNo page, PackedPage contents, Time deadline) {
  if (contents.is_zero()) co_return co_await free({page, 1}, deadline);
  const SealedPage sealed = seal(page, std::move(contents), loop_.random());
  const Result<size_t> stored = co_await swap_out({&sealed, 1}, deadline);
  if (!stored) co_return fail(stored);
  co_return {};
}

SealedPage Vm::seal(PageNo page, PackedPage contents, uint32_t salt) {
  const Version version{++last_version_};
  Bytes record = state_.cipher.seal(page, version, salt, contents, state_.guest_mark);
  return {page, version, std::move(contents), std::move(record)};
}

std::vector<SealedPage> Vm::seal_batch(std::span<const PageToSeal> pages, uint32_t salt) {
  uint64_t last = last_version_.fetch_add(pages.size());
  std::vector<SealedPage> sealed =
      seal_joined(pages, [&](const PageToSeal& one, std::span<char> record) {
        const Version version{++last};
        state_.cipher.seal_into(record, one.page, version, salt, one.packed, state_.guest_mark);
        return version;
      });
  if (keeps_contents_.load(std::memory_order_relaxed)) {
    for (size_t i = 0; i < pages.size(); ++i) sealed[i].contents.bytes = pages[i].packed;
  }
  return sealed;
}

// A memory guest is admitted only if its quota suffices. So it meets the quota only until its stale
// copies have been freed, or its swap-cache copies dropped, and is refused only if that lasts.
Task<Result<size_t>> Vm::swap_out(std::span<const SealedPage> pages, Time deadline) {
  const Time start = loop_.now();
  Result<size_t> stored;
  for (Retry retry(loop_, tuning::kQuotaRetry);;) {
    stored = co_await writer_.store(state_, pages, deadline);
    if (!failed_with(stored, Code::over_quota) || !spec().is_memory() || retry.is_exhausted())
      break;
    co_await shed_copies(state_.spec.quota_bytes() / kPageSize - 1);
    if (!state_.at_quota()) continue;
    rare_path<"host: a memory guest waits at its quota">();
    co_await retry.wait();
  }
  if (!stored) note_refusal(stored.error());
  account_.on_written(stored.value_or(0));
  // A memory guest waits only for a frame, which its pager counts.
  if (!spec().is_memory() && is_overloaded()) {
    stall_.add(pb::FREE_SPACE, loop_.now() - start, loop_.now());
  } else if (!spec().is_memory() && stored &&
             index_writer_.last_commit_time() >= tuning::kSlowCommitTime) {
    stall_.add(pb::HOST_SPEED, loop_.now() - start, loop_.now());
  }
  note_stored(pages.first(stored.value_or(0)));
  co_return stored;
}

void Vm::note_stored(std::span<const SealedPage> pages) {
  const Time now = loop_.now();
  for (const SealedPage& one : pages) {
    if (state_.table.get(one.page).version != one.version) continue;
    note_swap_out(one.page, Change::dirty, now);
    if (!one.contents.bytes.empty()) offer_to_dram(one.page, one.contents);
  }
  static const PackedPage kLargest{Bytes(kPageSize, '\0')};
  keeps_contents_.store(dram_offers_ > 0 || dram_.has_room_for(kLargest),
                        std::memory_order_relaxed);
}

bool Vm::swap_out_unchanged(PageNo page, Version version, const PackedPage& contents) {
  const PageEntry entry = state_.table.get(page);
  if (entry.version != version || entry.location.is_lost() || state_.table.is_busy(page))
    return false;
  if (entry.location.is_zero()) return contents.is_zero();
  // The guest's memory may be the last copy. While no write is possible or safe, one other must do.
  const bool may_write = writer_.can_change_pool_pages() && !may_be_on_wrong_disk();
  if (entry.location.in_pool() && reader_.known_copies(entry.location) < (may_write ? 2 : 1)) {
    rare_path<"host: an unchanged page is written, since its pool copies may be gone">();
    return false;
  }
  note_swap_out(page, Change::clean, loop_.now());
  offer_to_dram(page, contents);
  consider_promoting(page, contents);
  return true;
}

void Vm::note_swap_out(PageNo page, Change change, Time now) {
  ++swap_outs_;
  stall_.on_page_swapped();
  state_.ranking->on_swap_out(state_.table.heat(page), change, now);
}

// Replacing a page of the DRAM tier costs the loop more than storing one does. That is wasted on a
// VM which only writes, as in a storm, so replacements are earned by swap-ins.
void Vm::offer_to_dram(PageNo page, const PackedPage& contents) {
  if (!dram_.has_room_for(contents)) {
    if (dram_offers_ == 0) return;
    --dram_offers_;
  }
  dram_.offer(state_, page, contents);
}

// Works in slices, so that other VMs get their turn, and skips pages that are already free.
// Finishing a slice is progress, so each has the whole timeout.
Task<Result<>> Vm::free(PageRange pages, Time deadline) {
  const Time began = loop_.now();
  const auto renewed_deadline = [&] {
    return deadline == kNever ? kNever : deadline + (loop_.now() - began);
  };
  claims_.before_free(pages);
  if (pages.count == state_.table.pages())
    co_await choose_pages([](PageNo) { return Version::none; });
  if (spec().is_memory() && !writer_.can_change_pool_pages(state_))
    co_await free_local_pages(pages, deadline);
  bool submitted_any = false;
  for (PageNo page = pages.first, slices = 1; page < pages.end(); ++slices) {
    const uint32_t reach =
        state_.table.untouched().is_lost() ? tuning::kFreeSlicePages : tuning::kFreeSkipPages;
    const PageRange ahead{page, std::min(reach, pages.end() - page)};
    page = state_.table.first_to_free(ahead);
    if (page < ahead.end()) {
      const PageRange slice{page, std::min(tuning::kFreeSlicePages, pages.end() - page)};
      const auto submitted = co_await writer_.submit_free(state_, slice, renewed_deadline());
      if (!submitted) {
        note_refusal(submitted.error());
        // The pool may be in reach, and still take no catalog.
        if (spec().is_memory()) co_await free_local_pages({page, pages.end() - page}, deadline);
        co_return submitted;
      }
      state_.table.for_each(slice, [&, now = loop_.now()](PageNo freed, PageEntry) {
        state_.forget_heat(freed, now);
      });
      page = slice.end();
      submitted_any = true;
    }
    // A commit is applied in one turn, so it must not gather the frees of many.
    if (slices % tuning::kFreeSlicesPerTurn == 0)
      co_await (submitted_any ? index_writer_.durable() : loop_.yield());
  }
  co_await (submitted_any ? index_writer_.durable() : loop_.yield());
  // That includes an earlier free, for which a page was skipped.
  if (state_.is_swap_disk()) co_await writer_.unrecorded().await_recorded(state_.id(), pages);
  if (state_.is_swap_disk()) co_await releaser_.catch_up();
  // The next guest needs this; see GuestClaims::accept().
  if (!state_.guest_checks_versions && !has_pages())
    co_return co_await writer_.await_unlisted(state_.id(), renewed_deadline());
  co_return {};
}

// A free stops at its first pool page while the pool is away. The local pages behind that one must
// not keep their room for so long.
Task<> Vm::free_local_pages(PageRange pages, Time deadline) {
  const auto is_local = [this](PageNo page) { return is_stored(page) && !is_in_pool(page); };
  YieldBudget yield_budget(loop_);
  for (PageNo page = pages.first; page < pages.end() && state_.local_pages > 0;) {
    const PageRange ahead{page, std::min(tuning::kFreeSkipPages, pages.end() - page)};
    PageRange run{state_.table.first_in_use(ahead), 0};
    while (run.end() < ahead.end() && run.count < tuning::kFreeSlicePages && is_local(run.end()))
      ++run.count;
    if (run.count > 0 && !co_await writer_.submit_free(state_, run, deadline)) co_return;
    page = std::min(ahead.end(), run.first + std::max(run.count, 1U));
    co_await yield_budget.step();
  }
}

void Vm::note_refusal(const Error& error) {
  ++stats_.refused;
  refused_at_ = loop_.now();
  was_refused_for_quota_ = error.code == Code::over_quota;
}

pb::Shortage Vm::shortage() const {
  const Time now = loop_.now();
  const bool was_refused = refused_at_ > now - tuning::kRefusalShowsFor;
  if (pool_reads_ > 0 && now - pool_awaited_since_ >= tuning::kBlockedAfter) return pb::POOL_ACCESS;
  if (state_.is_swap_disk() && writer_.unrecorded().longest_wait(
                                   state_.id(), {0, state_.table.pages()}) >= tuning::kBlockedAfter)
    return pb::POOL_ACCESS;
  if ((was_refused && !was_refused_for_quota_) ||
      writer_.longest_wait_for_room(state_.id()) >= tuning::kBlockedAfter)
    return writer_.can_change_pool_pages() ? pb::ROOM : pb::POOL_ACCESS;
  return was_refused ? pb::QUOTA : pb::NO_SHORTAGE;
}

pb::StallCause Vm::stall_cause() const {
  // The meter counts a wait only when it ends.
  if (index_writer_.persisting_since() <= loop_.now() - tuning::kHungSyncTime)
    return pb::HOST_SPEED;
  // To the meter, a throttled guest's waits for frames look like a slow host.
  const pb::StallCause cause = stall_.verdict(loop_.now());
  return cause == pb::HOST_SPEED && account_.held_by() != pb::NOT_THROTTLED ? pb::MEMORY : cause;
}

void Vm::prefetch(PageNo page) {
  const PageEntry entry = state_.table.get(page);
  if (is_overloaded() || !entry.location.is_stored() || dram_.find(state_, entry.version)) return;
  if (prefetches_.size() < tuning::kMaxPrefetchesPerVm) prefetches_.spawn(fetch_into_dram(page));
}

Task<> Vm::fetch_into_dram(PageNo page) {
  auto fetched = co_await fetch(page, Need::prefetch, Asker::read_ahead);
  if (fetched) dram_.offer(state_, page, fetched->contents);
}

bool Vm::is_zero(PageNo page) const {
  return location_of(page).is_zero() && !state_.table.is_busy(page);
}

// A change needs a catalog, which any two nodes can take, and nothing from the page's holders.
bool Vm::is_unreachable(PageNo page) const {
  return is_in_pool(page) && !writer_.can_change_pool_pages(state_);
}

void Vm::record_as_memory() {
  index_writer_.note_change();
  recall_as_memory();
}

void Vm::recall_as_memory() {
  last_version_ |= kMemoryVersionBit;
  state_.is_becoming_memory = true;
  pb::HostChange change;
  change.add_vms_made_memory(state_.spec.id());
  index_writer_.append(change);
}

void Vm::record_holder_user(std::optional<uint32_t> user) {
  if (std::exchange(holder_user_, user) == user) return;
  user ? last_version_ |= kHeldVersionBit : last_version_ &= ~kHeldVersionBit;
  pb::HostChange change;
  add_holder(change, state_.id(), user);
  index_writer_.append(change);
}

Task<> Vm::choose_pages(SavedVersions saved) {
  return settle_contenders(
      index_writer_, state_, [this, saved = std::move(saved)](const Contender& it) {
        const Version noted = saved(it.page);
        return noted == it.entry.version && noted != version_of(it.page) ? Outcome::wins
                                                                         : Outcome::loses;
      });
}

void Vm::note_resident(PageNo page, Need need) {
  const PageEntry entry = state_.table.get(page);
  if (!entry.location.is_stored()) return;
  index_writer_.set_in_guest(state_, page, true);
  dram_.erase(state_, entry.version);
  const Tier tier = entry.location.in_pool() ? Tier::pool : Tier::local;
  // A write fault does not show that the copy will be stale: KVM makes one for a read too.
  const bool keeps_copy = may_be_on_wrong_disk() ||
                          state_.ranking->keeps_copy(state_.table.heat_or_none(page), need, tier);
  if (keeps_copy || unwanted_copies_.size() == tuning::kMaxSwapCacheDropsPerVm) return;
  unwanted_copies_.push_back({state_.id(), page});
  if (drops_.size() == 0) drops_.spawn(drop_unwanted_copies());
}

void Vm::note_detached() {
  state_.guest_checks_versions = false;
  claims_.note_detached();
  if (!std::exchange(is_detaching_, true)) detaching_.spawn(unmark_resident_pages());
}

Task<> Vm::await_detached() {
  claims_.note_attached();
  while (is_detaching_) co_await detached_.wait();
}

// A mark that is still there may cost its page the stored copy. That is harmless, since the guest
// has the page or is gone, and the next pager waits for the last mark.
Task<> Vm::unmark_resident_pages() {
  const PageTable& table = state_.table;
  YieldBudget yield_budget(loop_);
  for (PageNo page = 0, done = 1; (page = table.first_in_guest(page)) < table.pages(); ++done) {
    index_writer_.set_in_guest(state_, page, false);
    if (done % PageTable::kChunkPages == 0) co_await yield_budget.step();
  }
  is_detaching_ = false;
  detached_.notify();
}

Task<> Vm::drop_unwanted_copies() {
  while (!unwanted_copies_.empty()) {
    co_await loop_.sleep(tuning::kSwapCacheDropDelay);
    co_await writer_.drop_copies(std::exchange(unwanted_copies_, {}));
  }
}

// One caller drops at a time, and the others then look again. It goes round the VM's pages, so a
// copy that is passed over once is not looked at again soon.
Task<> Vm::shed_copies(uint64_t max_pages) {
  while (is_shedding_) co_await shed_.wait();
  if (loop_.now() < next_search_) co_return;
  is_shedding_ = true;
  const Deferred next([this] {
    is_shedding_ = false;
    shed_.notify();
  });
  const PageTable& table = state_.table;
  const uint64_t spare = std::min(tuning::kSpareQuotaPages, max_pages / 16);
  const auto used = [this] { return state_.used_pages() + state_.incoming_pages; };
  std::vector<PageRef> copies;
  YieldBudget yield_budget(loop_);
  for (uint64_t seen = 0; seen < table.pages() && used() > max_pages && state_.cached_pages > 0;) {
    const Time began = loop_.now();
    const uint64_t wanted = std::min(
        {used() + spare - max_pages, state_.cached_pages, tuning::kMaxSwapCacheDropsPerVm});
    for (; seen < table.pages() && copies.size() < wanted; ++seen) {
      const PageNo page = shed_cursor_ = (shed_cursor_ + 1) % table.pages();
      if (table.is_in_guest(page) && is_stored(page) && !is_unreachable(page))
        copies.push_back({state_.id(), page});
      if (seen % PageTable::kChunkPages == 0) co_await yield_budget.step();
    }
    // Those that are left need the pool, and searching again at once would take all of the loop.
    if (copies.empty()) {
      next_search_ = loop_.now() + std::min((loop_.now() - began) * tuning::kPausePerVainSearch,
                                            tuning::kMaxPauseAfterVainSearch);
      break;
    }
    rare_path<"host: swap-cache copies make way within a quota">();
    co_await writer_.drop_copies(std::exchange(copies, {}));
  }
}

void Vm::consider_promoting(PageNo page, const PackedPage& contents) {
  if (!location_of(page).in_pool() || !account_.allows_optional_writes()) return;
  if (!state_.ranking->promotes(state_.table.heat_or_none(page), loop_.now())) return;
  promotions_.spawn(promoter_.promote(state_, page, contents));
}

pb::VmStatus Vm::status() const {
  pb::VmStatus status;
  *status.mutable_spec() = state_.spec;
  status.set_dram_pages(state_.dram_pages);
  status.set_pool_pages(std::min(state_.pool_pages, used_pages()));
  status.set_local_pages(used_pages() - status.pool_pages());
  status.set_swap_ins(swap_ins_);
  status.set_swap_outs(swap_outs_);
  status.set_shortage(shortage());
  status.set_stall_cause(stall_cause());
  status.set_throttled_by(account_.held_by());
  status.set_wait_ns(waited_.count());
  status.set_recent_wait_ns(recent_wait_ns_.recent());
  return status;
}

pb::PageMap Vm::map(const std::function<bool(PageNo)>& in_guest) const {
  return map_pages(state_, dram_, in_guest, loop_.now());
}

}  // namespace tierswap
