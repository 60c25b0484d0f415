#include "pool/repair/verification.h"

#include <algorithm>

#include "io/gather.h"
#include "pool/repair/tuning.h"
#include "registry/names.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

Task<bool> is_dispensable(Loop& loop, const SegmentStore& store, const DiskWatch& disk,
                          ReplicaQuery& query, SegmentKey key) {
  for (Retry retry(loop, tuning::kCopyVerificationRetry);; co_await retry.wait()) {
    Finding finding;
    if (disk.reads_hang()) {
      finding = co_await query.verify_elsewhere(key);
    } else {
      finding = (co_await query.ask(std::vector{key}, true)).findings.front();
    }
    const bool is_gone = !store.find(key) && !store.is_pending(key);
    if (is_gone || finding.dead || std::ranges::any_of(finding.holders, &Holder::whole))
      co_return true;
    if (retry.is_exhausted()) co_return false;
  }
}

pb::Reply verified_up_to(std::optional<SegmentKey> key) {
  pb::Reply reply;
  pb::CopyCursor& next = *reply.mutable_copies_verified();
  if (key) *next.mutable_after() = encode(*key);
  return reply;
}

}  // namespace

Task<pb::Reply> verify_other_copies(Loop& loop, const SegmentStore& store, const DiskWatch& disk,
                                    ReplicaQuery& query, pb::CopyCursor cursor) {
  std::optional<SegmentKey> key;
  if (cursor.has_after()) key = decode(cursor.after());
  std::vector<SegmentKey> keys;
  while (keys.size() < tuning::kVerifiedSegmentsAtOnce && (key = store.first_after(key)))
    keys.push_back(*key);

  std::vector<Task<bool>> checks;
  for (const SegmentKey each : keys)
    checks.push_back(is_dispensable(loop, store, disk, query, each));
  const std::vector<bool> dispensable = co_await gather(std::move(checks));
  for (size_t i = 0; i < keys.size(); ++i) {
    if (dispensable[i]) continue;
    co_return error_reply({Code::conflict, "no other node can read a good copy of some pages of " +
                                               host_name(keys[i].owner)});
  }
  co_return verified_up_to(key);
}

// A read fails only if the copy has gone, or is being refilled or packed, which reads it too.
Task<pb::Reply> read_single_copies(const SegmentStore& store, const ReplicaTracker& replicas,
                                   Scrub& scrub, pb::CopyCursor cursor) {
  std::optional<SegmentKey> key;
  if (cursor.has_after()) key = decode(cursor.after());
  std::vector<Task<Result<pb::PutSegment>>> reads;
  for (size_t seen = 0;
       seen < tuning::kRepairSegmentsPerYield && reads.size() < tuning::kVerifiedSegmentsAtOnce &&
       (key = store.first_after(key));
       ++seen) {
    if (replicas.is_single(*key))
      reads.push_back(scrub.read_verified(*key, SegmentStore::Cache::bypassed));
  }
  co_await gather(std::move(reads));
  co_return verified_up_to(key);
}

}  // namespace tierswap
