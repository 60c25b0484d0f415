#include "host/recovery/kept_pages.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "base/size.h"
#include "host/index/changes.h"
#include "host/store/local_log.h"

namespace tierswap {

void forget_old_pages(Index& index, const IndexWriter& index_writer,
                      const std::vector<pb::VmSpec>& vms, pb::HostChange& change) {
  change.set_forget_pages(true);
  // Release 0.1.0 wrote this disk last, and may have gone on to change pages without noting that.
  if (index.start_state().first_epoch() == 0) return;
  for (const pb::VmSpec& spec : vms) {
    const VmState* vm = index.find(VmId{spec.id()});
    if (!vm || !spec.is_memory() || vm->is_being_removed || vm->guest.id == 0 ||
        vm->local_pages == 0)
      continue;
    change.add_vms_kept(spec.id());
    VmState::Guest guest = vm->guest.with_missed_swap_outs(index_writer.swap_out_base());
    guest.swap_outs = UINT64_MAX;  // So a recovery that begins again adds no range of its own.
    add_guest(change, vm->id(), guest);
  }
}

std::set<Serial> find_known_segments(Index& index, const pb::Catalog& catalog) {
  std::set<Serial> known;
  // A recovery that was cut short has added the segments, but not their pages.
  if (index.start_state().recovering()) return known;
  for (const pb::Catalog::Segment& listed : catalog.segments()) {
    const Segment* own = index.segments().find(decode(listed.name()));
    if (own && own->generation >= decode(listed.generation())) known.insert(own->name);
  }
  return known;
}

void raise_quota(pb::HostChange& change, pb::VmSpec vm, uint64_t pages) {
  vm.set_quota_bytes(pages * kPageSize);
  spdlog::warn("VM {} gets a quota of {}, to hold its pages", vm.name(),
               format_size(vm.quota_bytes()));
  *change.add_quotas_changed() = std::move(vm);
}

Task<uint64_t> lose_pages(IndexWriter& index_writer, VmState& vm,
                          std::function<bool(PageLocation)> is_unwanted) {
  const PageTable& table = vm.table;
  uint64_t lost = 0;
  for (PageNo page = 0; (page = table.first_in_use({page, table.pages() - page})) < table.pages();
       ++page) {
    const PageLocation place = table.get(page).location;
    if (!place.is_stored() || table.is_busy(page) || !is_unwanted(place)) continue;
    const bool was_disowned = std::exchange(vm.is_disowned, true);
    index_writer.set_entry(vm, page, {.location = PageLocation::lost()});
    vm.is_disowned = was_disowned;
    ++lost;
    if (index_writer.next_commit_is_full()) co_await index_writer.durable();
  }
  co_await index_writer.durable();
  co_return lost;
}

// The extents of a busy disk are nearly all in use. So the journal makes do with half of its spare
// room, until the cleaner runs.
std::set<ExtentId> KeptPages::surplus_extents(const Journal& journal, uint64_t nvm_bytes,
                                              uint64_t pool_pages) const {
  const uint64_t spare = host_spare_log_bytes(nvm_bytes);
  const uint64_t present = index_.checkpoint_bytes();
  const uint64_t grown =
      present + Index::vm_checkpoint_bytes(UINT32_MAX, pool_pages, PageLocation::zero());
  const uint64_t needed =
      std::midpoint(Journal::room_for_state(grown, 0), Journal::room_for_state(grown, spare));
  const uint64_t room =
      journal.data_extents() * journal.extent_bytes() + Journal::room_for_state(present, spare);
  const uint64_t fitting = (room - std::min(room, needed)) / journal.extent_bytes();

  std::vector<ExtentId> used;
  for (uint32_t number = 0; number < journal.extent_count(); ++number) {
    if (index_.live_bytes(ExtentId{number}) > 0) used.push_back(ExtentId{number});
  }
  if (used.size() <= fitting) return {};
  std::ranges::sort(used, std::greater(), std::bind_front(&Index::live_bytes, &index_));
  const std::span surplus = std::span(used).subspan(fitting);
  return {surplus.begin(), surplus.end()};
}

Task<> KeptPages::give_up(std::set<ExtentId> extents) {
  for (auto& [id, vm] : index_.vms())
    co_await give_up(vm, [&](ExtentId extent) { return extents.contains(extent); });
}

Task<> KeptPages::give_up_all(VmState& vm) {
  return give_up(vm, [](ExtentId) { return true; });
}

Task<> KeptPages::give_up(VmState& vm, std::function<bool(ExtentId)> is_unwanted) {
  if (vm.local_pages == 0) co_return;
  const uint64_t given_up = co_await lose_pages(index_writer_, vm, [&](PageLocation place) {
    return place.is_local() && is_unwanted(place.extent());
  });
  if (given_up > 0)
    spdlog::warn("VM {} cannot keep {} of this old disk's pages", vm.spec.name(), given_up);
}

}  // namespace tierswap
