// The index as a series of changes. The first piece has every VM and segment, so that whatever
// follows it in the journal refers only to what a replay already knows.
#include "format/bitmap.h"
#include "host/index/changes.h"
#include "host/index/index.h"

namespace tierswap {
namespace {

pb::HostChange dump_chunk(const VmState& vm, PageNo first) {
  pb::HostChange change;
  vm.table.for_each({first, PageTable::kChunkPages}, [&](PageNo page, PageEntry entry) {
    if (entry.place == vm.table.untouched()) return;
    if (entry.place.is_zero()) {
      auto& cleared = *change.mutable_cleared();
      cleared.set_vm(vm.spec.id());
      cleared.set_first(first);
      set_bit(*cleared.mutable_mask(), page - first);
    } else {
      add_placed(change, vm.id(), page, entry);
    }
  });
  return change;
}

}  // namespace

void Index::begin_dump() { dump_cursor_.reset(); }

std::optional<Bytes> Index::next_dump_piece() {
  if (!dump_cursor_) {
    dump_cursor_.emplace();
    return dump_all_but_pages().SerializeAsString();
  }
  for (auto at = vms_.lower_bound(dump_cursor_->vm); at != vms_.end(); ++at) {
    const auto& [id, vm] = *at;
    PageNo first = id == dump_cursor_->vm ? dump_cursor_->page : 0;
    for (; first < vm.table.pages(); first += PageTable::kChunkPages) {
      Bytes piece = dump_chunk(vm, first).SerializeAsString();
      if (piece.empty()) continue;
      dump_cursor_ = {id, first + PageTable::kChunkPages};
      return piece;
    }
  }
  return {};
}

void Index::resume_dump(ByteView piece) {
  pb::HostChange change;
  change.ParseFromArray(piece.data(), static_cast<int>(piece.size()));
  const auto after = [](uint64_t vm, PageNo page) {
    return PageRef{VmId{vm}, (page / PageTable::kChunkPages + 1) * PageTable::kChunkPages};
  };
  dump_cursor_.emplace();
  if (change.has_placed()) dump_cursor_ = after(change.placed().vm(), change.placed().pages(0));
  if (change.has_cleared()) dump_cursor_ = after(change.cleared().vm(), change.cleared().first());
}

pb::HostChange Index::dump_all_but_pages() {
  pb::HostChange change;
  *change.mutable_standing() = standing_;
  *change.mutable_members() = members_;
  change.mutable_incarnations()->insert(incarnations_.begin(), incarnations_.end());
  for (const auto& [id, vm] : vms_) tierswap::add_vm(change, vm.spec, vm.table.untouched());
  for (const auto& [name, handle] : segments_.by_name()) {
    add_segment(change, handle, segments_.at(handle));
  }
  return change;
}

uint64_t Index::dump_bytes() const {
  if (!dump_bytes_) {
    dump_bytes_ = kKiB + segments_.by_name().size() * 40;
    for (const auto& [id, vm] : vms_) {
      *dump_bytes_ +=
          128 + vm.table.chunk_count() * 112 + (vm.used_pages() + vm.damaged_pages) * 20;
    }
  }
  return *dump_bytes_;
}

}  // namespace tierswap
