#include "host/nbd/nbd_export.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <libnbd.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <map>
#include <mutex>
#include <set>

#include "attach/copy_guard.h"
#include "base/deferred.h"
#include "host/lease/tuning.h"
#include "host/nbd/tuning.h"
#include "io/linux/scratch_folder.h"
#include "io/signal.h"

namespace tierswap {
namespace {

// Pages in a map. A test can block swap-outs, and make pages unreachable or lost. Overlapping
// changes to one page fail the test.
struct MapSpace final : SwapSpace, DirectReader, BatchWriter, ReadHints {
  explicit MapSpace(Loop& loop) : loop(loop), released(loop) {
    vm.set_name("vm0");
    vm.set_size_bytes(64 * kMiB);
    lease.waive();
  }

  Task<Result<SwappedIn>> swap_in(PageNo page, Need need) override {
    ++swap_ins;
    co_await loop.yield();
    if (need == Need::prefetch && verify_time > 0s) co_await loop.sleep(verify_time);
    if (device_time > 0s) {
      device_busy_until = std::max(device_busy_until, loop.now()) + device_time;
      co_await loop.sleep(device_busy_until - loop.now());
    }
    while (unreachable.contains(page)) co_await released.wait();
    if (lost.contains(page)) co_return fail(Code::lost);
    co_return SwappedIn{.contents = pages.contains(page) ? pages[page] : PackedPage()};
  }

  Task<Result<>> swap_out(PageNo page, PackedPage contents, Time deadline) override {
    EXPECT_TRUE(changing.insert(page).second);
    const Deferred ended([&] { changing.erase(page); });
    co_await loop.sleep(loop.jitter(100us));
    while (held.contains(page) && loop.now() < deadline) co_await released.wait(deadline);
    if (held.contains(page)) co_return fail(Code::no_space);
    pages[page] = std::move(contents);
    lost.erase(page);
    co_return Result<>();
  }

  Task<Result<>> free(PageRange range, Time /*deadline*/) override {
    pages.erase(pages.lower_bound(range.first), pages.lower_bound(range.end()));
    co_return Result<>();
  }

  const pb::VmSpec& spec() const override { return vm; }
  uint64_t used_pages() const override { return pages.size(); }
  void prefetch(PageNo) override {}
  bool is_stored(PageNo page) const override { return pages.contains(page); }
  bool is_zero(PageNo page) const override { return !is_stored(page); }
  void consider_keeping(const PageCopy&) override {}
  bool is_readable(PageNo page) const override {
    const std::scoped_lock lock(mutex);
    return !reports_unreachable || !unreachable.contains(page);
  }
  void record_as_memory() override {}
  std::optional<uint32_t> holder_user() const override { return {}; }
  void record_holder_user(std::optional<uint32_t>) override {}

  // Only a page in `pool_answers` can be read directly, so every other read comes to swap_in().
  PageCopy locate(PageNo page) override {
    const std::scoped_lock lock(mutex);
    return {.page = page, .tier = pool_answers.contains(page) ? Tier::pool : Tier::dram};
  }
  AwaitRecord ask_pool(const PageCopy& copy) override {
    const std::scoped_lock lock(mutex);
    return [answer = pool_answers.at(copy.page)](auto then) { then(answer); };
  }
  void read_here(std::span<PageCopy> copies, Callback) override {
    for (PageCopy& copy : copies) {
      if (!copy.record.empty()) copy.contents = PackedPage{copy.record};
    }
  }
  void note_swap_in(PageNo, Need, Tier, Duration) override {}
  void consider_promoting(PageNo, const PackedPage&) override {}

  SealedPage seal(PageNo page, PackedPage contents, uint32_t /*salt*/) override {
    return {.page = page, .contents = std::move(contents)};
  }
  Task<Result<size_t>> swap_out(std::span<const SealedPage> sealed, Time deadline) override {
    const Result<> stored = co_await swap_out(sealed[0].page, sealed[0].contents, deadline);
    if (!stored) co_return fail(stored);
    co_return 1;
  }

  void set_unreachable(std::set<PageNo> cut_off) {
    const std::scoped_lock lock(mutex);
    unreachable = std::move(cut_off);
  }

