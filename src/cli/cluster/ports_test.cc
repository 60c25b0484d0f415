#include "cli/cluster/ports.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include "base/address.h"

namespace tierswap {
namespace {

// A daemon sets SO_REUSEADDR. The kernel gives an outgoing connection only a port that is free
// without it.
bool can_listen(const std::string& address, int reuse) {
  const Fd socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
  const sockaddr_in where{.sin_family = AF_INET,
                          .sin_port = htons(parse_address(address)->port),
                          .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&where), sizeof where) == 0 &&
         ::listen(socket.get(), 1) == 0;
}

void expect_reserved(const std::string& address) {
  EXPECT_FALSE(can_listen(address, false));
  EXPECT_TRUE(can_listen(address, true));
  EXPECT_FALSE(PortAllocator().reclaim(address));
}

TEST(PortAllocator, KeepsAPortForADaemonThatIsDown) {
  PortAllocator ports;
  expect_reserved(ports.pick("127.0.0.1"));
}

TEST(PortAllocator, KeepsThePortOfAnEarlierRun) {
  const std::string address = PortAllocator().pick("127.0.0.1");
  PortAllocator ports;
  ASSERT_TRUE(ports.reclaim(address));
  expect_reserved(address);
}

}  // namespace
}  // namespace tierswap
