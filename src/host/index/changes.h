// Builders for the parts of a host's journal entries that are written from more than one place.
#pragma once

#include "format/host.pb.h"
#include "format/serial.h"
#include "host/index/segment_table.h"
#include "host/index/vm_state.h"

namespace tierswap {

inline void add_entry(pb::HostChange::Placed& placed, VmId vm, PageNo page, PageEntry entry) {
  placed.set_vm(std::to_underlying(vm));
  placed.add_pages(page);
  placed.add_versions(std::to_underlying(entry.version));
  placed.add_locations(entry.location.bits());
}

inline void add_placed(pb::HostChange& change, VmId vm, PageNo page, PageEntry entry) {
  add_entry(*change.mutable_placed(), vm, page, entry);
}

inline void add_fallback(pb::HostChange& change, PageRef page, PageEntry former) {
  auto& fallback = *change.add_fallbacks();
  fallback.set_vm(std::to_underlying(page.vm));
  fallback.set_page(page.page);
  fallback.set_version(std::to_underlying(former.version));
  fallback.set_location(former.location.bits());
}

inline void add_page(google::protobuf::RepeatedPtrField<pb::HostChange::Pages>& by_vm,
                     PageRef page) {
  const uint64_t vm = std::to_underlying(page.vm);
  auto found = std::ranges::find(by_vm, vm, &pb::HostChange::Pages::vm);
  pb::HostChange::Pages& pages = found == by_vm.end() ? *by_vm.Add() : *found;
  pages.set_vm(vm);
  pages.add_pages(page.page);
}

inline void add_segment(pb::HostChange& change, SegmentHandle handle, const Segment& segment) {
  auto& added = *change.add_segments_added();
  added.set_handle(std::to_underlying(handle));
  *added.mutable_name() = encode(segment.name);
  added.set_bytes(segment.bytes);
  added.set_slots(segment.slots);
  if (segment.generation != Serial{}) *added.mutable_generation() = encode(segment.generation);
}

inline void add_vm(pb::HostChange& change, const pb::VmSpec& spec, PageLocation untouched) {
  auto& added = *change.add_vms_added();
  *added.mutable_spec() = spec;
  added.set_lost_by_default(untouched.is_lost());
}

inline void add_guest(pb::HostChange& change, VmId vm, VmState::Guest guest) {
  pb::HostChange::Guest& added = *change.add_guests();
  added.set_vm(std::to_underlying(vm));
  added.set_id(guest.id);
  added.set_swap_outs(guest.swap_outs);
  added.set_missed_after(guest.missed_after);
  added.set_missed_up_to(guest.missed_up_to);
}

inline void add_holder(pb::HostChange& change, VmId vm, std::optional<uint32_t> user) {
  pb::HostChange::Holder& added = *change.add_holders();
  added.set_vm(std::to_underlying(vm));
  if (user) added.set_user(*user);
}

}  // namespace tierswap
