#include "host/mover/move_batch.h"

#include "base/rare_path.h"
#include "host/index/changes.h"
#include "host/index/footprint.h"

namespace tierswap {
namespace {

// One commit adds the segment and points the pages to it, so it is never seen empty by mistake.
void switch_pages(Tiers tiers, std::span<const MovedRecord> cargo, const Segment& segment) {
  const SegmentHandle handle = tiers.index.segments().reserve_handle();
  pb::HostChange change;
  add_segment(change, handle, segment);
  tiers.index_writer.append(change);

  uint32_t offset = 0;
  for (uint32_t slot = 0; slot < cargo.size(); offset += cargo[slot++].record.size()) {
    const MovedRecord& item = cargo[slot];
    if (VmState* vm = if_unchanged(tiers.index, item)) {
      const PageLocation place = PageLocation::pool(handle, slot, offset, item.record.size());
      tiers.index_writer.place(*vm, item.ref.page, {item.from.version, place});
    } else {
      rare_path<"mover: a page changes during its upload">();
    }
  }
}

}  // namespace

VmState* if_unchanged(Index& index, const MovedRecord& cargo) {
  VmState* vm = index.find(cargo.ref.vm);
  const PageNo page = cargo.ref.page;
  return vm && vm->table.get(page) == cargo.from && !vm->table.is_busy(page) ? vm : nullptr;
}

bool is_sound(Index& index, const MovedRecord& cargo) {
  VmState* vm = index.find(cargo.ref.vm);
  return vm && vm->cipher.open(cargo.ref.page, cargo.from.version, cargo.record);
}

Task<Result<>> ship(Tiers tiers, std::span<const MovedRecord> cargo, Time demoted_at,
                    bool frees_space, uint64_t& written) {
  while (!cargo.empty()) {
    if (!frees_space && tiers.index.segments().count() >= most_segments(tiers.local.nvm_bytes())) {
      co_return fail(Code::no_space, "the index has no room for a segment until others are merged");
    }
    const auto load = cargo.first(std::min<size_t>(cargo.size(), kMaxSegmentSlots));
    cargo = cargo.subspan(load.size());
    std::vector<ByteView> records;
    for (const MovedRecord& item : load) records.push_back(item.record);
    const auto segment = co_await tiers.pool.uploader.upload(records, frees_space);
    if (!segment) co_return fail(segment);
    written += segment->bytes;

    switch_pages(tiers, load, *segment);
    co_await tiers.index_writer.durable();
    Segment& added = *tiers.index.segments().find(segment->name);
    added.holders = segment->holders;
    added.demoted_at = demoted_at;
    tiers.pool.uploader.settle(segment->name);
  }
  co_return {};
}

}  // namespace tierswap
