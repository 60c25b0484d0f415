#include "sim/record_census.h"

#include "format/plain.h"
#include "pool/store/segment_store.h"
#include "pool/witness/record_ring.h"
#include "sim/computer.h"

namespace tierswap::sim {

std::unique_ptr<PoolState> state_on(const Image& disk, uint64_t disk_bytes,
                                    const PoolNodeOptions& node) {
  World world;
  Computer computer(world, "census", disk_bytes);
  computer.disk.restore(disk);
  auto state = std::make_unique<PoolState>();
  Journal journal(computer.machine(), *state, journal_options(node, disk_bytes));
  return world.run(journal.open()) ? std::move(state) : nullptr;
}

// It tries every aligned offset, since a damaged header does not say where the next record starts.
void RecordCensus::scan(SegmentKey segment, ByteView bytes, DiskContents& found) {
  for (uint64_t at = 0; at + sizeof(RecordHeader) <= bytes.size(); at += kRecordAlignment) {
    const auto header = load<RecordHeader>(bytes.substr(at));
    const auto cipher = ciphers_.find(header.vm);
    if (cipher == ciphers_.end() || header.packed_bytes > kPageSize) continue;
    if (const auto contents = cipher->second.open(header.page, header.version, bytes.substr(at))) {
      found.records.insert({segment, at, header.vm, header.page, content_id_of(*contents)});
      at += record_bytes(header.packed_bytes) - kRecordAlignment;
    }
  }
}

DiskContents RecordCensus::of_host_disk(const Image& disk, uint64_t disk_bytes) {
  DiskContents found;
  scan({}, disk.read(0, disk_bytes), found);
  return found;
}

// The journal is replayed in a world of its own, which leaves the real one's clock and random
// numbers as they are.
DiskContents RecordCensus::of_pool_disk(const Image& disk, uint64_t disk_bytes,
                                        const PoolNodeOptions& node) {
  World world;
  Computer computer(world, "census", disk_bytes);
  computer.disk.restore(disk);
  PoolState state;
  Journal journal(computer.machine(), state, journal_options(node, disk_bytes));
  DiskContents found;
  if (!world.run(journal.open())) return {.is_refused = true};
  SegmentStore store(computer.process, computer.disk, journal, state);
  for (const auto& [key, segment] : state.segments()) {
    found.segments[key] = segment.generation;
    const ByteRange all{.length = segment.bytes};
    for (uint32_t variant = 0; variant < store.combinations(segment, all); ++variant)
      scan(key, world.run(store.read(key, all, {}, variant)).value(), found);
  }
  return found;
}

CommitCounter RecordCensus::counter_on_pool_disk(const Image& disk, uint64_t disk_bytes,
                                                 const PoolNodeOptions& node, OwnerId host) {
  const auto state = state_on(disk, disk_bytes, node);
  if (!state) return {};
  const Extents extents(disk_bytes, pool_extent_bytes(disk_bytes));
  Bytes ring;
  for (const uint32_t extent : state->record_log().extents())
    ring += disk.read(extents.offset_of(ExtentId{extent}), extents.bytes());
  pb::SealedHead last = state->head_of(host);
  for (const auto& [number, batch] : RecordRing::scan(ring, state->record_log())) {
    for (int i = 0; i < batch.owners_size(); ++i) {
      pb::LedgerRecord record;
      if (OwnerId{batch.owners(i)} == host && record.ParseFromString(batch.records(i)) &&
          decode(record.head().number()) > decode(last.number()))
        last = record.head();
    }
  }
  pb::LedgerHead head;
  head.ParseFromString(last.head());
  return decode(head.counter());
}

}  // namespace tierswap::sim
