#include "pool/owners/upload_permits.h"

#include <gtest/gtest.h>

#include "sim/world.h"

namespace tierswap {
namespace {

struct Permits : testing::Test {
  Task<> ask(uint32_t host, std::vector<uint32_t> partners, uint32_t recent_kib = 0) {
    pb::Request request;
    request.set_owner(host);
    pb::PermitRequest& wanted = *request.mutable_upload_permit();
    wanted.mutable_partners()->Add(partners.begin(), partners.end());
    wanted.set_bytes(kMiB);
    wanted.set_recent_kib(recent_kib);
    const pb::Permit permit = (co_await permits.answer(request)).permit();
    if (permit.has_partner()) granted[host] = permit.partner();
  }
  Callback begin_put(uint32_t host, uint32_t partner, bool keeps_permit = false) {
    pb::Request request;
    request.mutable_relay()->set_keeps_permit(keeps_permit);
    request.set_owner(host);
    request.mutable_put_segment()->set_partner(partner);
    granted.erase(host);
    return world.run(permits.use(request, kMiB));
  }

  using Partners = std::map<uint32_t, uint32_t>;  // By host.
  sim::World world;
  UploadPermits permits{world.loop, [] { return std::vector{PoolNodeId{1}, PoolNodeId{2}}; },
                        [] { return 1ms; }};
  Partners granted;
  Scope asking;
};

TEST_F(Permits, APartnerThatHangsHoldsUpOnlyItsOwnUploads) {
  const Callback never_ends = begin_put(0, 1);
  world.run_for(5s);
  world.run(ask(1, {1}));
  world.run(ask(2, {1, 2}));
  EXPECT_EQ(granted, (Partners{{2, 2}}));
}

TEST_F(Permits, OneThatIsNotUsedLapses) {
  world.run(ask(0, {1}));
  world.run(ask(1, {1}));
  EXPECT_FALSE(granted.contains(1));
  world.run_for(tuning::kPermitLifetime);
  world.run(ask(1, {1}));
  EXPECT_TRUE(granted.contains(1));
}

TEST_F(Permits, TheHostThatHasUploadedLeastGoesFirstWhateverAnotherClaims) {
  world.run(ask(0, {1}));
  Callback end_put = begin_put(0, 1);
  asking.spawn(ask(0, {1}, 0));
  asking.spawn(ask(1, {1}, 600));
  asking.spawn(ask(2, {1}, 300));
  end_put();
  world.run_for(10ms);
  EXPECT_EQ(granted, (Partners{{2, 1}}));
}

TEST_F(Permits, OneForAPutOnBothNodesCountsUntilItsHostReturnsIt) {
  world.run(ask(0, {1}));
  begin_put(0, 1, /*keeps_permit=*/true)();
  permits.take_back(OwnerId{1}, PoolNodeId{1});
  permits.take_back(OwnerId{0}, PoolNodeId{2});
  world.run(ask(1, {1}));
  EXPECT_FALSE(granted.contains(1));
  permits.take_back(OwnerId{0}, PoolNodeId{1});
  world.run(ask(1, {1}));
  EXPECT_TRUE(granted.contains(1));
}

TEST_F(Permits, OneThatIsNotReturnedLapses) {
  world.run(ask(0, {1}));
  begin_put(0, 1, /*keeps_permit=*/true)();
  world.run_for(tuning::kPermitLifetime);
  world.run(ask(1, {1}));
  EXPECT_TRUE(granted.contains(1));
}

}  // namespace
}  // namespace tierswap