  DiskBackend backend() {
    return {*this, *this,   *this,  *this,
            lease, account, *naive, {swap_out_latency, prefetches, guest_wait, stall}};
  }

  Loop& loop;
  Lease lease{loop};
  pb::VmSpec vm;
  SwapThrottle throttle{loop};
  SwapThrottle::Account account{throttle, vm};
  std::unique_ptr<Policy> naive = make_policy("naive");
  std::map<PageNo, PackedPage> pages;
  std::set<PageNo> changing, held, lost, unreachable;
  std::map<PageNo, Bytes> pool_answers;
  mutable std::mutex mutex;  // The VM's thread reads those, and `unreachable`.
  std::atomic<bool> reports_unreachable = true;
  Duration verify_time{};
  Duration device_time{};  // For each swap-in in turn, even one that is cancelled.
  Time device_busy_until;
  uint64_t swap_ins = 0;
  Signal released;
  Histogram swap_out_latency;
  PrefetchCounts prefetches;
  Duration guest_wait{};
  StallMeter stall;
};

// libnbd, driven from the server's own thread, so that a test decides when each client moves.
class Client {
 public:
  Client(LinuxLoop& loop, const std::string& socket, const char* name = "vm0",
         uint32_t handshake = LIBNBD_HANDSHAKE_FLAG_MASK)
      : loop_(loop) {
    nbd_set_strict_mode(nbd(), 0);
    nbd_set_handshake_flags(nbd(), handshake);
    nbd_set_export_name(nbd(), name);
    nbd_aio_connect_unix(nbd(), socket.c_str());
    while (nbd_aio_is_connecting(nbd()) != 0) step();
  }

  nbd_handle* nbd() { return handle_.get(); }

  int64_t send_write(uint64_t offset, Bytes data) {
    const Bytes& kept = buffers_.emplace_back(std::move(data));
    return nbd_aio_pwrite(nbd(), kept.data(), kept.size(), offset, {}, 0);
  }
  int64_t send_read(uint64_t offset, uint64_t length) {
    return nbd_aio_pread(nbd(), buffers_.emplace_back(length, '?').data(), length, offset, {}, 0);
  }

  // Zero or an errno.
  int finish(int64_t cookie) {
    int state = 0;
    while ((state = nbd_aio_command_completed(nbd(), cookie)) == 0) step();
    return state > 0 ? 0 : nbd_get_errno();
  }
  int write(uint64_t offset, Bytes data) { return finish(send_write(offset, std::move(data))); }
  Bytes read(uint64_t offset, uint64_t length) {
    EXPECT_EQ(finish(send_read(offset, length)), 0);
    return buffers_.back();
  }

  void step() {
    loop_.run(loop_.yield());
    nbd_poll(nbd(), 0);
  }

 private:
  LinuxLoop& loop_;
  std::list<Bytes> buffers_;
  std::unique_ptr<nbd_handle, decltype(&nbd_close)> handle_{nbd_create(), nbd_close};
};

struct NbdExportTest : testing::Test {
  void release() {
    space.held.clear();
    space.set_unreachable({});
    space.released.notify();
  }

