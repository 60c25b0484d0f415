#include "io/linux/listen_address.h"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <filesystem>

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

TEST(ListenEndpoint, KeepsApartTwoNamesOfLoopbackThatShareAPort) {
  boost::asio::io_context context;
  std::vector<boost::asio::ip::tcp::acceptor> nodes;
  uint16_t port = 0;
  for (const char* ip : {"127.0.0.2", "127.0.0.3"}) {
    const boost::asio::ip::tcp::endpoint found(boost::asio::ip::make_address(ip), port);
    ASSERT_NO_THROW(nodes.push_back(bind_to(context, listen_endpoint("node.test:1", found))));
    nodes.back().listen();
    port = nodes.back().local_endpoint().port();
  }
}

}  // namespace
}  // namespace tierswap
