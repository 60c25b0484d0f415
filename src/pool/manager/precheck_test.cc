#include "pool/manager/precheck.h"

#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

Task<> check(Prechecker& checker, pb::Request request, std::vector<uint64_t>& ended) {
  const std::string caller = "pool/1";
  const Precheck checked = co_await checker.check(caller, request);
  EXPECT_EQ(checked.is_signed, request.has_put_segment());
  EXPECT_EQ(checked.blocks.size(), request.put_segment().data().size() / kBlockSize);
  ended.push_back(request.id());
}

// A replica query that overtook a put would miss its segment, and a third copy would be made.
TEST(Prechecking, KeepsTheOrderOfAPeersRequests) {
  TestPool pool(0);
  TestOwner owner(pool);
  const std::atomic<uint64_t> block_bytes = kBlockSize;
  Prechecker checker(owner.computer.process, owner.computer.signer, block_bytes);
  std::vector<uint64_t> ended;
  Scope scope;
  for (uint64_t id = 0; id < 60; ++id) {
    pb::Request request;
    request.set_id(id);
    request.mutable_replica_query();
    if (id % 3 < 2)
      request.mutable_put_segment()->set_data(Bytes(id % 3 == 0 ? 256 * kKiB : kBlockSize, 'x'));
    if (request.has_put_segment())
      request.mutable_put_segment()->set_checksum(checksum(request.put_segment().data()));
    owner.sign_request(request);
    scope.spawn(check(checker, std::move(request), ended));
    pool.world.run_for(10us);
  }
  pool.world.run_for(1s);
  EXPECT_EQ(ended.size(), 60);
  EXPECT_TRUE(std::ranges::is_sorted(ended));
}

TEST(Prechecking, CutsASegmentThatHasArrivedApartLikeAnyOtherButInPlace) {
  TestPool pool(0);
  TestOwner owner(pool);
  const std::atomic<uint64_t> block_bytes = 16 * kKiB;
  Prechecker checker(owner.computer.process, owner.computer.signer, block_bytes);
  const std::string caller = "host/0";
  for (const uint64_t bytes : {64 * kKiB, 68 * kKiB, 64 * kKiB + 1}) {
    const Bytes data = TestOwner::contents(1, bytes);
    const SharedBytes segment = SharedBytes::aligned(bytes);
    std::ranges::copy(data, segment.span().begin());
    pb::Request request;
    request.mutable_relay();
    request.mutable_put_segment()->set_checksum(checksum(data));
    const Precheck checked = pool.world.run(checker.check(caller, request, segment));
    const std::vector<NewBlock> copied = cut_into_blocks(data, block_bytes);
    EXPECT_EQ(checked.bytes, bytes);
    ASSERT_EQ(checked.blocks.size(), copied.size());
    EXPECT_EQ(checked.blocks[0].padded.span().data(), segment.span().data());
    for (size_t i = 0; i < copied.size(); ++i) {
      EXPECT_EQ(checked.blocks[i].checksum, copied[i].checksum);
      EXPECT_EQ(checked.blocks[i].padded_checksum, copied[i].padded_checksum);
      EXPECT_TRUE(ByteView(checked.blocks[i].padded) == ByteView(copied[i].padded));
    }
    segment.span().back() ^= 1;
    EXPECT_TRUE(failed_with(pool.world.run(checker.check(caller, request, segment)).contents,
                            Code::corrupt));
  }
}

}  // namespace
}  // namespace tierswap
