// A guest unplugs a block of memory, and maps the next one at the same addresses.
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "base/deferred.h"
#include "host/pager/core_handoff.h"
#include "host/pager/raw_guest_test.h"
#include "host/pager/stopped_guest.h"

namespace tierswap {
namespace {

class HungryNeighbour final : public MemoryBudget::User {
 public:
  bool is_guest() const override { return true; }
  void describe(MemoryShare& share) const override {
    share.entitlement = share.maximum = kPagesPerHugePage;
  }
  void measure(MemoryShare&, Duration) override {}
  int64_t held() const override { return limit_; }
  int64_t limit() const override { return limit_; }
  void move_limit_to(int64_t pages) override { limit_ = pages; }

 private:
  int64_t limit_ = 0;
};

// The block will not unmap them, since by then they could be anybody's.
void* take_addresses(RawGuest& block) {
  void* first = block.mapping.as<char>();
  std::construct_at(&block.mapping);
  return first;
}

bool is_write_protected(uint64_t address) {
  constexpr uint64_t kProtectedBit = uint64_t{1} << 57;
  const Fd page_table(::open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC));
  uint64_t entry = 0;
  const auto offset = static_cast<off_t>(address / kPageSize * sizeof entry);
  return ::pread(page_table.get(), &entry, sizeof entry, offset) > 0 &&
         (entry & kProtectedBit) != 0;
}

// It has this process's descriptors.
pid_t fork_stopped_child() {
  const pid_t child = ::fork();
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    ::_exit(::raise(SIGSTOP));
  }
  ensure(child > 0 && ::waitpid(child, nullptr, WUNTRACED) == child, "the child stops");
  return child;
}

class UnpluggedMemoryTest : public EndpointFixture {
 protected:
  UnpluggedMemoryTest() : EndpointFixture(kPagesPerHugePage) {}
};

// The last daemon died during a collapse, which the adoption of a hello finishes.
TEST_F(UnpluggedMemoryTest, ItsQueuedHelloLeavesTheNextBlockAlone) {
  constexpr size_t kNoteOfCollapse = 48 + sizeof(CoreHandoff::Pinned) + sizeof(GuestClaim);
  RawGuest old(kPagesPerHugePage);
  *Mapping::of(old.pager_state, kPageSize)->as<uint32_t>(kNoteOfCollapse) = 1;
  std::optional<RawGuest> next;
  in_daemon([&] {
    old.connect(socket_);
    EXPECT_TRUE(attach::send_hello(old.socket, old.hello, old.descriptors));
    ::shutdown(old.socket.get(), SHUT_RDWR);
    next.emplace(kPagesPerHugePage, take_addresses(old));
    EXPECT_TRUE(next->faults.copy(0, Bytes(kPageSize, 'n'), /*is_protected=*/true));
  });
  ASSERT_TRUE(RawGuest(kPages).attach(socket_));  // Hellos are taken in order.
  EXPECT_TRUE(is_write_protected(old.hello.address)) << "an eviction would lose a store";
}

TEST_F(UnpluggedMemoryTest, ItsStandInFillsNoPageOfTheNextBlock) {
  RawGuest old(kPagesPerHugePage);
  const pid_t stopped = fork_stopped_child();
  const Deferred end_child([&] {
    ::kill(stopped, SIGKILL);
    ::waitpid(stopped, nullptr, 0);
  });
  Fd lock(::open(attach::lock_path(socket_).c_str(), O_RDWR | O_CLOEXEC));
  ASSERT_TRUE(attach::take_lock(lock));
  ASSERT_TRUE(old.attach(socket_));
  old.fill_until_absent(3);
  stop_daemon();

  attach::Request request{old.hello, {}};
  for (const int each : old.descriptors)
    request.descriptors.emplace_back(::fcntl(each, F_DUPFD_CLOEXEC, 0));
  leave_hello_note(socket_, HelloNote::of({.id = stopped}, request));
  HungryNeighbour neighbour;
  std::optional<MemoryBudget::Membership> membership;
  const Deferred leave([&] { in_daemon([&] { membership.reset(); }); });
  in_daemon([&] {
    membership.emplace(space_.backend().budget, neighbour, false);
    space_.backend().budget.set_cap(kPagesPerHugePage / 2);
    space_.reads.closed = true;
  });
  start_daemon();
  std::jthread load([&] { std::ignore = char{old.byte(3)}; });
  EXPECT_TRUE(eventually([&] { return space_.reads.held.contains(3); }));

  const RawGuest next(kPagesPerHugePage, take_addresses(old));
  in_daemon([&] {
    lock = Fd();
    endpoint_->check_for_departure();
    space_.reads.open();
  });
  EXPECT_TRUE(eventually([&] { return !endpoint_->has_guest(); }));
  EXPECT_EQ(count_pages(next.memory), 0) << "a page that was never written has contents";
  std::ignore = next.faults.copy(3, Bytes(kPageSize, 'n'));
  old.faults.wake({3, 1});
  load.join();
}

}  // namespace
}  // namespace tierswap
