#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"
#include "pool/owners/tuning.h"

namespace tierswap {
namespace {

Task<> put(TestOwner& owner, Peer& first, uint64_t count, uint64_t& stored) {
  pb::Request request;
  pb::PutSegment& put = *request.mutable_put_segment();
  *put.mutable_name() = encode(TestOwner::name(count));
  put.set_data(Bytes(kMaxSegmentBytes, 'x'));
  put.set_checksum(checksum(put.data()));
  put.set_partner(1);
  owner.sign_request(request);
  if (outcome(co_await first.call(std::move(request), 60s))) stored += kMaxSegmentBytes;
}

// The first node appends a segment just before it relays it, so its lead is what is on the link.
TEST(Relays, PutsWithoutPermitsWaitInsteadOfPilingUpOnTheLink) {
  constexpr uint64_t kBytes = 96 * kMiB;
  TestPool pool(2, 256 * kMiB);
  TestOwner owner(pool);
  Peer first(owner.computer.process, owner.computer.port, "pool/0", "pool/0");
  pool.nodes[1].computer.process.pause();
  Scope puts;
  uint64_t stored = 0;
  for (uint64_t count = 1; count <= kBytes / kMaxSegmentBytes; ++count)
    puts.spawn(put(owner, first, count, stored));
  pool.world.run_for(200ms);
  EXPECT_EQ(pool.status(0).used_bytes(), tuning::kMaxUploadWindowBytes);

  pool.nodes[1].computer.process.resume();
  pool.world.run_for(10s);
  EXPECT_EQ(stored, kBytes);
}

}  // namespace
}  // namespace tierswap
