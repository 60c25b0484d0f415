// The daemon's threads make a guest's pages, so only a policy of the memory's file can place them.
#include <linux/mempolicy.h>
#include <sys/syscall.h>

#include "host/pager/endpoint_fixture_test.h"
#include "host/pager/numa.h"

namespace tierswap {
namespace {

using GuestPolicy = EndpointFixture;

TEST_F(GuestPolicy, ThatOfNumactlPlacesEveryPage) {
  const NodeSet allowed = nodes_allowed_here();
  if (allowed.none()) GTEST_SKIP() << "the kernel has no NUMA";
  for (int node = 0; std::cmp_less(node, allowed.size()); ++node) {
    if (!allowed[node]) continue;
    guest_.reset();
    ASSERT_TRUE(eventually([&] { return !endpoint_->has_guest(); }));
    {
      const ThreadPolicy membind(ThreadPolicy::Kind::bind, only(node));
      attach();
    }
    for (PageNo page = 0; page < 2 * kPages; ++page) {
      word(page % kPages) = 1;
      char* address = &guest_->bytes()[page % kPages * kPageSize];
      int policy = -1;
      ::syscall(SYS_get_mempolicy, &policy, nullptr, 0L, address, long{MPOL_F_ADDR});
      ASSERT_EQ(policy, MPOL_PREFERRED_MANY);
      const int found = node_at(address);
      ASSERT_TRUE(found == node || found < 0) << "page " << page << " is on node " << found;
    }
  }
}

}  // namespace
}  // namespace tierswap
