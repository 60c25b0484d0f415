#include "host/index/index.h"

#include "format/serial.h"

namespace tierswap {

VmState* Index::find(VmId id) {
  const auto found = vms_.find(id);
  return found == vms_.end() ? nullptr : &found->second;
}

uint32_t Index::live_bytes(ExtentId extent) const {
  const uint32_t number = std::to_underlying(extent);
  return number < extent_live_bytes_.size() ? extent_live_bytes_[number] : 0;
}

void Index::apply(ByteView encoded) {
  pb::HostChange change;
  ensure(change.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())),
         "a journal entry with a good checksum parses");
  ensure(pb::HostChange::GetReflection()->GetUnknownFields(change).empty(),
         "the journal holds only changes that this format knows");
  checkpoint_bytes_.reset();
  if (change.forget_pages()) {
    while (!vms_.empty()) remove_vm(vms_.begin()->first);
    segments_.clear();
  }
  if (change.has_start_state()) start_state_ = change.start_state();
  if (!change.secret_check().empty()) secret_check_ = change.secret_check();
  if (change.has_members()) members_ = change.members();
  for (const auto& [node, incarnation] : change.incarnations()) incarnations_[node] = incarnation;
  for (const auto& added : change.vms_added()) add_vm(added);
  for (const auto& added : change.segments_added()) {
    segments_.add(SegmentHandle{added.handle()},
                  {decode(added.name()), added.bytes(), added.slots()});
  }
  if (change.has_placed()) place_pages(change.placed());
  if (change.has_cleared()) clear_pages(change.cleared());
  if (VmState* vm = change.has_freed() ? find(VmId{change.freed().vm()}) : nullptr) {
    vm->table.mark_freed(change.freed().first(), change.freed().mask());
  }
  for (const uint32_t handle : change.segments_retired()) segments_.erase(SegmentHandle{handle});
  for (const uint64_t id : change.vms_removed()) remove_vm(VmId{id});
  for (const pb::VmSpec& spec : change.quotas_changed()) {
    if (VmState* vm = find(VmId{spec.id()})) vm->spec.set_quota_bytes(spec.quota_bytes());
  }
  for (const uint64_t id : change.vms_made_memory()) {
    if (VmState* vm = find(VmId{id})) vm->spec.set_is_memory(true);
  }
}

void Index::add_vm(const pb::HostChange::VmAdded& added) {
  const PageLocation untouched =
      added.lost_by_default() ? PageLocation::lost() : PageLocation::zero();
  vms_.try_emplace(VmId{added.spec().id()}, added.spec(), untouched, host_secret_, policy_);
}

void Index::remove_vm(VmId id) {
  VmState* vm = find(id);
  if (!vm) return;
  vm->table.for_each([&](PageNo page, PageEntry) { set_page(*vm, page, {}); });
  vms_.erase(id);
}

void Index::place_pages(const pb::HostChange::Placed& placed) {
  VmState* vm = find(VmId{placed.vm()});
  for (int i = 0; vm && i < placed.pages_size(); ++i) {
    if ((placed.versions(i) & kMemoryVersionBit) != 0) vm->spec.set_is_memory(true);
    set_page(*vm, placed.pages(i),
             {Version{placed.versions(i)}, PageLocation::from_bits(placed.places(i))});
  }
}

void Index::clear_pages(const pb::HostChange::Cleared& cleared) {
  VmState* vm = find(VmId{cleared.vm()});
  if (!vm) return;
  const PageRange pages{cleared.first(), cleared.count()};
  vm->table.for_each(pages, [&](PageNo page, PageEntry) {
    if (vm->table.has_entry(page)) set_page(*vm, page, {});
  });
  vm->table.mark_freed(pages);
}

void Index::set_page(VmState& vm, PageNo page, PageEntry entry) {
  const PageEntry old = vm.table.has_entry(page) ? vm.table.get(page) : PageEntry{};
  if (vm.table.is_busy(page) && entry.place.is_stored() && !old.place.is_stored()) {
    --vm.incoming_pages;
  }
  vm.table.set(page, entry);
  vm.table.set_busy(page, false);
  if (entry == old) return;
  count_in(vm, entry.place);
  count_out(vm, old.place);
  if (old.place.is_stored() && old.version != entry.version) on_version_gone(old.version);
  // A read may have warmed the page since its free was staged, and heat would keep its leaf alive.
  if (entry.place.is_zero() && !vm.table.is_in_guest(page)) vm.forget_heat(page, loop_.now());
}

void Index::count_in(VmState& vm, PageLocation place) {
  if (place.is_local()) {
    const uint32_t extent = std::to_underlying(place.extent());
    if (extent >= extent_live_bytes_.size()) extent_live_bytes_.resize(extent + 1);
    extent_live_bytes_[extent] += place.length();
    local_live_bytes_ += place.length();
    ++vm.local_pages;
  } else if (place.in_pool()) {
    segments_.add_record(place);
    ++vm.pool_pages;
  }
}

void Index::count_out(VmState& vm, PageLocation place) {
  if (place.is_local()) {
    extent_live_bytes_[std::to_underlying(place.extent())] -= place.length();
    local_live_bytes_ -= place.length();
    --vm.local_pages;
    if (live_bytes(place.extent()) == 0) on_extent_emptied(place.extent());
  } else if (place.in_pool()) {
    segments_.remove_record(place);
    --vm.pool_pages;
  }
}

}  // namespace tierswap
