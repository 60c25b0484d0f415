#include "host/shard/vm.h"

#include "base/deferred.h"
#include "host/store/page_map.h"
#include "host/store/page_writer.h"

namespace tierswap {
namespace {

constexpr size_t kMostPrefetches = 128;
constexpr size_t kMostDrops = 4096;
// A sixteenth of the calls that a pool node takes from one host at a time, so that no VM can use
// them up. It exceeds what prefetching and a disk's waiting reads can hold together.
constexpr uint32_t kMostPoolReads = 256;
constexpr Duration kPoolReadRecheck = 100ms;
constexpr Duration kDropPatience = 1s;
constexpr uint32_t kFreedAtOnce = 512;  // Pages.
constexpr uint32_t kPassedOverAtOnce = 1 << 20;
constexpr uint32_t kSlicesInTurn = 32;

}  // namespace

// Versions count on from a random point, so none is reused even if the disk has gone back in time.
Vm::Vm(Tiers tiers, VmState& state, Policy& policy, Promoter& promoter)
    : tiers_(tiers),
      state_(state),
      policy_(policy),
      promoter_(promoter),
      last_version_(tiers.loop.random() % (kMemoryVersionBit - (uint64_t{1} << 56))) {
  if (state.spec.is_memory()) last_version_ |= kMemoryVersionBit;
}

VmBackends Vm::backends() {
  const FrontEndMetrics metrics{tiers_.stats.swap_out, waited_};
  return {.disk = {*this, *this, policy_, metrics},
          .memory = {*this, *this, *this, tiers_.backlog, policy_, metrics}};
}

Task<Result<SwappedIn>> Vm::swap_in(PageNo page, Need need) {
  auto fetched = co_await fetch(page, need);
  if (!fetched) co_return fail(fetched);
  if (need == Need::read && location_of(page).is_stored()) note_read(page, *fetched);
  co_return SwappedIn{fetched->version, std::move(fetched->contents)};
}

// Nothing has waited since the read, so its contents are still the page's.
void Vm::note_read(PageNo page, const FetchedPage& read) {
  if (location_of(page).in_pool()) consider_promoting(page, read.contents);
  if (read.tier != Tier::dram && state_.ranking->caches_read(state_.table.heat(page))) {
    tiers_.dram.offer(state_, page, read.contents);
  }
}

Task<Result<FetchedPage>> Vm::fetch(PageNo page, Need need) {
  const Time start = tiers_.loop.now();
  if (need != Need::prefetch) tiers_.index_writer.note_read();
  while (pool_reads_ >= kMostPoolReads && needs_pool(page)) {
    co_await pool_read_ended_.wait_for(kPoolReadRecheck);
  }
  const bool counted = needs_pool(page);
  if (counted) ++pool_reads_;
  const Deferred uncount([&] {
    if (counted && pool_reads_-- >= kMostPoolReads) pool_read_ended_.notify();
  });
  auto fetched = co_await fetch_page(tiers_, state_, page);
  if (!fetched && need != Need::prefetch) ++tiers_.stats.lost_reads;
  if (!fetched || fetched->version == Version::none) co_return fetched;

  const Time now = tiers_.loop.now();
  state_.ranking->on_swap_in(state_.table.heat(page), need, now);
  ShardStats::Reads& reads = tiers_.stats.reads(fetched->tier);
  ++swap_ins_;
  ++reads.swap_ins;
  if (need != Need::prefetch) reads.demand.record(now - start);
  co_return fetched;
}

Task<Result<>> Vm::swap_out(PageNo page, PackedPage contents, Time deadline) {
  if (contents.is_zero()) co_return co_await free({page, 1}, deadline);
  const Version version{++last_version_};
  Bytes record = state_.cipher.seal(page, version, tiers_.loop.random(), contents);
  const auto stored =
      co_await store_page(tiers_, state_, page, version, std::move(record), deadline);
  if (stored && state_.table.get(page).version == version) note_swap_out(page, contents);
  co_return count_if_refused(stored);
}

bool Vm::swap_out_unchanged(PageNo page, Version version, const PackedPage& contents) {
  const PageEntry entry = state_.table.get(page);
  if (entry.version != version || entry.place.is_lost() || state_.table.is_busy(page)) return false;
  if (entry.place.is_zero()) return contents.is_zero();
  note_swap_out(page, contents);
  if (entry.place.in_pool()) consider_promoting(page, contents);
  return true;
}

void Vm::note_swap_out(PageNo page, const PackedPage& contents) {
  ++swap_outs_;
  state_.ranking->on_swap_out(state_.table.heat(page), tiers_.loop.now());
  // While others wait, no time goes to caching for a VM that has never read a page back.
  if (swap_ins_ > 0 || !tiers_.local.writers_wait()) tiers_.dram.offer(state_, page, contents);
}

// In slices, so that other VMs get their turn. What has never been used is passed over.
Task<Result<>> Vm::free(PageRange pages, Time deadline) {
  bool staged_any = false;
  for (PageNo page = pages.first, slices = 1; page < pages.end(); ++slices) {
    const uint32_t reach = state_.table.untouched().is_lost() ? kFreedAtOnce : kPassedOverAtOnce;
    const PageRange ahead{page, std::min(reach, pages.end() - page)};
    page = state_.table.first_to_free(ahead);
    if (page < ahead.end()) {
      const PageRange slice{page, std::min(kFreedAtOnce, pages.end() - page)};
      const auto staged = co_await submit_clearing(tiers_, state_, slice, deadline);
      if (!staged) co_return count_if_refused(staged);
      state_.table.for_each(slice, [&, now = tiers_.loop.now()](PageNo freed, PageEntry) {
        state_.forget_heat(freed, now);
      });
      page = slice.end();
      staged_any = true;
    }
    if (slices % kSlicesInTurn == 0) co_await tiers_.loop.yield();
  }
  co_await (staged_any ? tiers_.index_writer.durable() : tiers_.loop.yield());
  co_return {};
}

Result<> Vm::count_if_refused(Result<> result) {
  if (!result) ++tiers_.stats.refused;
  return result;
}

void Vm::prefetch(PageNo page) {
  const PageEntry entry = state_.table.get(page);
  if (!entry.place.is_stored() || tiers_.dram.find(entry.version)) return;
  if (prefetches_.size() < kMostPrefetches) prefetches_.spawn(fetch_into_dram(page));
}

Task<> Vm::fetch_into_dram(PageNo page) {
  auto fetched = co_await fetch(page, Need::prefetch);
  if (fetched) tiers_.dram.offer(state_, page, fetched->contents);
}

bool Vm::is_zero(PageNo page) const {
  return location_of(page).is_zero() && !state_.table.is_busy(page);
}

bool Vm::is_unreachable(PageNo page) const {
  const PageLocation place = location_of(page);
  return place.in_pool() &&
         !(tiers_.pool.catalog.is_reachable() &&
           tiers_.pool.reader.is_reachable(tiers_.index.segments().at(place.segment())));
}

bool Vm::needs_pool(PageNo page) const {
  const PageEntry entry = state_.table.get(page);
  return entry.place.in_pool() && !tiers_.dram.find(entry.version);
}

bool Vm::is_readable(PageNo page) const {
  return !needs_pool(page) ||
         tiers_.pool.reader.is_reachable(tiers_.index.segments().at(location_of(page).segment()));
}

void Vm::record_as_memory() {
  last_version_ |= kMemoryVersionBit;
  pb::HostChange change;
  change.add_vms_made_memory(state_.spec.id());
  tiers_.index_writer.append(change);
}

void Vm::note_resident(PageNo page, Need need) {
  const PageEntry entry = state_.table.get(page);
  if (!entry.place.is_stored()) return;
  state_.table.set_in_guest(page, true);
  tiers_.dram.erase(entry.version);
  const Tier tier = entry.place.in_pool() ? Tier::pool : Tier::local;
  if (!state_.ranking->keeps_copy(state_.table.heat(page), need, tier) &&
      drops_.size() < kMostDrops) {
    drops_.spawn(drop_spare_copy(page));
  }
}

// If the page's eviction starts first, the copy is no longer spare and stays.
Task<> Vm::drop_spare_copy(PageNo page) {
  const auto still_spare = [&] { return state_.table.is_in_guest(page); };
  std::ignore = co_await submit_clearing(tiers_, state_, {page, 1},
                                         tiers_.loop.now() + kDropPatience, still_spare);
}

void Vm::consider_promoting(PageNo page, const PackedPage& contents) {
  if (!state_.ranking->promotes(state_.table.heat(page), tiers_.loop.now())) return;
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
  status.set_wait_ns(waited_.count());
  status.set_recent_wait_ns(recent_wait_ns_.lately());
  return status;
}

pb::PageMap Vm::map(const std::function<bool(PageNo)>& in_guest) const {
  return map_pages(state_, tiers_.dram, in_guest, tiers_.loop.now());
}

}  // namespace tierswap
