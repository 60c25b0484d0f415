#include "host/index/stage.h"

#include "format/bitmap.h"
#include "host/index/changes.h"

namespace tierswap {

void Stage::place(VmState& vm, PageNo page, PageEntry entry) {
  begin_change(vm, page, entry.place);
  if (VmId{placed_.placed().vm()} != vm.id()) append_placed();
  add_placed(placed_, vm.id(), page, entry);
  journal_.append_later([this] { append_placed(); });
}

void Stage::append(const pb::HostChange& change) {
  append_placed();
  journal_.append(change.SerializeAsString());
}

void Stage::append_placed() {
  if (placed_.placed().pages().empty()) return;
  journal_.append(placed_.SerializeAsString());
  placed_.mutable_placed()->Clear();
}

void Stage::clear(VmState& vm, std::span<const PageNo> ascending) {
  if (ascending.empty()) return;
  if (ascending.size() == 1) return place(vm, ascending.front(), {});  // So it joins others.
  pb::HostChange change;
  auto& cleared = *change.mutable_cleared();
  cleared.set_vm(vm.spec.id());
  cleared.set_first(ascending.front());
  for (const PageNo page : ascending) {
    begin_change(vm, page, Place::zero());
    set_bit(*cleared.mutable_mask(), page - ascending.front());
  }
  append(change);
}

void Stage::begin_change(VmState& vm, PageNo page, Place to) {
  ensure(!vm.table.is_busy(page), "a page has one change under way at most");
  vm.table.set_busy(page, true);
  const Place from = vm.table.get(page).place;
  if (to.is_stored() && !from.is_stored()) ++vm.incoming_pages;
  // The change may be durable before it is applied, and no catalog may list the page by then.
  if (from.in_pool() && !to.in_pool()) index_.segments().strike(from);
}

}  // namespace tierswap