  ScratchFolder folder;
  std::string socket = folder / "nbd";
  LinuxLoop loop;
  MapSpace space{loop};
  VmMode mode{space};
  nbd::BorrowedBytes borrowed = 0;
  std::unique_ptr<NbdExport> served =
      NbdExport::open(loop, space.backend(), mode, borrowed, socket, 1h).value();
  Client client{loop, socket};
};

TEST_F(NbdExportTest, AnswersToItsNameOrNoneInEitherHandshake) {
  EXPECT_EQ(std::filesystem::status(socket).permissions(), std::filesystem::perms{0600});
  EXPECT_EQ(nbd_is_rotational(client.nbd()), 0);
  EXPECT_EQ(nbd_can_multi_conn(client.nbd()), 1);
  for (const uint32_t handshake : {0U, LIBNBD_HANDSHAKE_FLAG_MASK}) {
    EXPECT_EQ(nbd_get_size(Client(loop, socket, "", handshake).nbd()), 64 << 20);
    EXPECT_EQ(nbd_aio_is_ready(Client(loop, socket, "vm1", handshake).nbd()), 0);
  }
}

TEST_F(NbdExportTest, AtTheLimitAClosedConnectionCanBeReplacedAtOnce) {
  // A Client would wait for ever if the server hung up before its greeting.
  const auto is_greeted = [this] {
    const Fd raw(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    socket.copy(address.sun_path, sizeof(address.sun_path) - 1);
    EXPECT_EQ(::connect(raw.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address)), 0);
    char first = 0;
    while (::recv(raw.get(), &first, 1, 0) < 0 && errno == EAGAIN) client.step();
    return first != 0;
  };
  std::list<Client> others;
  while (others.size() + 1 < NbdExport::kMaxSessions) others.emplace_back(loop, socket);
  for (int i = 0; i < 100; ++i) {
    others.pop_front();
    ASSERT_TRUE(is_greeted()) << i;
    others.emplace_back(loop, socket);
  }
  EXPECT_FALSE(is_greeted());
}

TEST_F(NbdExportTest, AClientKeepsAGuestOutAndAGuestAllClients) {
  EXPECT_FALSE(mode.check_not_a_disk());
  nbd_aio_disconnect(client.nbd(), 0);
  while (!mode.check_not_a_disk()) client.step();
  mode.take_as_memory();
  for (const uint32_t handshake : {0U, LIBNBD_HANDSHAKE_FLAG_MASK}) {
    EXPECT_EQ(nbd_aio_is_ready(Client(loop, socket, "vm0", handshake).nbd()), 0);
  }
}

TEST_F(NbdExportTest, ALonePoolPageGoesThroughTheShardOnlyIfThePoolDoesNotAnswer) {
  const Bytes page(kPageSize, 'a');
  ASSERT_EQ(client.write(0, page + page), 0);
  {
    const std::scoped_lock lock(space.mutex);
    space.pool_answers = {{0, pack(page).bytes}, {1, ""}};
  }
  EXPECT_EQ(client.read(0, kPageSize), page);
  EXPECT_EQ(space.swap_ins, 0);
  EXPECT_EQ(client.read(kPageSize, kPageSize), page);
  EXPECT_EQ(space.swap_ins, 1);
}

struct LapsedLease : NbdExportTest {
  LapsedLease() {
    EXPECT_EQ(client.write(0, "a"), 0);
    // A renewal ends the waiver, and this one has all but run out.
    while (space.lease.is_held()) {
      space.lease.renew(loop.boot_time() - tuning::kLeaseTerm + 10ms);
      run_for(client, 20ms);
    }
  }
  void run_for(Client& one, Duration time) {
    for (const Time end = loop.now() + time; loop.now() < end;) one.step();
  }
};

TEST_F(LapsedLease, AnOpenConnectionWaitsForARenewal) {
  space.lost.insert(9000);
  const std::array<std::pair<int64_t, int>, 4> errors = {
      {{client.send_read(0, 1), 0},
       {client.send_write(8999 * kPageSize, Bytes(kPageSize, '\0')), 0},
       {client.send_read(9000 * kPageSize, kPageSize), EIO},
       {client.send_read(0, 32 * kMiB), 0}}};
  while (!space.lease.is_awaited() && nbd_aio_in_flight(client.nbd()) > 0) client.step();
  run_for(client, 200ms);
  for (const auto& [request, error] : errors)
    ASSERT_EQ(nbd_aio_command_completed(client.nbd(), request), 0);
  EXPECT_TRUE(space.lease.is_awaited());
  space.lease.renew(loop.boot_time());
  for (const auto& [request, error] : errors) EXPECT_EQ(client.finish(request), error);
  EXPECT_EQ(client.read(0, 1), "a");
}

TEST_F(LapsedLease, ANewConnectionWaitsForARenewal) {
  Client late(loop, socket);
  const int64_t read = late.send_read(0, 1);
  run_for(late, 200ms);
  EXPECT_EQ(nbd_aio_command_completed(late.nbd(), read), 0);
  EXPECT_TRUE(space.lease.is_awaited());
  space.lease.renew(loop.boot_time());
  EXPECT_EQ(late.finish(read), 0);
}

TEST_F(LapsedLease, ClientsThatGiveUpLeaveNeitherTheirSlotsNorTheirWrites) {
  for (size_t i = 0; i < 2 * NbdExport::kMaxSessions; ++i) {
    Client impatient(loop, socket);
    ASSERT_EQ(nbd_aio_is_ready(impatient.nbd()), 1);
    impatient.send_write(0, "b");
    run_for(impatient, 1ms);
  }
  while (space.lease.is_awaited()) client.step();
  space.lease.renew(loop.boot_time());
  EXPECT_EQ(Client(loop, socket).read(0, 1), "a");
}

TEST_F(NbdExportTest, AppliesOverlappingUnalignedChangesInOrder) {
  Bytes expected(kMiB, '\0');
  std::vector<int64_t> cookies;
  for (uint64_t i = 1; i < 200; ++i) {
    const uint64_t offset = i * 104729 % (kMiB / 2);
    const uint64_t length = 1 + i * 7919 % (i % 5 == 0 ? 300'000 : 9000);
    const Bytes data(length, static_cast<char>(i % 4 == 0 ? 0 : i));
    expected.replace(offset, length, data);
    cookies.push_back(i % 4 == 0 ? nbd_aio_trim(client.nbd(), length, offset, {}, 0)
                                 : client.send_write(offset, data));
  }
  for (const int64_t cookie : cookies) EXPECT_EQ(client.finish(cookie), 0);
  EXPECT_TRUE(client.read(3, kMiB - 7) == expected.substr(3, kMiB - 7));
}

TEST_F(NbdExportTest, ReadsOvertakeAHeldWrite) {
  space.held = {0};
  const int64_t held = client.send_write(0, Bytes(kPageSize, 'a'));
  EXPECT_EQ(client.read(0, 1), Bytes(1, '\0'));
  release();
  EXPECT_EQ(client.finish(held), 0);
}

TEST_F(NbdExportTest, RefusesAWriteAfterTheTimeout) {
  served.reset();
  served = NbdExport::open(loop, space.backend(), mode, borrowed, socket, 5ms).value();
  space.held = {0};
  EXPECT_EQ(Client(loop, socket).write(0, "a"), ENOSPC);
}

TEST_F(NbdExportTest, ALostPageFailsUntilItIsWrittenWhole) {
  space.lost = {2000};
  EXPECT_EQ(client.finish(client.send_read(0, 16 * kMiB)), EIO);
  EXPECT_EQ(client.write(2000 * kPageSize, "part"), EIO);
  EXPECT_EQ(client.write(2000 * kPageSize, Bytes(kPageSize, 'a')), 0);
  EXPECT_EQ(client.read(2000 * kPageSize, 2), "aa");
}

TEST_F(NbdExportTest, AnIncomingDiskIsUnreadableUntilAllOfItIsCopied) {
  ASSERT_TRUE(attach::write_guard(socket, attach::CopyState::awaited));
  Client target(loop, socket);
  EXPECT_EQ(target.write(0, Bytes(kMiB, 'a')), 0);
  EXPECT_EQ(target.finish(nbd_aio_zero(target.nbd(), 63 * kMiB - 1, kMiB + 1, {}, 0)), 0);
  EXPECT_EQ(target.finish(target.send_read(kMiB, 1)), EIO);
  EXPECT_EQ(attach::read_guard(socket), attach::CopyState::incomplete);

  EXPECT_EQ(target.write(kMiB, "b"), 0);
  EXPECT_EQ(attach::read_guard(socket), attach::CopyState::complete);
  EXPECT_EQ(Client(loop, socket).read(kMiB - 1, 2), "ab");
}

TEST_F(NbdExportTest, AnIncompleteCopyStaysUnreadableAfterARestart) {
  ASSERT_TRUE(attach::write_guard(socket, attach::CopyState::awaited));
  EXPECT_EQ(Client(loop, socket).write(0, "a"), 0);
  served.reset();
  served = NbdExport::open(loop, space.backend(), mode, borrowed, socket, 1h).value();
  Client target(loop, socket);
  EXPECT_EQ(target.finish(target.send_read(kMiB, 1)), EIO);
}

TEST_F(NbdExportTest, ACopyGoesOnAfterARestart) {
  ASSERT_TRUE(attach::write_guard(socket, attach::CopyState::awaited));
  EXPECT_EQ(Client(loop, socket).write(0, "a"), 0);
  served.reset();
  served = NbdExport::open(loop, space.backend(), mode, borrowed, socket, 1h).value();
  Client target(loop, socket);
  EXPECT_EQ(target.finish(nbd_aio_zero(target.nbd(), 64 * kMiB - 1, 1, {}, 0)), 0);
  EXPECT_EQ(attach::read_guard(socket), attach::CopyState::complete);
  EXPECT_EQ(target.read(0, 1), "a");
}

TEST_F(NbdExportTest, APartOfACopyThatCannotBeRecordedFails) {
  ASSERT_TRUE(attach::write_guard(socket, attach::CopyState::awaited));
  Client target(loop, socket);
  std::filesystem::create_directory(attach::progress_path(socket));
  EXPECT_EQ(target.write(0, "a"), EIO);
}

TEST_F(NbdExportTest, AWriteThatCouldNotBeRecordedIsNeverRead) {
  ASSERT_TRUE(attach::write_guard(socket, attach::CopyState::awaited));
  Client target(loop, socket);
  std::filesystem::create_directory(attach::progress_path(socket));
  EXPECT_EQ(target.write(0, "a"), EIO);
  std::filesystem::remove(attach::progress_path(socket));
  EXPECT_EQ(target.finish(nbd_aio_zero(target.nbd(), 64 * kMiB - 1, 1, {}, 0)), 0);
  EXPECT_EQ(target.finish(target.send_read(0, 1)), EIO);

  EXPECT_EQ(target.write(0, "b"), 0);
  EXPECT_EQ(target.read(0, 1), "b");
}

TEST_F(NbdExportTest, NorIsOneOverAPartThatWasCopiedBeforeARestart) {
  ASSERT_TRUE(attach::write_guard(socket, attach::CopyState::awaited));
  {
    Client target(loop, socket);
    EXPECT_EQ(target.write(0, "a"), 0);
    std::filesystem::remove(attach::guard_path(socket));
    std::filesystem::create_directory(attach::guard_path(socket));
    EXPECT_EQ(target.finish(nbd_aio_zero(target.nbd(), 64 * kMiB - 2, 2, {}, 0)), 0);
    EXPECT_EQ(target.write(0, "bb"), EIO);
  }
  served.reset();
  std::filesystem::remove(attach::guard_path(socket));
  ASSERT_TRUE(attach::write_guard(socket, attach::CopyState::incomplete));
  served = NbdExport::open(loop, space.backend(), mode, borrowed, socket, 1h).value();
  Client target(loop, socket);
  EXPECT_EQ(target.write(1, "c"), 0);
  EXPECT_EQ(target.finish(target.send_read(0, 1)), EIO);
}

TEST_F(NbdExportTest, ACopyThatIsMarkedLostMidwayIsNotCompletedByItsRest) {
  for (const bool restarts : {false, true}) {
    ASSERT_TRUE(attach::write_guard(socket, attach::CopyState::awaited));
    {
      Client target(loop, socket);
      EXPECT_EQ(target.write(0, "a"), 0);
      ASSERT_TRUE(attach::mark_copy_lost(socket));
      for (uint64_t offset = 1; offset < 4; ++offset) EXPECT_EQ(target.write(offset, "b"), 0);
    }
    if (restarts) {
      served.reset();
      served = NbdExport::open(loop, space.backend(), mode, borrowed, socket, 1h).value();
    }
    Client target(loop, socket);
    EXPECT_EQ(target.finish(nbd_aio_zero(target.nbd(), 64 * kMiB - 4, 4, {}, 0)), 0);
    EXPECT_EQ(attach::read_guard(socket), attach::CopyState::incomplete);
    EXPECT_EQ(target.write(0, "c"), 0);
    EXPECT_EQ(attach::read_guard(socket), attach::CopyState::complete);
  }
}

TEST_F(NbdExportTest, NorIsOneThatMadeTooManyPieces) {
  ASSERT_TRUE(attach::write_guard(socket, attach::CopyState::awaited));
  Client target(loop, socket);
  constexpr uint64_t kLast = 2 * tuning::kNbdMaxCopiedRanges * kPageSize;
  for (uint64_t offset = 0; offset < kLast; offset += 2 * kPageSize)
    ASSERT_EQ(target.finish(nbd_aio_zero(target.nbd(), kPageSize, offset, {}, 0)), 0);
  EXPECT_EQ(target.write(kLast, "a"), EIO);
  EXPECT_EQ(target.finish(nbd_aio_zero(target.nbd(), kLast, 0, {}, 0)), 0);
  EXPECT_EQ(target.finish(nbd_aio_zero(target.nbd(), 64 * kMiB - kLast - 1, kLast + 1, {}, 0)), 0);
  EXPECT_EQ(target.finish(target.send_read(kLast, 1)), EIO);
}

TEST_F(NbdExportTest, ACompleteCopyIsIncompleteAgainAfterARefusalUntilItsGuestHasArrived) {
  ASSERT_TRUE(attach::write_guard(socket, attach::CopyState::awaited));
  Fd guard(::open(attach::guard_path(socket).c_str(), O_RDONLY | O_CLOEXEC));
  ASSERT_TRUE(attach::mark_arriving(guard));
  const auto restart = [&] {
    served.reset();
    served = NbdExport::open(loop, space.backend(), mode, borrowed, socket, 10ms).value();
  };
  const auto refuse_a_write = [&] {
    space.held = {0};
    EXPECT_EQ(Client(loop, socket).write(0, Bytes(kPageSize, 'a')), ENOSPC);
    release();
  };
  {
    Client target(loop, socket);
    EXPECT_EQ(target.finish(nbd_aio_zero(target.nbd(), 64 * kMiB, 0, {}, 0)), 0);
  }
  restart();
  refuse_a_write();
  EXPECT_EQ(attach::read_guard(socket), attach::CopyState::incomplete);

  restart();
  EXPECT_EQ(Client(loop, socket).write(kPageSize, "b"), 0);
  EXPECT_EQ(attach::read_guard(socket), attach::CopyState::incomplete);
  EXPECT_EQ(Client(loop, socket).write(0, Bytes(kPageSize, 'c')), 0);
  EXPECT_EQ(attach::read_guard(socket), attach::CopyState::complete);

  guard = Fd();
  refuse_a_write();
  EXPECT_EQ(Client(loop, socket).read(0, 1), "c");
}

TEST_F(NbdExportTest, CarriesOnAfterRequestsOutOfRange) {
  EXPECT_EQ(client.write(64 * kMiB - 1, Bytes(kMiB, 'a')), ENOSPC);
  EXPECT_EQ(client.finish(client.send_read(64 * kMiB, 1)), EINVAL);
  EXPECT_EQ(client.read(64 * kMiB - 1, 1), Bytes(1, '\0'));
}

TEST_F(NbdExportTest, WritesOfAClosedConnectionNeverLandLate) {
  space.held = {0};
  {
    // More than a session takes on at once, so that the last stay unread in the socket.
    Client old(loop, socket);
    for (int i = 0; i < 526; ++i) old.send_write(0, Bytes(kPageSize, 'o'));
    old.send_write(kPageSize, Bytes(kPageSize, 'o'));
    while (space.changing.empty() ||
           borrowed < tuning::kNbdMaxBudgetBytes - tuning::kNbdReservedChangeBytes)
      old.step();
    for (int i = 0; i < 2000; ++i) old.step();
  }
  EXPECT_EQ(client.write(kPageSize, Bytes(kPageSize, 'n')), 0);
  release();
  EXPECT_EQ(client.write(0, Bytes(kPageSize, 'n')), 0);
  loop.run(loop.sleep(100ms));
  EXPECT_TRUE(client.read(0, 2 * kPageSize) == Bytes(2 * kPageSize, 'n'));
}

TEST_F(NbdExportTest, AClientThatTakesNoRepliesHoldsUpNobody) {
  Client stuck(loop, socket);
  for (int i = 0; i < 2; ++i) stuck.send_read(0, 8 * kMiB);
  loop.run(loop.sleep(20ms));
  EXPECT_EQ(client.write(0, "a"), 0);
  EXPECT_EQ(client.read(0, 8 * kMiB)[0], 'a');
}

TEST_F(NbdExportTest, HeldWritesShareOneBoundAndLeaveOthersTheirOwn) {
  space.held = {0};
  std::list<Client> floods;
  while (floods.size() < 4) {
    Client& flood = floods.emplace_back(loop, socket);
    for (int i = 0; i < 64; ++i) flood.send_write(0, Bytes(64 * kKiB, 'f'));
    for (int i = 0; i < 500; ++i) flood.step();
  }
  for (const Time end = loop.now() + 60s;
       borrowed <= tuning::kNbdMaxBorrowedBytes - kMiB && loop.now() < end;) {
    for (Client& flood : floods) flood.step();
  }
  EXPECT_GT(borrowed, tuning::kNbdMaxBorrowedBytes - kMiB);
  EXPECT_LE(borrowed, tuning::kNbdMaxBorrowedBytes);
  EXPECT_EQ(client.write(kMiB, Bytes(kMiB, 'a')), 0);
  EXPECT_TRUE(client.read(kMiB, kMiB) == Bytes(kMiB, 'a'));
  served.reset();
  EXPECT_EQ(borrowed, 0);
}

TEST_F(NbdExportTest, ServesLongRequestsWithoutBorrowing) {
  borrowed = tuning::kNbdMaxBorrowedBytes;
  Bytes data(3 * kMiB, '\0');
  for (size_t i = 0; i < data.size(); ++i) data[i] = static_cast<char>(i % 251);
  EXPECT_EQ(client.write(5, data), 0);
  const int64_t long_read = client.send_read(0, 16 * kMiB);
  EXPECT_EQ(client.write(20 * kMiB, "a"), 0);
  EXPECT_EQ(client.finish(long_read), 0);
  EXPECT_TRUE(client.read(5, data.size()) == data);
  space.lost = {700};
  EXPECT_EQ(client.finish(client.send_read(0, 3 * kMiB)), EIO);
}

TEST_F(NbdExportTest, ReadsGiveUpTheirBuffersWhenThePoolFailsUnderThem) {
  for (const bool is_noticed : {true, false}) {
    EXPECT_EQ(client.write(0, "pool"), 0);
    space.set_unreachable({0});
    space.reports_unreachable = false;
    std::vector<int64_t> waiting;
    while (waiting.size() < 6) waiting.push_back(client.send_read(0, kMiB));
    for (const uint64_t before = space.swap_ins; space.swap_ins == before;) client.step();
    for (int i = 0; i < 100; ++i) client.step();
    space.reports_unreachable = is_noticed;
    EXPECT_EQ(client.write(8 * kMiB, "local"), 0);
    EXPECT_EQ(client.read(8 * kMiB, 5), "local");
    release();
    for (const int64_t read : waiting) EXPECT_EQ(client.finish(read), 0);
  }
}

TEST_F(NbdExportTest, ASlowReadThatMakesProgressIsNotStartedAgain) {
  space.verify_time = 20ms;  // For each of 128 chunks, which is longer than a stuck read is given.
  EXPECT_EQ(client.finish(client.send_read(0, 8 * kMiB)), 0);
  EXPECT_EQ(space.swap_ins, 2 * (8 * kMiB / kPageSize)) << "once to verify, and once to send";
}

TEST_F(NbdExportTest, NorIsOneThatQueuesForASlowDevice) {
  space.device_time = 30ms;
  std::vector<int64_t> reads;
  while (reads.size() < 100) reads.push_back(client.send_read(reads.size() * kPageSize, kPageSize));
  for (const int64_t read : reads) EXPECT_EQ(client.finish(read), 0);
  EXPECT_EQ(space.swap_ins, reads.size());
}

TEST_F(NbdExportTest, EndsItsTasksWhenDestroyed) {
  space.held = {0};
  const int64_t held = client.send_write(0, "a");
  while (space.changing.empty()) client.step();
  served.reset();
  EXPECT_TRUE(space.changing.empty());
  EXPECT_NE(client.finish(held), 0);
}

}  // namespace
}  // namespace tierswap
