#include "pool/repair/copier.h"

#include <algorithm>
#include <array>
#include <list>

#include "base/rare_path.h"
#include "format/checksum.h"
#include "format/plain.h"
#include "io/signal.h"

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

struct Copier::Flight {
  Signal landed;
  uint64_t bytes = 0;
  std::list<Time> starts{};            // Oldest first.
  Duration fastest = Duration::max();  // Of its copies so far.
};

Task<std::vector<std::vector<InventoryVersion>>> Copier::run(std::vector<CopyOrder> orders) {
  if (loop_.now() > last_landed_at_ + tuning::kCopyWindowLifetime) window_bytes_ = 1;
  std::vector<std::vector<InventoryVersion>> targets(orders.size());
  Flight flight{Signal(loop_)};
  Scope copies;
  for (size_t i = 0; i < orders.size(); ++i) {
    while (flight.bytes >= window_bytes_) co_await flight.landed.wait();
    const StoredSegment* segment = store_.find(orders[i].key);
    const uint64_t bytes = segment ? store_.space_for(segment->bytes) * orders[i].copies : 0;
    // Time that was lost, as between two runs, is made up for by one window at most.
    const Time due = std::max(next_due_, loop_.now() - tuning::kCopyWindowTime);
    next_due_ = due + time_to_move(bytes, bytes_per_second_);
    if (due > loop_.now()) co_await loop_.sleep(due - loop_.now());
    copies.spawn(fly(flight, std::move(orders[i]), bytes, targets[i]));
  }
  while (copies.size() > 0) co_await flight.landed.wait();
  co_return targets;
}

// The window starts with one segment, and grows while that costs little time. On a slow link, a
// full one would keep every other call waiting for minutes.
Task<> Copier::fly(Flight& flight, CopyOrder order, uint64_t bytes,
                   std::vector<InventoryVersion>& targets) {
  const uint64_t load = flight.bytes += bytes;
  const auto began = flight.starts.insert(flight.starts.end(), loop_.now());
  targets = co_await copy(std::move(order));
  last_landed_at_ = loop_.now();
  const Duration took = last_landed_at_ - *began;
  // One that has overtaken others did not wait for its whole load.
  const bool has_overtaken = began != flight.starts.begin();
  flight.starts.erase(began);
  const bool is_quick = took <= tuning::kQuickCopyTime;
  flight.fastest = std::min(flight.fastest, took);
  if (!is_quick && took > flight.fastest * 3 / 2) {
    window_bytes_ = std::min(window_bytes_, load / 2);
  } else if (!has_overtaken && !is_quick) {
    window_bytes_ = 2 * load;
  } else if (!has_overtaken && !targets.empty()) {  // A refusal is quick on any link.
    window_bytes_ =
        std::max({window_bytes_, 2 * load, std::min(8 * load, tuning::kBaseCopyWindowBytes)});
  }
  // The copies queue somewhere, so more of them would only delay reads (journal/2751).
  if (took > std::max(tuning::kCopyWindowTime, 2 * flight.fastest))
    window_bytes_ = std::min(window_bytes_, std::max(load / 2, tuning::kBaseCopyWindowBytes));
  const uint64_t most = bytes_per_second_ / (1s / tuning::kCopyWindowTime);
  window_bytes_ =
      std::max<uint64_t>(1, std::min({window_bytes_, most, tuning::kMaxCopyWindowBytes}));
  flight.bytes -= bytes;
  flight.landed.notify();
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
