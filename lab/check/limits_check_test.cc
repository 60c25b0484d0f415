#include "check/limits_check.h"

#include <gtest/gtest.h>

#include "base/limits.h"

namespace tierswap {
namespace {

TEST(Limits, AVmMayFillItsQuotaButNotPassIt) {
  pb::HostStatus host;
  pb::VmStatus& vm = *host.mutable_shard()->add_vms();
  vm.mutable_spec()->set_quota_bytes(10 * kPageSize);
  vm.set_local_pages(6);
  vm.set_pool_pages(4);
  EXPECT_TRUE(check_limits(host).empty());
  vm.set_pool_pages(5);
  EXPECT_EQ(check_limits(host).size(), 1);
}

TEST(Limits, GrantsMayNotPassCapacity) {
  pb::PoolNodeStatus node;
  node.set_capacity_bytes(100);
  node.set_granted_bytes(100);
  EXPECT_TRUE(check_limits(node).empty());
  node.set_granted_bytes(101);
  EXPECT_EQ(check_limits(node).size(), 1);
}

}  // namespace
}  // namespace tierswap
