#include "host/recovery/kept_pages.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/size.h"
#include "host/index/changes.h"
#include "host/recovery/tuning.h"

namespace tierswap {

void forget_old_pages(Index& index, const IndexWriter& index_writer,
                      const std::vector<pb::VmSpec>& vms, const pb::Catalog& catalog,
                      pb::HostChange& change) {
  change.set_forget_pages(true);
  // Release 0.1.0 wrote this disk last, and may have gone on to change pages without noting that.
  if (index.start_state().first_epoch() == 0) return;
  // The ledger may not have heard that a VM is memory. But another disk may have served it as a
  // swap disk since, and has then published a catalog.
  const bool has_served_last =
      incarnation_of(decode(catalog.number()).epoch) <= index_writer.counter().incarnation;
  for (const pb::VmSpec& spec : vms) {
    const VmState* vm = index.find(VmId{spec.id()});
    if (!vm || !(spec.is_memory() || (has_served_last && vm->spec.is_memory())) ||
        vm->is_being_removed || vm->guest.id == 0 ||
        (vm->local_pages == 0 && vm->contenders.empty()))
      continue;
    change.add_vms_kept(spec.id());
    VmState::Guest guest = vm->guest.with_missed_swap_outs(index_writer.swap_out_base());
    guest.swap_outs = UINT64_MAX;  // So a recovery that begins again adds no range of its own.
    add_guest(change, vm->id(), guest);
  }
}

std::partial_ordering order_of(Version one, Version other) {
  const uint64_t first = std::to_underlying(one) % kHeldVersionBit;
  const uint64_t second = std::to_underlying(other) % kHeldVersionBit;
  const bool are_of_one_run =
      std::max(first, second) - std::min(first, second) < tuning::kMaxVersionsPerRun;
  return are_of_one_run ? first <=> second : std::partial_ordering::unordered;
}

void raise_quota(pb::HostChange& change, pb::VmSpec vm, uint64_t pages) {
  vm.set_quota_bytes(pages * kPageSize);
  spdlog::warn("VM {} gets a quota of {}, to hold its pages", vm.name(),
               format_size(vm.quota_bytes()));
  *change.add_quotas_changed() = std::move(vm);
}

Task<> settle_contenders(IndexWriter& index_writer, VmState& vm,
                         std::function<Outcome(const Contender&)> judge) {
  if (vm.contenders.empty()) co_return;
  for (uint64_t next = 0, done = 1;; ++done) {
    const auto found = vm.contenders.lower_bound(next);
    if (found == vm.contenders.end()) break;
    Contender& contender = found->second;
    const bool must_wait = vm.table.is_busy(contender.page);
    if (!must_wait) {
      next = found->first + 1;
      const Outcome outcome = contender.is_settled ? Outcome::stays : judge(contender);
      if (outcome != Outcome::stays) index_writer.settle(vm, contender, outcome == Outcome::wins);
    }
    if (must_wait || done % tuning::kContendersPerCommit == 0 || index_writer.next_commit_is_full())
      co_await index_writer.durable();
  }
  co_await index_writer.durable();
}

// The extents of a busy disk are nearly all in use. So the journal makes do with half of its spare
// room, until the cleaner runs.
std::set<ExtentId> KeptPages::surplus_extents(uint64_t pool_pages) const {
  const uint64_t spare = host_spare_log_bytes(local_.nvm_bytes());
  const uint64_t present = index_.checkpoint_bytes();
  const uint64_t grown =
      present + Index::vm_checkpoint_bytes(UINT32_MAX, pool_pages, PageLocation::zero());
  const uint64_t needed =
      std::midpoint(Journal::room_for_state(grown, 0), Journal::room_for_state(grown, spare));
  const uint64_t room =
      journal_.data_extents() * journal_.extent_bytes() + Journal::room_for_state(present, spare);
  const uint64_t fitting = (room - std::min(room, needed)) / journal_.extent_bytes();

  std::vector<ExtentId> used;
  for (uint32_t number = 0; number < journal_.extent_count(); ++number) {
    if (index_.live_bytes(ExtentId{number}) > 0) used.push_back(ExtentId{number});
  }
  if (used.size() <= fitting) return {};
  std::ranges::sort(used, std::greater(), std::bind_front(&Index::live_bytes, &index_));
  const std::span surplus = std::span(used).subspan(fitting);
  return {surplus.begin(), surplus.end()};
}

Task<> KeptPages::compact(uint64_t pool_pages) {
  for (size_t before = SIZE_MAX, surplus = surplus_extents(pool_pages).size();
       surplus > 0 && surplus < before;
       before = std::exchange(surplus, surplus_extents(pool_pages).size())) {
    // The last extent that is written may stay nearly empty.
    for (const auto& [extent, pages] : choose_to_evacuate(surplus + 1))
      co_await evacuate(extent, pages);
  }
}

// The emptiest, with their pages. An extent that is written anew may waste a record's length.
std::map<ExtentId, std::vector<PageRef>> KeptPages::choose_to_evacuate(size_t extents_wanted) {
  std::multimap<uint32_t, ExtentId> by_live_bytes;
  for (const LocalLog::Extent& it : local_.closed())
    by_live_bytes.emplace(index_.live_bytes(it.id), it.id);
  const uint32_t usable = local_.extent_bytes() - kMaxRecordBytes;
  std::map<ExtentId, std::vector<PageRef>> chosen;
  for (uint64_t gain = 0; const auto [live, extent] : by_live_bytes) {
    if (live >= usable || gain >= extents_wanted * usable) break;
    gain += usable - live;
    chosen[extent];
  }
  for (const auto& [id, vm] : index_.vms()) {
    vm.table.for_each([&](PageNo page, PageEntry entry) {
      if (entry.location.is_local() && chosen.contains(entry.location.extent()))
        chosen.at(entry.location.extent()).push_back({id, page});
    });
  }
  return chosen;
}

// A record that does not read right stays where it is, since it may yet.
Task<> KeptPages::evacuate(ExtentId extent, const std::vector<PageRef>& pages) {
  const SharedBytes image = co_await local_.read(extent);
  for (const auto [id, page] : pages) {
    VmState& vm = *index_.find(id);
    const auto [version, place] = vm.table.get(page);
    const ByteView record = ByteView(image).substr(place.offset(), place.length());
    if (vm.cipher.open(page, version, record))
      local_.append(LocalLog::Writer::cleaner, vm, page, version, Bytes(record));
  }
  co_await index_writer_.durable();
  co_await index_writer_.durable();  // An emptied extent becomes free one commit later.
}

Task<> KeptPages::give_up(std::set<ExtentId> extents) {
  for (auto& [id, vm] : index_.vms()) co_await give_up(vm, extents);
}

Task<> KeptPages::give_up(VmState& vm, const std::set<ExtentId>& extents) {
  const PageTable& table = vm.table;
  const uint64_t before = vm.local_pages + vm.contenders.size();
  if (before == 0) co_return;
  co_await settle_contenders(index_writer_, vm, [&](const Contender& it) {
    return extents.contains(it.entry.location.extent()) ? Outcome::loses : Outcome::stays;
  });
  for (PageNo page = 0; (page = table.first_in_use({page, table.pages() - page})) < table.pages();
       ++page) {
    const PageLocation place = table.get(page).location;
    if (!place.is_local() || table.is_busy(page) || !extents.contains(place.extent())) continue;
    index_writer_.set_entry(vm, page, {.location = PageLocation::lost()});
    if (index_writer_.next_commit_is_full()) co_await index_writer_.durable();
  }
  co_await index_writer_.durable();
  if (const uint64_t given_up = before - vm.local_pages - vm.contenders.size(); given_up > 0)
    spdlog::warn("VM {} cannot keep {} of this old disk's pages", vm.spec.name(), given_up);
}

}  // namespace tierswap
