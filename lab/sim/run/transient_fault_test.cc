// Data that only looks lost: each test makes it readable again, and expects every page back.
#include <gtest/gtest.h>

#include "base/rare_path.h"
#include "format/plain.h"
#include "host/store/local_log.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

constexpr auto kMisreads = {Disk::Misread::fails, Disk::Misread::wrong_bytes};

TEST(TransientFaults, AHostWithTheWrongSecretStopsWhetherItsDiskIsCurrentOrEmpty) {
  for (const bool disk_is_lost : {false, true}) {
    Script script;
    const size_t in_pool = script.pages_where(&PageLocation::in_pool).size();
    script.host.has_wrong_secret = true;
    script.host.kill();
    script.world.run_for(100ms);  // What it has sent may still reach etcd.
    const auto record = script.world.etcd.keys.at("disks/host/0");
    const auto& refusals = rare_paths()["host: the secret is wrong"];
    const uint64_t earlier = refusals;
    disk_is_lost ? script.replace_disk(script.host) : script.host.start();
    EXPECT_FALSE(script.host_comes_back());
    EXPECT_GT(refusals, earlier) << "it does not name the wrong secret";
    EXPECT_EQ(script.world.etcd.keys.at("disks/host/0"), record);
    script.host.has_wrong_secret = false;
    script.heal_and_read();
    EXPECT_EQ(script.pages_where(&PageLocation::in_pool).size(), in_pool);
  }
}

TEST(TransientFaults, ARunningHostPutsItsSecretsCheckValueBackIntoEtcd) {
  Script script;
  const std::string record = script.world.etcd.keys.extract("secrets/host/0").mapped();
  script.world.run_for(40s);
  EXPECT_EQ(script.world.etcd.keys["secrets/host/0"], record);
}

// Every extent gets a damaged record, so a log that set such extents aside would have no room left.
TEST(TransientFaults, DamagedLocalRecordsStayAndTheRoomAroundThemIsUsed) {
  for (const Disk::Misread how : kMisreads) {
    Script script;
    Disk& disk = script.host.computer().disk;
    const Extents extents(kMiB, host_extent_bytes(kMiB));
    std::map<PageNo, uint64_t> damaged;
    std::vector<PageNo> others;
    for (const PageNo page : script.pages_where(&PageLocation::is_local)) {
      const PageLocation place = script.host.shard().location_of(script.vm().model.id(), page);
      if (place.offset() == 0) {
        damaged[page] = extents.offset_of(place.extent());
        disk.misread(damaged[page], how);
      } else if (others.size() < 40) {
        others.push_back(page);
      }
    }
    ASSERT_GT(damaged.size(), 30);
    for (int round = 0; round < 20; ++round) EXPECT_EQ(script.write_all(others), others.size());

    EXPECT_GT(script.host.shard().status().corrupt_reads(), damaged.size() / 2);
    script.world.run_for(5s);
    const uint64_t at_rest = script.host.shard().status().nvm_written_bytes();
    script.world.run_for(20s);
    EXPECT_LT(script.host.shard().status().nvm_written_bytes() - at_rest, 64 * kKiB);

    script.host.lose_power();
    for (const auto& [page, offset] : damaged) disk.read_right_again(offset);
    script.heal_and_read();
  }
}

// One record is bad on both nodes. All others but one of its neighbours are freed.
TEST(TransientFaults, ADamagedPoolRecordPinsItsSegmentOnlyUntilItIsFreed) {
  for (const Disk::Misread how : kMisreads) {
    Script script;
    const auto location_of = [&](PageNo page) {
      return script.host.shard().location_of(script.vm().model.id(), page);
    };
    const std::vector<PageNo> in_pool = script.pages_where(&PageLocation::in_pool);
    std::map<SegmentHandle, std::map<uint32_t, PageNo>> by_offset;
    for (const PageNo page : in_pool)
      by_offset[location_of(page).segment()][location_of(page).offset()] = page;
    const auto fullest = std::ranges::max_element(by_offset, {}, [](const auto& it) {
                           return it.second.size();
                         })->second;
    const PageNo bad = fullest.begin()->second;
    const PageNo good = fullest.rbegin()->second;
    const PageLocation place = location_of(bad);
    const RecordHeader header{.page = bad, .vm = script.vm().model.id()};
    const ByteView page_and_vm = view_of(header).substr(offsetof(RecordHeader, page), 12);
    std::vector<std::pair<Disk*, uint64_t>> copies;
    for (PoolServer* server : script.cluster.pool()) {
      Disk& disk = server->computer().disk;
      const size_t at = disk.durable().read(0, disk.size()).find(page_and_vm);
      if (at != Bytes::npos) copies.emplace_back(&disk, at);
    }
    ASSERT_EQ(copies.size(), 2);
    for (const auto& [disk, at] : copies) disk->misread(at, how);
    for (const PageNo page : in_pool) {
      if (page != bad && page != good) ASSERT_TRUE(script.free(page));
    }
    script.world.run_for(30s);
    EXPECT_EQ(location_of(bad), place);
    ASSERT_TRUE(script.free(bad));
    script.world.run_for(30s);
    EXPECT_NE(location_of(good).segment(), place.segment());
    script.heal_and_read();
  }
}

// Reads wait for the first two nodes, and hear again and again that the third has no copy. Repair
// then gives it the only ones that survive, during a short outage of its disk.
TEST(TransientFaults, ANodesEarlierMissesDoNotCountAgainstACopyThatItGetsLater) {
  Script script;
  script.node(1).kill();
  script.world.fabric.cut(script.host.computer().port, script.node(0).computer().port);
  Scope readers;
  for (const PageNo page : script.pages_where(&PageLocation::in_pool)) {
    readers.spawn([](Script& run, PageNo wanted) -> Task<> {
      EXPECT_TRUE(co_await run.vm().space()->swap_in(wanted, Need::read));
    }(script, page));
  }
  script.world.run_for(9500ms);  // Until just before the repair, which shuns a failed disk.
  ASSERT_GT(readers.size(), 0);
  Disk& disk = script.node(2).computer().disk;
  disk.reads_fail = true;
  ASSERT_TRUE(script.world.run_until(
      [&] { return script.node(0).status().single_copy_bytes() == 0; }, 20s));
  script.world.fabric.mend_all();
  for (const size_t lost : {0, 1}) script.replace_disk(script.node(lost));
  script.world.run_for(1200ms);
  disk.reads_fail = false;
  EXPECT_TRUE(script.world.run_until([&] { return readers.size() == 0; }, 20s));
}

}  // namespace
}  // namespace tierswap::sim
