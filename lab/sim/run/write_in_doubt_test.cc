// The power fails during a commit, and at the next start some of the commit's data cannot be read.
// The seal tells whether it was acknowledged. If not, its pages are as before, at once.
#include <gtest/gtest.h>

#include "host/store/local_log.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

class WriteInDoubt : public testing::Test, protected Script {
 protected:
  using Tier = bool (PageLocation::*)() const;

  // One page is freed, so that the quota allows a write that has no former record.
  WriteInDoubt() {
    EXPECT_TRUE(free(pages_where(&PageLocation::is_local).back()));
    world.run_for(15s);
  }

  PageLocation location_of(PageNo page) { return host.shard().location_of(vm().model.id(), page); }

  // Writes the page, and cuts the power. The first sector that the record has to itself is then
  // unreadable. If it is torn, that sector keeps its former bytes, and the guest has had no answer.
  void write_and_lose_power(PageNo page, bool is_torn) {
    std::vector<NvmWrite> commit;
    disk.write_latency = 10ms;
    const auto on_write =
        std::exchange(disk.on_write, [&](const NvmWrite& write) { commit.push_back(write); });
    {
      Scope writing;
      writing.spawn([](Task<Result<>> task) -> Task<> {
        const Result<> written = co_await std::move(task);
        EXPECT_TRUE(written) << written.error().message;
      }(write(page)));
      while (writing.size() > 0 && (!is_torn || commit.empty())) world.run_for(100us);
    }
    ASSERT_FALSE(commit.empty());
    Image image = disk.durable();
    host.lose_power();
    disk.on_write = on_write;
    disk.write_latency = 50us;
    sector = commit.front().offset + kSectorSize;  // A commit's data comes before its frames.
    const Bytes before = image.read(sector, kSectorSize);
    for (const NvmWrite& write : commit) image.write(write.offset, write.data);
    image.write(sector, before);
    disk.restore(std::move(image));
    disk.misread(sector, Disk::Misread::fails);
  }

  void start_and_expect_an_error(PageNo page) {
    host.start();
    ASSERT_TRUE(host_comes_back());
    EXPECT_TRUE(failed_with(world.run(vm().space()->swap_in(page, Need::read)), Code::lost));
  }

  void start_and_expect_contents(PageNo page) {
    host.start();
    ASSERT_TRUE(host_comes_back());
    EXPECT_TRUE(world.run(vm().space()->swap_in(page, Need::read)));
  }

  // Every extent is cleaned, every segment is worth compacting, and the journal is rewritten.
  void rewrite_all_but(PageNo spared) {
    std::vector<PageNo> others = pages_where(&PageLocation::is_stored);
    std::erase(others, spared);
    for (int round = 0; round < 3; ++round) EXPECT_EQ(write_all(others), others.size());
    world.run_for(10s);
  }

  void expect_former_contents(Tier tier) {
    const PageNo page = pages_where(tier).front();
    write_and_lose_power(page, true);
    start_and_expect_contents(page);
    rewrite_all_but(page);
    host.lose_power();
    start_and_expect_contents(page);
    rewrite_all_but(page);
    disk.read_right_again(sector);
    EXPECT_TRUE(world.run(vm().space()->swap_in(page, Need::read)));
    rewrite_all_but(page);
    host.lose_power();
    heal_and_read();
    EXPECT_FALSE(vm().model.pages[page].may_be_lost());
  }

  Disk& disk = host.computer().disk;
  uint64_t sector = 0;
};

// This is the case of seed 7312928.
TEST_F(WriteInDoubt, ATornFirstWriteReadsAsZeros) {
  expect_former_contents(&PageLocation::is_zero);
}

TEST_F(WriteInDoubt, ATornOverwriteKeepsItsFormerLocalRecord) {
  expect_former_contents(&PageLocation::is_local);
}

TEST_F(WriteInDoubt, ATornOverwriteKeepsItsFormerPoolRecord) {
  expect_former_contents(&PageLocation::in_pool);
}

