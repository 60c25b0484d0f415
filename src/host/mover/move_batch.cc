#include "host/mover/move_batch.h"
#include "base/knob.h"

#include "base/rare_path.h"
#include "format/segment.h"
#include "host/index/changes.h"

namespace tierswap {
namespace {

std::span<const MovedRecord> first_segment_of(std::span<const MovedRecord> records) {
  size_t count = 0;
  for (uint64_t bytes = 0; count < std::min<size_t>(records.size(), kMaxSegmentSlots); ++count) {
    bytes += records[count].bytes.size();
    if (bytes + summary_bytes(count + 1) > KNOB("MAXSEG",kMaxSegmentBytes)) break;
  }
  return records.first(count);
}

}  // namespace

uint64_t bytes_of(std::span<const MovedRecord> records) {
  uint64_t bytes = 0;
  for (const MovedRecord& record : records) bytes += record.bytes.size();
  return bytes;
}

void switch_page(Index& index, IndexWriter& index_writer, const MovedRecord& record,
                 PageLocation to) {
  if (VmState* vm = if_unchanged(index, record)) {
    index_writer.set_entry(*vm, record.ref.page, {record.from.version, to});
  } else {
    rare_path<"mover: a page changes during its upload">();
  }
}

bool is_authentic(Index& index, const MovedRecord& record) {
  VmState* vm = index.find(record.ref.vm);
  return vm && vm->cipher.open(record.ref.page, record.from.version, record.bytes);
}

Task<std::vector<bool>> are_authentic(Loop& loop, Index& index,
                                      std::span<const MovedRecord> records) {
  std::map<VmId, RecordCipher> ciphers;  // Copies, since a VM may be removed meanwhile.
  for (const MovedRecord& record : records) {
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
    written += segment->bytes;

    switch_pages(chunk, *segment);
    co_await index_writer_.durable();
    Segment& added = *index_.segments().find(segment->name);
    index_.segments().set_holders(added, segment->holders);
    added.demoted_at = demoted_at;
    uploader_.settle(segment->name);
  }
  co_return {};
}

// One commit adds the segment and points the pages to it, so that it is never retired as empty.
void BatchUploader::switch_pages(std::span<const MovedRecord> records, const Segment& segment) {
  const SegmentHandle handle = index_.segments().reserve_handle();
  pb::HostChange change;
  add_segment(change, handle, segment);
  index_writer_.append(change);

  uint32_t offset = 0;
  for (uint32_t slot = 0; slot < records.size(); offset += records[slot++].bytes.size()) {
    switch_page(index_, index_writer_, records[slot],
                PageLocation::pool(handle, slot, offset, records[slot].bytes.size()));
  }
}

}  // namespace tierswap
