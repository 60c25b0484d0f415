#include "host/swap/disk_clients.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

using Role = DiskClients::Role;

constexpr pid_t kExited = (1 << 22) + 1;  // Above the kernel's limit.

// Its write may be on its way to the shard, where the VM's pages are counted.
TEST(DiskClients, AnEmptyDiskIsAHypervisorsUntilItsSessionHasEnded) {
  const ClientProcess owner{.id = kExited, .user = ::geteuid() + 1};
  const ClientProcess same_user{.id = ::getpid(), .user = owner.user};
  const ClientProcess neighbour{.id = ::getpid(), .user = owner.user + 1};
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()), 0);
  ::close(ends[1]);
  const DiskClients::Connection session{owner, std::make_shared<Fd>(ends[0])};
  DiskClients clients;
  ASSERT_TRUE(clients.add(session, Role::hypervisor));

  for (const Role role : {Role::tool, Role::hypervisor}) {
    EXPECT_FALSE(clients.check_client(neighbour, role, /*has_pages=*/false));
    EXPECT_TRUE(clients.check_client(same_user, role, /*has_pages=*/false));
  }
  clients.remove(session);
  EXPECT_TRUE(clients.check_client(neighbour, Role::hypervisor, /*has_pages=*/false));
}

TEST(DiskClients, TheNextDaemonKnowsTheSizeOfTheGuestAndOfNoOtherProcess) {
  const ScratchFolder folder;
  const ClientProcess guest{.id = 100, .started = 5};
  DiskClients first;
  ASSERT_TRUE(first.remember_in(folder / "clients"));
  ASSERT_TRUE(first.set_guest(guest, 131072));

  DiskClients next;
  ASSERT_TRUE(next.load(folder / "clients"));
  EXPECT_EQ(next.pages_admitted(guest), 131072);
  EXPECT_EQ(next.pages_admitted({.id = 101, .started = 6}), 0);
}

TEST(DiskClients, AnIdOfAnotherNamespaceIsNeverLookedUp) {
  const ScratchFolder folder;
  const ClientProcess guest{.id = kExited, .started = 5, .user = ::geteuid() + 1, .numbered_in = 1};
  DiskClients first;
  ASSERT_TRUE(first.remember_in(folder / "clients"));
  ASSERT_TRUE(first.set_guest(guest, 1));

  DiskClients next;
  ASSERT_TRUE(next.load(folder / "clients"));
  EXPECT_FALSE(next.check_guest({.id = guest.id, .started = 6, .user = guest.user}));
  EXPECT_TRUE(next.check_guest({.id = 100, .started = guest.started, .user = guest.user}));
}

}  // namespace
}  // namespace tierswap
