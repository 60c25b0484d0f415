#include <gtest/gtest.h>

#include "pool/owners/upload_permits.h"
#include "sim/world.h"

namespace tierswap {
namespace {

TEST(PermitWait, OutlastsACommitOfSlowSyncs) {
  constexpr Duration kSyncTime = 60ms;
  sim::World world;
  UploadPermits permits(
      world.loop, [] { return std::vector{PoolNodeId{1}}; }, [=] { return kSyncTime; });
  pb::Request put;
  put.mutable_put_segment()->set_partner(1);
  const Callback never_ends = world.run(permits.use(put, 2 * kMiB));
  pb::Request request;
  request.mutable_upload_permit()->add_partners(1);
  for (int attempt = 0; attempt < 20; ++attempt) {
    const Time began = world.now();
    EXPECT_FALSE(world.run(permits.answer(request)).permit().has_partner());
    EXPECT_GT(world.now() - began, 2 * kSyncTime);
  }
}

}  // namespace
}  // namespace tierswap
