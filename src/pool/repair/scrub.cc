#include "pool/repair/scrub.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "format/checksum.h"
#include "format/plain.h"
#include "pool/repair/tuning.h"
#include "registry/names.h"

namespace tierswap {
namespace {

pb::Hole hole_at(ByteRange range, uint32_t right_checksum) {
  pb::Hole hole;
  hole.set_offset(range.offset);
  hole.set_length(range.length);
  hole.set_checksum(right_checksum);
  return hole;
}

}  // namespace

void Scrub::start() {
  for (const auto& [key, segment] : state_.segments()) {
    if (segment.had_holes) suspect(key);
  }
  scope_.spawn(scrub_loop());
  scope_.spawn(suspect_loop());
}

void Scrub::suspect(SegmentKey key) {
  if (store_.find(key) && suspects_.insert(key).second) wake_.notify();
}

Task<> Scrub::scrub_loop() {
  const uint64_t rate =
      std::max(tuning::kMinScrubBytesPerSecond,
               journal_.extent_count() * journal_.extent_bytes() / tuning::kMaxSecondsPerScrubPass);
  for (;;) {
    co_await loop_.sleep(interval_);
    for (auto key = store_.first_after({}); key; key = store_.first_after(key)) {
      const auto read = co_await read_verified(*key);
      co_await loop_.sleep(time_to_move(store_.space_for(read ? read->data().size() : 1), rate));
    }
  }
}

Task<> Scrub::suspect_loop() {
  for (Time retry_at = loop_.now();; co_await wake_.wait(damaged_.empty() ? kNever : retry_at)) {
    if (loop_.now() >= retry_at) {
      for (const auto& [key, offsets] : damaged_) suspects_.insert(key);
      retry_at = loop_.now() + tuning::kDamagedSegmentRetryDelay;
    }
    while (!suspects_.empty()) {
      const SegmentKey key = *suspects_.begin();
      if (failed_with(co_await read_verified(key), Code::not_found)) damaged_.erase(key);
      suspects_.erase(key);
    }
  }
}

Task<Result<pb::PutSegment>> Scrub::read_verified(SegmentKey key) {
  const StoredSegment* found = store_.find(key);
  if (!found) co_return fail(Code::not_found);
  const StoredSegment segment = *found;
  auto read = co_await store_.read(key, {.length = segment.bytes});
  if (failed_with(read, Code::not_found)) co_return fail(read);

  pb::PutSegment copy;
  Bytes& data = *copy.mutable_data() = read ? std::move(*read) : Bytes(segment.bytes, '\0');
  for (size_t block = 0; block < segment.blocks.size(); ++block) {
    const auto [offset, length] = store_.range_of(segment, block);
    if (!read || !SegmentStore::is_right(segment, block, ByteView(data).substr(offset, length))) {
      const auto recovered = co_await recover_block(key, segment, block);
      if (failed_with(recovered, Code::not_found)) co_return fail(recovered);
      data.replace(offset, length, recovered.value_or(Bytes(length, '\0')));
      if (!recovered) {
        *copy.add_holes() = hole_at({offset, length}, segment.blocks[block].checksum);
        continue;
      }
    }
    note_good(key, offset);
  }
  co_return copy;
}

Task<Result<Bytes>> Scrub::recover_block(SegmentKey key, StoredSegment segment, size_t block) {
  // A failed read of the whole says nothing about this block, and a bad read may not repeat.
  const ByteRange range = store_.range_of(segment, block);
  const auto own = co_await store_.read(key, range);
  if (own ? SegmentStore::is_right(segment, block, *own) : own.error().code == Code::not_found) {
    co_return own;
  }
  note_bad(key, range.offset);

  pb::Request request;
  request.set_owner(std::to_underlying(key.owner));
  *request.mutable_read_segment()->mutable_name() = encode(key.name);
  request.mutable_read_segment()->set_offset(range.offset);
  request.mutable_read_segment()->set_length(range.length);
  for (const PoolNodeId peer : peers_.reachable()) {
    const pb::Reply reply = co_await peers_.call(peer, request);
    if (!reply.has_data() || !SegmentStore::is_right(segment, block, reply.data())) continue;
    const StoredSegment* still_here = store_.find(key);
    if (!still_here) co_return fail(Code::not_found);
    rare_path<"scrub: a block was mended">();
    store_.rewrite(*still_here, block, reply.data());
    co_await journal_.durable();
    co_return reply.data();
  }
  co_return fail(Code::corrupt);
}

void Scrub::note_bad(SegmentKey key, uint64_t offset) {
  if (!damaged_.contains(key)) {
    ++ever_damaged_;
    wake_.notify();
    spdlog::warn("a segment of {} has bad bytes on this disk", disk_name(key.owner));
  }
  damaged_[key].insert(offset);
}

void Scrub::note_good(SegmentKey key, uint64_t offset) {
  const auto found = damaged_.find(key);
  if (found != damaged_.end() && found->second.erase(offset) && found->second.empty()) {
    damaged_.erase(found);
  }
}

uint32_t Scrub::damage(SegmentKey key) const {
  const auto found = damaged_.find(key);
  if (found == damaged_.end()) return 0;
  uint64_t sum = journal_.extent_bytes();
  for (const uint64_t offset : found->second) sum = checksum(view_of(offset), sum);
  return static_cast<uint32_t>(sum) | 1;
}

}  // namespace tierswap
