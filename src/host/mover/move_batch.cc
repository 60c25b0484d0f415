#include "host/mover/move_batch.h"

#include "base/rare_path.h"
#include "format/segment.h"
#include "host/index/changes.h"

namespace tierswap {
namespace {

std::span<const MovedRecord> first_segment_of(std::span<const MovedRecord> records) {
  size_t count = 0;
  for (uint64_t bytes = 0; count < std::min<size_t>(records.size(), kMaxSegmentSlots); ++count) {
    bytes += records[count].bytes.size();
    if (bytes + summary_bytes(count + 1) > kMaxSegmentBytes) break;
  }
  return records.first(count);
}

}  // namespace

uint64_t bytes_of(std::span<const MovedRecord> records) {
  uint64_t bytes = 0;
  for (const MovedRecord& record : records) bytes += record.bytes.size();
  return bytes;
}

VmState* if_movable(Index& index, const MovedRecord& record) {
  if (VmState* vm = if_unchanged(index, record)) {
    return vm;
  }
  rare_path<"mover: a page changes during its upload">();
  return nullptr;
}

bool is_authentic(Index& index, const MovedRecord& record) {
  VmState* vm = index.find(record.ref.vm);
  return vm && vm->cipher.open(record.ref.page, record.from.version, record.bytes);
}

Task<std::vector<bool>> are_authentic(Loop& loop, Index& index,
                                      std::span<const MovedRecord> records) {
  std::map<VmId, RecordCipher> ciphers;  // Copies, since a VM may be removed meanwhile.
  for (std::optional<VmId> last; const MovedRecord& record : records) {
    if (std::exchange(last, record.ref.vm) == record.ref.vm) continue;
    if (const VmState* vm = index.find(record.ref.vm)) ciphers.try_emplace(vm->id(), vm->cipher);
  }
  std::vector<bool> authentic;
  if (records.empty()) co_return authentic;
  co_await loop.offload([&] {
    for (const auto& [ref, from, bytes] : records) {
      const auto cipher = ciphers.find(ref.vm);
      authentic.push_back(cipher != ciphers.end() &&
                          cipher->second.open(ref.page, from.version, bytes));
    }
  });
  co_return authentic;
}

Task<Result<>> BatchUploader::upload(std::span<const MovedRecord> records, Time demoted_at,
                                     bool frees_space, uint64_t& written) {
  while (!records.empty()) {
    if (!frees_space && index_.segments().count() >= max_segments_) {
      co_return fail(Code::no_space, "the index has no room for a segment until others are merged");
    }
    const auto chunk = first_segment_of(records);
    records = records.subspan(chunk.size());
    std::vector<ByteView> contents;
    for (const MovedRecord& record : chunk) contents.push_back(record.bytes);
    const auto segment = co_await uploader_.upload(contents, frees_space);
    if (!segment) co_return fail(segment);

    const bool is_listed = co_await switch_pages(chunk, *segment);
    Segment& added = *index_.segments().find(segment->name);
    index_.segments().set_holders(added, segment->holders);
    added.demoted_at = demoted_at;
    added.seen_at = segment->seen_at;
    uploader_.settle(segment->name);
    if (added.live_bytes == 0) index_.segments().mark_changed(added.name);
    if (!is_listed) co_return fail(Code::unreachable, "the pool takes no catalog");
    written += segment->bytes;
  }
  co_return {};
}

// The segment is not retired as empty meanwhile, since it is not settled. Pages that come from the
// pool switch at once: their former slots are kept until a catalog lists the new ones.
Task<bool> BatchUploader::switch_pages(std::span<const MovedRecord> records,
                                       const Segment& segment) {
  const SegmentHandle handle = index_.segments().reserve_handle();
  pb::HostChange change;
  add_segment(change, handle, segment);
  index_writer_.append(change);

  std::vector<CopiedRecord> local;
  uint32_t offset = 0;
  for (uint32_t slot = 0; slot < records.size(); offset += records[slot++].bytes.size()) {
    const MovedRecord& record = records[slot];
    const auto copy = PageLocation::pool(handle, slot, offset, record.bytes.size());
    if (record.from.location.is_local()) {
      local.push_back({record, copy});
    } else if (VmState* vm = if_movable(index_, record)) {
      index_writer_.set_entry(*vm, record.ref.page, {record.from.version, copy});
    }
  }
  co_return co_await departures_.complete(std::move(local));
}

}  // namespace tierswap
