#include "pool/manager/copier.h"

#include <algorithm>
#include <array>

#include "base/rare_path.h"
#include "format/checksum.h"
#include "format/plain.h"
#include "io/gather.h"

namespace tierswap {
namespace {

constexpr uint64_t kMostWindowBytes = 2 * kMiB;
constexpr uint64_t kLeastWindowsPerSecond = 32;
// With seven nodes sharing the work, a full node's copies are back in 40 minutes.
constexpr uint64_t kSecondsForFullDisk = 16384;

// Spreads copies evenly, and makes two nodes that copy the same segment choose the same target.
uint64_t affinity(SegmentKey key, PoolNodeId node) {
  return checksum(view_of(std::array<uint64_t, 4>{std::to_underlying(key.owner),
                                                  std::to_underlying(key.name.epoch),
                                                  key.name.count, std::to_underlying(node)}));
}

}  // namespace

uint64_t copy_bytes_per_second(uint64_t disk_bytes, const PoolNodeOptions& options) {
  return std::max(options.least_copy_bytes_per_second, disk_bytes / kSecondsForFullDisk);
}

Task<std::vector<std::vector<InventoryVersion>>> Copier::run(std::vector<CopyOrder> orders) {
  const uint64_t rate = copy_bytes_per_second(node_.grants.capacity(), node_.options);
  const uint64_t window_bytes = std::min(kMostWindowBytes, rate / kLeastWindowsPerSecond);
  std::vector<std::vector<InventoryVersion>> takers;
  for (auto next = orders.begin(); next != orders.end();) {
    std::vector<Task<std::vector<InventoryVersion>>> window;
    uint64_t bytes = 0;
    for (; next != orders.end() && bytes < window_bytes; ++next) {
      const StoredSegment* segment = node_.store.find(next->key);
      bytes += segment ? node_.store.space_for(segment->bytes) * next->copies : 0;
      window.push_back(copy(std::move(*next)));
    }
    Future<> paced = node_.loop.sleep(time_to_move(bytes, rate));
    for (auto& stamps : co_await gather(std::move(window))) takers.push_back(std::move(stamps));
    co_await paced;
  }
  co_return takers;
}

Task<std::vector<InventoryVersion>> Copier::copy(CopyOrder order) {
  std::vector<InventoryVersion> takers;
  auto verified = co_await scrub_.read_verified(order.key);
  if (!verified) co_return takers;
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
      if (takers.size() == order.copies || !node_.store.find(order.key)) break;
      if (!node_.peers.stamp_of(target)) continue;
      const pb::Reply reply = co_await node_.peers.call(target, request);
      if (failed_with(outcome(reply), Code::no_space)) order.candidates.push_back(target);
      if (!outcome(reply)) continue;
      rare_path<"repair: a segment was copied">();
      takers.push_back(decode(target, reply.stamp()));
      copied_bytes_ += put.data().size();
    }
  }
  co_return takers;
}

}  // namespace tierswap