TEST_F(WriteInDoubt, TwoTornWritesInARowKeepTheRecordBeforeBoth) {
  const PageNo page = pages_where(&PageLocation::is_local).front();
  std::vector<uint64_t> sectors;
  for (int i = 0; i < 2; ++i) {
    write_and_lose_power(page, true);
    for (const uint64_t earlier : sectors) disk.misread(earlier, Disk::Misread::fails);
    sectors.push_back(sector);
    start_and_expect_contents(page);
  }
  rewrite_all_but(page);
  for (const uint64_t torn : sectors) disk.read_right_again(torn);
  heal_and_read();
  EXPECT_FALSE(vm().model.pages[page].may_be_lost());
}

// Each start gets a little further before the power fails again.
TEST_F(WriteInDoubt, AStartThatIsInterruptedDoesNotKeepATornWrite) {
  const PageNo page = pages_where(&PageLocation::is_local).front();
  write_and_lose_power(page, true);
  for (Duration uptime = 0us; !host.serving(); uptime += 50us) {
    host.lose_power();
    host.start();
    world.run_for(uptime);
  }
  disk.read_right_again(sector);
  heal_and_read();
}

// Nobody reads the page while its record is right. Later damage must not pass for a tear.
TEST_F(WriteInDoubt, AnAcknowledgedWriteNeverGoesBackOnceItsRecordHasBeenReadable) {
  const PageNo page = pages_where(&PageLocation::is_local).front();
  write_and_lose_power(page, false);
  start_and_expect_an_error(page);
  disk.read_right_again(sector);
  world.run_for(60s);
  disk.misread(sector, Disk::Misread::wrong_bytes);
  host.lose_power();
  start_and_expect_an_error(page);
  disk.read_right_again(sector);
  heal_and_read();
}

// The power loss itself decides what reaches the disk, so this takes several seeds.
TEST(TornWrite, ASectorThatGoesBadBeforeItIsReadAgainCostsNothing) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    Script script(seed);
    script.world.run_for(15s);
    Disk& disk = script.host.computer().disk;
    disk.write_latency = 10ms;
    const PageNo page = script.pages_where(&PageLocation::is_local).front();
    {
      Scope writing;
      writing.spawn(
          [](Task<Result<>> write) -> Task<> { co_await std::move(write); }(script.write(page)));
      script.world.run_for(5ms);
    }
    const uint64_t sector = disk.in_flight().front().front().offset + kSectorSize;
    disk.misread(sector, Disk::Misread::fails);
    script.host.lose_power();
    script.host.start();
    ASSERT_TRUE(script.host_comes_back());
    disk.read_right_again(sector);
    disk.make_unreadable(sector);
    script.heal_and_read();
    EXPECT_TRUE(script.world.run(script.vm().space()->swap_in(page, Need::read)));
  }
}

// The model objects if the page returns with the contents that the pool still has.
TEST_F(WriteInDoubt, ARecoveryDoesNotReturnTheFormerPoolRecord) {
  const PageNo page = pages_where(&PageLocation::in_pool).front();
  write_and_lose_power(page, false);
  start_and_expect_an_error(page);
  replace_disk(host);
  heal_and_read();
  EXPECT_TRUE(location_of(page).is_lost());
}

TEST_F(WriteInDoubt, AFreeGivesBackTheFormerRecordsRoom) {
  const PageNo page = pages_where(&PageLocation::in_pool).front();
  write_and_lose_power(page, true);
  start_and_expect_contents(page);
  const auto pool_bytes = [this] {
    world.run_for(10s);
    uint64_t used = 0;
    for (PoolServer* server : cluster.pool()) used += server->status().used_bytes();
    return used;
  };
  EXPECT_GT(pool_bytes(), 0);
  EXPECT_TRUE(location_of(page).in_pool());
  for (const PageNo each : pages_where(&PageLocation::is_stored)) ASSERT_TRUE(free(each));
  EXPECT_EQ(pool_bytes(), 0);
  disk.read_right_again(sector);
  heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
