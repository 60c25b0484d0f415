#include "host/index/index_writer.h"

#include "host/index/changes.h"

namespace tierswap {
namespace {

// The journal does not see what is gathered here, so it must be little.
constexpr uint32_t kMostGathered = 256;

}  // namespace

void IndexWriter::place(VmState& vm, PageNo page, PageEntry entry) {
  begin_change(vm, page, entry.place);
  add_placed(placed_[vm.id()], vm.id(), page, entry);
  if (++gathered_ == kMostGathered) append_placed();
  journal_.append_later([this] { append_placed(); });
}

void IndexWriter::append(const pb::HostChange& change) {
  append_placed();
  journal_.append(change.SerializeAsString());
}

void IndexWriter::append_placed() {
  for (const auto& [vm, change] : placed_) journal_.append(change.SerializeAsString());
  placed_.clear();
  gathered_ = 0;
}

// A page without an entry does not become busy, which would take memory. A write that is staged
// meanwhile is applied later, and so is not undone.
void IndexWriter::clear(VmState& vm, PageRange pages) {
  if (pages.count == 1 && vm.table.has_entry(pages.first)) {
    return place(vm, pages.first, {});  // So it joins others.
  }
  bool all_zero = true;
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    all_zero &= vm.table.get(page).place.is_zero();
    if (vm.table.has_entry(page)) begin_change(vm, page, PageLocation::zero());
  }
  if (all_zero) return;
  pb::HostChange change;
  change.mutable_cleared()->set_vm(vm.spec.id());
  change.mutable_cleared()->set_first(pages.first);
  change.mutable_cleared()->set_count(pages.count);
  append(change);
}

void IndexWriter::begin_change(VmState& vm, PageNo page, PageLocation to) {
  ensure(!vm.table.is_busy(page), "a page has one change under way at most");
  vm.table.set_busy(page, true);
  const PageLocation from = vm.table.get(page).place;
  if (to.is_stored() && !from.is_stored()) ++vm.incoming_pages;
  // The change may be durable before it is applied, and no catalog may list the page by then.
  if (from.in_pool() && !to.in_pool()) index_.segments().strike(from);
}

}  // namespace tierswap
