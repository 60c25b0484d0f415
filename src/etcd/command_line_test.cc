#include "etcd/command_line.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(EtcdListenAddress, IsLoopbackForEveryNameOfLoopback) {
  for (const char* name : {"localhost:1", "localhost.:1", "LocalHost:1", "etcd0.localhost:1"})
    EXPECT_EQ(listen_address(name), "127.0.0.1:1");
  EXPECT_EQ(listen_address("ip6-localhost:1"), "[::1]:1");
}

TEST(EtcdListenAddress, CoversIpv6ForAnyOtherName) {
  if (!std::filesystem::exists("/proc/net/if_inet6")) GTEST_SKIP() << "the kernel has no IPv6";
  EXPECT_EQ(listen_address("localhost.example:1"), "[::]:1");
  EXPECT_EQ(listen_address("10.0.0.1:1"), "10.0.0.1:1");
}

}  // namespace
}  // namespace tierswap
