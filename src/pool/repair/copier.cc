#include "pool/repair/copier.h"

#include <algorithm>
#include <array>

#include "base/rare_path.h"
#include "format/checksum.h"
#include "format/plain.h"
#include "io/gather.h"

namespace tierswap {
namespace {

// Spreads copies evenly, and makes two nodes that copy the same segment choose the same target.
uint64_t affinity(SegmentKey key, PoolNodeId node) {
  return checksum(view_of(std::array<uint64_t, 4>{std::to_underlying(key.owner),
                                                  std::to_underlying(key.name.epoch),
                                                  key.name.count, std::to_underlying(node)}));
}

// A node of protocol 6 refuses a refilled copy that lacks a record outside its holes. So each block
// with an omission becomes a hole. Once that node is upgraded, it learns the release, and packs.
pb::Request with_omissions_as_holes(pb::Request request, uint64_t block_bytes) {
  pb::PutSegment& copy = *request.mutable_copy_segment();
  const Omissions omitted = Omissions::of(copy);
  for (uint64_t offset = 0; offset < copy.data().size(); offset += block_bytes) {
    const ByteView block = ByteView(copy.data()).substr(offset, block_bytes);
    const ByteRange range{offset, block.size()};
    if (touches_a_hole(copy, range) || !omitted.touch(range)) continue;
    *copy.add_holes() = hole_at(range, ~block_checksum(block));
  }
  std::ranges::sort(*copy.mutable_holes(), {}, &pb::Hole::offset);
  return request;
}

}  // namespace

uint64_t copy_bytes_per_second(uint64_t disk_bytes, uint64_t min_rate) {
  return std::max(min_rate, disk_bytes / tuning::kMaxSecondsToCopyDisk);
}

Task<std::vector<std::vector<InventoryVersion>>> Copier::run(std::vector<CopyOrder> orders) {
  const uint64_t max_window_bytes = std::clamp<uint64_t>(
      bytes_per_second_ / tuning::kMinCopyWindowsPerSecond, 1, tuning::kMaxCopyWindowBytes);
  std::vector<std::vector<InventoryVersion>> targets;
  // A window starts with one segment, and grows while that costs little time. On a slow link, a
  // full one would keep every other call waiting for minutes.
  if (loop_.now() > last_window_at_ + tuning::kCopyWindowLifetime) window_bytes_ = 1;
  Duration fastest = Duration::max();
  for (auto next = orders.begin(); next != orders.end();) {
    std::vector<Task<std::vector<InventoryVersion>>> window;
    uint64_t bytes = 0;
    for (; next != orders.end() && bytes < window_bytes_; ++next) {
      const StoredSegment* segment = store_.find(next->key);
      bytes += segment ? store_.space_for(segment->bytes) * next->copies : 0;
      window.push_back(copy(std::move(*next)));
    }
    Future<> paced = loop_.sleep(time_to_move(bytes, bytes_per_second_));
    const Time began = loop_.now();
    for (auto& versions : co_await gather(std::move(window)))
      targets.push_back(std::move(versions));
    const Duration took = loop_.now() - began;
    fastest = std::min(fastest, took);
    const uint64_t next_bytes = took <= tuning::kQuickCopyWindowTime ? 8 * bytes
                                : took <= fastest * 3 / 2            ? 2 * bytes
                                                                     : bytes / 2;
    // The last window of a run may not be full, and then shows no limit.
    if (bytes >= window_bytes_ || took > tuning::kQuickCopyWindowTime)
      window_bytes_ = std::clamp<uint64_t>(next_bytes, 1, max_window_bytes);
    last_window_at_ = loop_.now();
    co_await paced;
  }
  co_return targets;
}

Task<std::vector<InventoryVersion>> Copier::copy(CopyOrder order) {
  std::vector<InventoryVersion> targets;
  const bool seemed_whole = scrub_.damage(order.key) == 0;
  auto verified = co_await scrub_.read_verified(order.key);
  // A peer with the same holes did not count as a holder for this order. The next pass asks again.
  if (!verified || (seemed_whole && !verified->holes().empty())) co_return targets;
  pb::Request request;
  request.set_owner(std::to_underlying(order.key.owner));
  pb::PutSegment& put = *request.mutable_copy_segment() = std::move(*verified);
  *put.mutable_name() = encode(order.key.name);
  put.set_checksum(checksum(put.data()));

  std::ranges::sort(order.candidates, {}, [&](PoolNodeId node) {
    return std::pair(node != order.preferred, affinity(order.key, node));
  });
  for (const bool last_resort : {false, true}) {
    if (last_resort && !order.is_needed) break;
    put.set_last_resort(last_resort);
    for (const PoolNodeId target : std::exchange(order.candidates, {})) {
      if (targets.size() == order.copies || !store_.find(order.key)) break;
      if (!peers_.version_of(target)) continue;
      pb::Reply reply;
      if (peers_.takes_packed_copies(target) || put.omitted_offsets().empty() ||
          decode(put.generation()) == Serial{}) {
        reply = co_await peers_.call(target, request);
      } else if (last_resort) {
        reply = co_await peers_.call(target, with_omissions_as_holes(request, store_.space_for(1)));
      } else {
        order.candidates.push_back(target);
        continue;
      }
      // A copy with holes replaces one that has missed a refill only if no other node takes it.
      const bool is_behind = target == order.preferred && !put.holes().empty() &&
                             failed_with(outcome(reply), Code::conflict);
      if (is_behind || failed_with(outcome(reply), Code::no_space))
        order.candidates.push_back(target);
      if (!outcome(reply)) continue;
      rare_path<"repair: a segment was copied">();
      targets.push_back(decode(target, reply.inventory_version()));
      copied_bytes_ += put.data().size();
    }
  }
  // A target fetches the variants by itself, so only a later query can show that it has them.
  const StoredSegment* segment = store_.find(order.key);
  if (segment && !segment->variants.empty()) targets.clear();
  co_return targets;
}

}  // namespace tierswap
