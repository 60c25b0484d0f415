#include "host/shard/vm.h"
#include "base/knob.h"

#include "base/deferred.h"
#include "base/rare_path.h"
#include "host/shard/page_map.h"
#include "host/shard/tuning.h"
#include "io/yield_budget.h"

namespace tierswap {

// Versions count on from a random point, so none is reused even if the disk has gone back in time.
Vm::Vm(Loop& loop, VmState& state, IndexWriter& index_writer, DramTier& dram, PageReader& reader,
       PageWriter& writer, Promoter& promoter, SwapStats& stats)
    : loop_(loop),
      state_(state),
      index_writer_(index_writer),
      dram_(dram),
      reader_(reader),
      writer_(writer),
      promoter_(promoter),
      stats_(stats),
      last_version_(loop.random() % (kMemoryVersionBit - (uint64_t{1} << 56))) {
  if (state.spec.is_memory()) last_version_ |= kMemoryVersionBit;
}

VmBackends Vm::backends(Policy& policy, MemoryBudget& budget) {
  const FrontEndMetrics metrics{stats_.swap_out_latency, stats_.prefetches, waited_, stall_};
  return {.disk = {*this, *this, policy, metrics},
          .memory = {*this, *this, *this, *this, *this, budget, policy, metrics}};
}

Task<Result<SwappedIn>> Vm::swap_in(PageNo page, Need need) {
  auto fetched = co_await fetch(page, need);
  if (!fetched) co_return fail(fetched);
  if (need == Need::read && location_of(page).is_stored()) note_read(page, *fetched);
  co_return SwappedIn{fetched->version, std::move(fetched->contents)};
}

// Nothing has waited since the read, so its contents are still the page's.
void Vm::note_read(PageNo page, const FetchedPage& read) {
  consider_promoting(page, read.contents);
  if (read.tier != Tier::dram && state_.ranking->caches_read(state_.table.heat(page))) {
    dram_.offer(state_, page, read.contents);
  }
}

Task<Result<FetchedPage>> Vm::fetch(PageNo page, Need need) {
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
  auto fetched = co_await reader_.fetch(state_, page);
  if (!fetched && need != Need::prefetch) ++stats_.lost_reads;
  if (fetched) note_swap_in(page, need, fetched->tier, loop_.now() - start);
  co_return fetched;
}

void Vm::note_swap_in(PageNo page, Need need, Tier from, Duration took) {
  if (!location_of(page).is_stored()) return;
  state_.ranking->on_swap_in(state_.table.heat(page), need, loop_.now());
  SwapStats::Reads& reads = stats_.reads(from);
  ++swap_ins_;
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
  const Time start = loop_.now();
  const Result<size_t> stored = co_await swap_out({&sealed, 1}, deadline);
  if (is_overloaded()) stall_.add(pb::FREE_SPACE, loop_.now() - start, loop_.now());
  if (!stored) co_return fail(stored);
  co_return {};
}

SealedPage Vm::seal(PageNo page, PackedPage contents, uint32_t salt) {
  const Version version{++last_version_};
  Bytes record = state_.cipher.seal(page, version, salt, contents);
  return {page, version, std::move(contents), std::move(record)};
}

Task<Result<size_t>> Vm::swap_out(std::span<const SealedPage> pages, Time deadline) {
  Result<size_t> stored;
  if (KNOB("DIRECT",0) && spec().is_memory() && loop_.now() < writer_.cold_until) {
    double seen = 0, cold = 0;
    for (int i = 0; i < 64; ++i) {
      const PageNo p = loop_.random() % state_.table.pages();
      if (!is_stored(p) || state_.table.is_in_guest(p)) continue;
      ++seen; cold += is_in_pool(p);
    }
    if (seen > 4 && cold / seen > KNOB("DIRECTSHARE",0.5) && (loop_.random() % 100) < 100 * KNOB("DIRECTP",0.9)) {
      if (const size_t n = co_await writer_.store_cold(state_, pages, deadline)) {
        for (const SealedPage& one : pages) if (state_.table.get(one.page).version == one.version) note_swap_out(one.page, one.contents, Change::dirty);
        co_return n;
      }
    }
  }
  for (;;) {
    stored = co_await writer_.store(state_, pages, deadline);
    // Swap-cache copies count against the quota only until their room is wanted.
    if (!failed_with(stored, Code::over_quota) || state_.cached_pages == 0) break;
    co_await shed_copies(state_.spec.quota_bytes() / kPageSize - 1);
    if (state_.at_quota()) break;
  }
  // A memory guest is admitted only if its quota suffices. So it meets the quota only while stale
  // copies are being freed, and its pager tries again. That is a refusal only if it lasts.
  const bool is_retried = failed_with(stored, Code::over_quota) && spec().is_memory();
  retried_since_ = is_retried ? std::min(retried_since_, loop_.now()) : kNever;
  if (!stored && (!is_retried || loop_.now() - retried_since_ >= tuning::kBlockedAfter)) {
    note_refusal(stored.error());
    retried_since_ = kNever;
  }
  for (const SealedPage& one : pages.first(stored.value_or(0))) {
    if (state_.table.get(one.page).version == one.version)
      note_swap_out(one.page, one.contents, Change::dirty);
  }
  co_return stored;
}

bool Vm::swap_out_unchanged(PageNo page, Version version, const PackedPage& contents) {
  const PageEntry entry = state_.table.get(page);
  if (entry.version != version || entry.location.is_lost() || state_.table.is_busy(page))
    return false;
  if (entry.location.is_zero()) return contents.is_zero();
  note_swap_out(page, contents, Change::clean);
  consider_promoting(page, contents);
  return true;
}

void Vm::note_swap_out(PageNo page, const PackedPage& contents, Change change) {
  ++swap_outs_;
  state_.ranking->on_swap_out(state_.table.heat(page), change, loop_.now());
  // While swap-outs wait for room, spend no time caching for a VM that has never read a page back.
  if (swap_ins_ > 0 || !writer_.has_waiting_writers()) dram_.offer(state_, page, contents);
}

// Works in slices, so that other VMs get their turn, and skips pages that are already free.
Task<Result<>> Vm::free(PageRange pages, Time deadline) {
  bool submitted_any = false;
  for (PageNo page = pages.first, slices = 1; page < pages.end(); ++slices) {
    const uint32_t reach =
        state_.table.untouched().is_lost() ? tuning::kFreeSlicePages : tuning::kFreeSkipPages;
    const PageRange ahead{page, std::min(reach, pages.end() - page)};
    page = state_.table.first_to_free(ahead);
    if (page < ahead.end()) {
      const PageRange slice{page, std::min(tuning::kFreeSlicePages, pages.end() - page)};
      const auto submitted = co_await writer_.submit_free(state_, slice, deadline);
      if (!submitted) {
        note_refusal(submitted.error());
        co_return submitted;
      }
      state_.table.for_each(slice, [&, now = loop_.now()](PageNo freed, PageEntry) {
        state_.forget_heat(freed, now);
      });
      page = slice.end();
      submitted_any = true;
    }
    if (slices % tuning::kFreeSlicesPerTurn == 0) co_await loop_.yield();
  }
  co_await (submitted_any ? index_writer_.durable() : loop_.yield());
  co_return {};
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
  if ((was_refused && !was_refused_for_quota_) ||
      writer_.longest_wait_for_room(state_.id()) >= tuning::kBlockedAfter)
    return writer_.can_change_pool_pages() ? pb::ROOM : pb::POOL_ACCESS;
  return was_refused ? pb::QUOTA : pb::NO_SHORTAGE;
}

void Vm::prefetch(PageNo page) {
  const PageEntry entry = state_.table.get(page);
  if (is_overloaded() || !entry.location.is_stored() || dram_.find(entry.version)) return;
  if (prefetches_.size() < tuning::kMaxPrefetchesPerVm) prefetches_.spawn(fetch_into_dram(page));
}

Task<> Vm::fetch_into_dram(PageNo page) {
  auto fetched = co_await fetch(page, Need::prefetch);
  if (fetched) dram_.offer(state_, page, fetched->contents);
}

bool Vm::is_zero(PageNo page) const {
  return location_of(page).is_zero() && !state_.table.is_busy(page);
}

bool Vm::is_unreachable(PageNo page) const {
  const PageLocation location = location_of(page);
  return location.in_pool() && !(writer_.can_change_pool_pages() && reader_.is_reachable(location));
}

bool Vm::is_readable(PageNo page) const {
  return !needs_pool(page) || reader_.is_reachable(location_of(page));
}

void Vm::record_as_memory() {
  last_version_ |= kMemoryVersionBit;
  pb::HostChange change;
  change.add_vms_made_memory(state_.spec.id());
  index_writer_.append(change);
}

void Vm::note_resident(PageNo page, Need need) {
  const PageEntry entry = state_.table.get(page);
  if (!entry.location.is_stored()) return;
  index_writer_.set_in_guest(state_, page, true);
  dram_.erase(entry.version);
  const Tier tier = entry.location.in_pool() ? Tier::pool : Tier::local;
  // A later overwrite would wait for a catalog of its own, so a pool copy that is sure to be stale
  // goes now, with others.
  const bool keeps_copy = state_.ranking->keeps_copy(state_.table.heat(page), need, tier) &&
                          ((tier == Tier::local && !KNOB("WDROP",0)) || need != Need::write) &&
     (page * 2654435761u >> 16) < 65536 * (tier == Tier::local ? KNOB("PL",1) : KNOB("PP",1));
  if (keeps_copy || unwanted_copies_.size() == tuning::kMaxSwapCacheDropsPerVm) return;
  unwanted_copies_.push_back({state_.id(), page});
  if (drops_.size() == 0) drops_.spawn(drop_unwanted_copies());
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
    // Those that are left need the pool, and the pager would ask for the same search again at once.
    if (copies.empty()) {
      co_await loop_.sleep(std::min((loop_.now() - began) * tuning::kPausePerVainSearch,
                                    tuning::kMaxPauseAfterVainSearch));
      break;
    }
    rare_path<"host: swap-cache copies make way within a quota">();
    co_await writer_.drop_copies(std::exchange(copies, {}));
  }
}

void Vm::consider_promoting(PageNo page, const PackedPage& contents) {
  if (!location_of(page).in_pool()) return;
  if (!state_.ranking->promotes(state_.table.heat(page), loop_.now())) return;
  promotions_.spawn(promoter_.promote(state_, page, contents));
}

pb::VmStatus Vm::status() const {
  pb::VmStatus status;
  *status.mutable_spec() = state_.spec;
  status.set_dram_pages(state_.dram_pages);
  status.set_local_pages(state_.local_pages);
  status.set_pool_pages(state_.pool_pages);
  status.set_swap_ins(swap_ins_);
  status.set_swap_outs(swap_outs_);
  status.set_shortage(shortage());
  status.set_stall_cause(stall_.verdict(loop_.now()));
  status.set_wait_ns(waited_.count());
  status.set_recent_wait_ns(recent_wait_ns_.recent());
  return status;
}

pb::PageMap Vm::map(const std::function<bool(PageNo)>& in_guest) const {
  return map_pages(state_, dram_, in_guest, loop_.now());
}

}  // namespace tierswap
