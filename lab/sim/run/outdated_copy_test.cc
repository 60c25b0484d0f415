// A node's copy of a segment has missed a refill, and no intact later copy can replace it.
#include <gtest/gtest.h>

#include "format/plain.h"
#include "sim/health.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct AfterRefills : Script {
  // The tiers are full, so each new page makes another go into a gap.
  explicit AfterRefills(uint64_t seed) : Script(seed, 4) {
    for (PoolServer* server : cluster.pool()) old_disks[server] = server->computer().disk.durable();
    const std::vector<PageNo> local = pages_where(&PageLocation::is_local);
    const std::vector<PageNo> unwritten = pages_where(&PageLocation::is_zero);
    std::map<SegmentHandle, std::vector<PageNo>> segments;
    for (const PageNo page : pages_where(&PageLocation::in_pool))
      segments[place_of(page).segment()].push_back(page);
    for (size_t i = 0; const auto& [segment, pages] : segments) {
      if (pages.size() < 2) continue;
      EXPECT_TRUE(free(pages[pages.size() - 2]));
      std::ignore = world.run(write(unwritten.at(i++)));
    }
    note_pages_settled_in_pool();
    std::ranges::copy_if(local, std::back_inserter(refilled), [&](PageNo page) {
      return place_of(page).in_pool() && segments.contains(place_of(page).segment());
    });
  }

  PageLocation place_of(PageNo page) { return host.shard().location_of(vm().model.id(), page); }

  // Each node that has the page's record, and where on its disk.
  std::vector<std::pair<PoolServer*, uint64_t>> copies_of(PageNo page) {
    const Bytes header = Bytes(view_of(page)) + Bytes(view_of(vm().model.id()));
    std::vector<std::pair<PoolServer*, uint64_t>> copies;
    for (PoolServer* server : cluster.pool()) {
      const Disk& disk = server->computer().disk;
      const uint64_t offset = disk.durable().read(0, disk.size()).find(header);
      if (offset != Bytes::npos) copies.emplace_back(server, offset);
    }
    return copies;
  }

  void leave_each_copy_a_record_of_its_own(int& played);
  void take_every_pool_disk_back();

  std::map<PoolServer*, Image> old_disks;
  std::vector<PageNo> refilled;
};

// One block has the end of an old record, and the start of a refilled one. The old record goes bad
// in the later copy, so each copy has a record that the other lacks.
void AfterRefills::leave_each_copy_a_record_of_its_own(int& played) {
  // The search is of raw bytes, so it may also match freed space on a third disk.
  ASSERT_FALSE(refilled.empty());
  std::erase_if(refilled, [&](PageNo page) {
    return place_of(page).offset() % kBlockSize < kSectorSize || copies_of(page).size() > 2;
  });
  if (refilled.empty()) return;
  const auto copies = copies_of(refilled.front());
  ASSERT_EQ(copies.size(), 2);
  const SegmentHandle segment = place_of(refilled.front()).segment();
  for (const PageNo page : pages_where(&PageLocation::in_pool)) {
    if (place_of(page).segment() != segment) ASSERT_TRUE(free(page));
  }
  // Now and then the host moves the record meanwhile, which leaves nothing to damage.
  if (place_of(refilled.front()).segment() != segment) return;
  ++played;

  const auto [damaged, offset] = copies[0];
  PoolServer* outdated = copies[1].first;
  damaged->computer().disk.spoil(offset - offset % kBlockSize, kSectorSize, Damage::garbage);
  cluster.note_bad_sector(*damaged);
  replace_disk(*outdated, old_disks.at(outdated));
  world.run_for(20s);
  ASSERT_EQ(health_problem(cluster), "");
  heal_and_read();
  replace_disk(*outdated);
  heal_and_read();
}

// With about one seed in ten, no page depends on which copies the host drops. So it plays several.
TEST(OutdatedCopy, ARecordThatOnlyItHasGetsTwoCopiesAmongThreeNodes) {
  int played = 0;
  for (uint64_t seed = 1; seed <= 20 && played < 5; ++seed)
    AfterRefills(seed).leave_each_copy_a_record_of_its_own(played);
  EXPECT_EQ(played, 5);
}

// The refilled pages are then lost but still live, so their segments can never become empty.
void AfterRefills::take_every_pool_disk_back() {
  for (const auto& [server, image] : old_disks) server->lose_power();
  for (PoolServer* server : cluster.pool()) replace_disk(*server, old_disks.at(server));
  heal_and_read();
  uint64_t kept_bytes = 0;
  for (const PageNo page : pages_where(&PageLocation::in_pool)) {
    if (std::ranges::count(refilled, page) > 0) continue;
    if (page % 16 == 0) {
      kept_bytes += 2 * kMaxRecordBytes;
    } else {
      ASSERT_TRUE(free(page));
    }
  }
  world.run_for(20s);
  uint64_t used_bytes = 0;
  for (const PoolServer* server : cluster.pool()) used_bytes += server->status().used_bytes();
  EXPECT_LE(used_bytes, 3 * kept_bytes);
  heal_and_read();
}

TEST(OutdatedCopy, ItsGarbageIsReclaimedAfterEveryPoolDiskHasGoneBack) {
  AfterRefills(1).take_every_pool_disk_back();
}

}  // namespace
}  // namespace tierswap::sim
