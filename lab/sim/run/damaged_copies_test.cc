// Among three pool nodes, no copy of a segment is whole, and no node can mend another's.
#include <gtest/gtest.h>

#include "format/plain.h"
#include "format/segment.h"
#include "sim/health.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

class DamagedCopies : public testing::Test, protected Script {
 protected:
  struct Copy {
    PoolServer* server;
    uint64_t offset;
  };

  explicit DamagedCopies(double overbook = 1) : Script(1, overbook) {}

  PageLocation place_of(PageNo page) { return host.shard().location_of(vm().model.id(), page); }
  Bytes header_of(PageNo page) { return Bytes(view_of(page)) + Bytes(view_of(vm().model.id())); }
  static Bytes image_of(PoolServer& server) {
    return server.computer().disk.durable().read(0, server.computer().disk.size());
  }

  std::vector<Copy> copies_of(PageNo page) {
    std::vector<Copy> copies;
    for (PoolServer* server : cluster.pool()) {
      const uint64_t offset = image_of(*server).find(header_of(page));
      if (offset != Bytes::npos) copies.push_back({server, offset});
    }
    return copies;
  }

  std::map<SegmentHandle, std::vector<PageNo>> pages_by_segment() {
    std::map<SegmentHandle, std::vector<PageNo>> segments;
    for (const PageNo page : pages_where(&PageLocation::in_pool))
      segments[place_of(page).segment()].push_back(page);
    return segments;
  }

  // Whether its record begins well within a block, and no freed space has a third copy of it.
  bool shares_a_block(PageNo page) {
    const uint32_t within = place_of(page).offset() % kBlockSize;
    return within >= kSectorSize && within < kBlockSize - kSectorSize &&
           copies_of(page).size() == 2;
  }

  std::vector<PageNo> pages_that_share_blocks_in_one_segment() {
    std::vector<PageNo> most;
    for (auto [segment, pages] : pages_by_segment()) {
      std::erase_if(pages, [this](PageNo page) { return !shares_a_block(page); });
      if (pages.size() > most.size()) most = pages;
    }
    std::ranges::sort(most, {}, [this](PageNo page) { return place_of(page).offset(); });
    return most;
  }

  void flip_bit(const Copy& copy, int64_t from_record) {
    copy.server->computer().disk.flip_bit(copy.offset + from_record);
    cluster.note_bad_sector(*copy.server);
  }
  // In so many places that no node could guess which bytes to take from the other copy.
  void spoil_record_before(const Copy& copy) {
    for (int64_t place = -20; place > -440; place -= 3) flip_bit(copy, place);
  }
  // One copy loses this page's record, and the other the record before it.
  void damage_differently(PageNo page) {
    const std::vector<Copy> copies = copies_of(page);
    flip_bit(copies[0], 100);
    spoil_record_before(copies[1]);
  }

  void expect_to_survive_any_disk() {
    ASSERT_EQ(health_problem(cluster), "");
    for (PoolServer* server : cluster.pool()) {
      replace_disk(*server);
      heal();
      for (const PageNo page : pages_where(&PageLocation::in_pool))
        ASSERT_TRUE(world.run(vm().space()->swap_in(page, Need::read))) << page;
    }
  }
};

TEST_F(DamagedCopies, TwoWithDifferentBadBytesInOneBlockAreWrittenAnew) {
  damage_differently(pages_that_share_blocks_in_one_segment().at(0));
  world.run_for(80s);
  expect_to_survive_any_disk();
}

TEST_F(DamagedCopies, MendingThemOnAnEmptyDiskCostsNoPageOfTheDiskThatComesBack) {
  const PageNo page = pages_that_share_blocks_in_one_segment().at(0);
  const auto start_on = [this](Image disk) {
    host.lose_power();
    Image taken = host.computer().disk.durable();
    host.computer().disk.restore(std::move(disk));
    host.disk_was_swapped = true;
    host.start();
    heal();
    return taken;
  };
  Image real = start_on({});
  damage_differently(page);
  world.run_for(80s);
  start_on(std::move(real));
  read_everything();
}

TEST_F(DamagedCopies, ARecordThatBothHaveLostHoldsNoOtherBack) {
  const std::vector<PageNo> pages = pages_that_share_blocks_in_one_segment();
  ASSERT_GE(pages.size(), 2);
  const PageNo lost = pages.back();
  const SegmentHandle segment = place_of(lost).segment();
  damage_differently(pages.front());
  for (const Copy& copy : copies_of(lost)) flip_bit(copy, 200);
  world.run_for(80s);
  EXPECT_EQ(pages_by_segment()[segment], std::vector{lost});
  ASSERT_TRUE(free(lost));
  world.run_for(5s);
  expect_to_survive_any_disk();
}

// The third node might have a whole copy, so no read of one ends as lost.
TEST_F(DamagedCopies, ANodeThatIsDownHoldsNoGoodRecordBack) {
  const std::vector<PageNo> pages = pages_that_share_blocks_in_one_segment();
  ASSERT_GE(pages.size(), 2);
  const PageNo lost = pages.back();
  const SegmentHandle segment = place_of(lost).segment();
  const std::vector<Copy> copies = copies_of(lost);
  // Two nodes must have room to write the records anew, however large the segment is.
  for (const auto& [other, its_pages] : pages_by_segment()) {
    if (other == segment || std::to_underlying(other) % 4 != 0) continue;
    for (const PageNo page : its_pages) ASSERT_TRUE(free(page));
  }
  for (PoolServer* server : cluster.pool()) {
    if (server != copies[0].server && server != copies[1].server) server->kill();
  }
  damage_differently(pages.front());
  for (const Copy& copy : copies) copy.server->computer().disk.make_unreadable(copy.offset + 1024);
  world.run_for(120s);
  EXPECT_EQ(pages_by_segment()[segment], std::vector{lost});
}

TEST_F(DamagedCopies, TheyAreMendedWhileTheirHostIsDown) {
  const std::vector<Copy> copies = copies_of(pages_that_share_blocks_in_one_segment().at(0));
  flip_bit(copies[0], 100);
  flip_bit(copies[1], -100);
  host.kill();
  world.run_for(120s);
  for (PoolServer* server : cluster.pool()) EXPECT_EQ(server->status().single_copy_bytes(), 0);
  host.start();
  heal();
  expect_to_survive_any_disk();
}

TEST_F(DamagedCopies, SoAreTwoThatAreAlsoWrongInTheSameByte) {
  const PageNo page = pages_that_share_blocks_in_one_segment().at(0);
  const std::vector<Copy> copies = copies_of(page);
  damage_differently(page);
  for (const Copy& copy : copies) flip_bit(copy, 200);
  host.kill();
  world.run_for(120s);
  for (PoolServer* server : cluster.pool())
    EXPECT_EQ(server->status().single_copy_bytes(), 0) << "it has segments with one copy";
}

// The host stays down until every disk has been lost in turn. Only one record was bad in both.
TEST_F(DamagedCopies, TheGoodRecordsOfBothOutlastEveryDiskWhileTheirHostIsDown) {
  const PageNo lost = pages_that_share_blocks_in_one_segment().at(0);
  const std::vector<Copy> copies = copies_of(lost);
  const std::vector<PageNo> pages = pages_where(&PageLocation::in_pool);
  damage_differently(lost);
  for (const Copy& copy : copies) flip_bit(copy, 200);
  host.kill();
  world.run_for(120s);
  copies[1].server->lose_power();
  copies[1].server->start();
  for (PoolServer* server : {copies[0].server, copies[1].server, &node(0), &node(1), &node(2)}) {
    world.run_for(20s);
    for (PoolServer* each : cluster.pool()) ASSERT_EQ(each->status().single_copy_bytes(), 0);
    replace_disk(*server);
  }
  host.start();
  ASSERT_TRUE(host_comes_back());
  world.run_for(20s);
  for (const PageNo page : pages)
    EXPECT_EQ(world.run(vm().space()->swap_in(page, Need::read)).has_value(), page != lost) << page;
}

TEST_F(DamagedCopies, TheyAreWrittenAnewAlthoughTheirHostKeepsCrashing) {
  damage_differently(pages_that_share_blocks_in_one_segment().at(0));
  for (Duration up = 1s; up < 15s; up += 1013ms) {
    world.run_for(up);
    host.lose_power();
    host.start();
  }
  world.run_for(20s);
  expect_to_survive_any_disk();
}

TEST_F(DamagedCopies, ADrainEndsOnceTheLostPagesAreFreed) {
  const PageNo lost = pages_that_share_blocks_in_one_segment().at(0);
  const std::vector<Copy> copies = copies_of(lost);
  cluster.add_pool_node().start();
  flip_bit(copies[0], 100);
  replace_disk(*copies[1].server);
  heal();

  PoolServer& leaving = *copies[0].server;
  const pb::PoolMember member =
      world.run(cluster.registry.pool_members())->at(std::to_underlying(leaving.options().id));
  leaving.draining = true;
  ASSERT_TRUE(world.run(cluster.registry.put_draining(member)));
  world.run_for(30s);
  ASSERT_EQ(leaving.status().state(), pb::PoolMember::DRAINING);
  ASSERT_TRUE(free(lost));
  world.run_for(30s);
  EXPECT_EQ(leaving.status().state(), pb::PoolMember::LEFT);
}

// The host's disk stands still in the middle of a demotion, so the page tables show none of the
// segment's pages when they are first searched.
TEST_F(DamagedCopies, PagesThatWereStillDepartingLeaveASegmentThatHasNoSummary) {
  Disk& disk = host.computer().disk;
  const Duration usual_latency = disk.write_latency;
  const auto observer = world.fabric.on_send;
  Bytes summary;
  world.fabric.on_send = [&](const Port& from, const Port& to, ByteView message) {
    observer(from, to, message);
    pb::Request request;
    if (&from != &host.computer().port || !request.ParseFromString(Bytes(message))) return;
    if (const pb::PutSegment& put = request.put_segment(); summary.empty() && put.slots() > 0)
      summary = put.data().substr(put.data().size() - summary_bytes(put.slots()));
    if (!summary.empty() && request.record_ledger().has_catalog()) disk.write_latency = 100s;
  };
  for (const PageNo page : pages_where(&PageLocation::in_pool)) {
    if (!summary.empty()) break;
    ASSERT_TRUE(world.run(write(page)));
    world.run_for(50ms);
  }
  world.fabric.on_send = observer;
  ASSERT_EQ(std::exchange(disk.write_latency, usual_latency), 100s);

  const auto segments_before = pages_by_segment();
  for (PoolServer* server : cluster.pool()) {
    const uint64_t offset = image_of(*server).find(summary.substr(0, summary_bytes(1)));
    if (offset != Bytes::npos) flip_bit({server, offset}, 0);
  }
  const auto damaged_copies = [this] {
    uint64_t count = 0;
    for (PoolServer* server : cluster.pool()) count += server->status().damaged_segments();
    return count;
  };
  world.run_for(90s);
  ASSERT_GE(damaged_copies(), 2);
  ASSERT_EQ(pages_by_segment(), segments_before);
  world.run_for(150s);
  EXPECT_EQ(damaged_copies(), 0);
  expect_to_survive_any_disk();
}

// No segment can be compacted while it has a lost page, so only refills can use its dead space.
struct LostPagesInAFullPool : DamagedCopies {
  LostPagesInAFullPool() : DamagedCopies(4) {}

  // Each segment loses its first or its last record. Returns the pages that were overwritten.
  std::vector<PageNo> overwrite_most_others(bool loses_last) {
    std::vector<PageNo> others;
    for (auto [segment, pages] : pages_by_segment()) {
      std::ranges::sort(pages, {}, [this](PageNo page) { return place_of(page).offset(); });
      if (loses_last) std::ranges::reverse(pages);
      const uint32_t within = loses_last ? place_of(pages.front()).length() - 60 : 100;
      for (const Copy& copy : copies_of(pages.front())) flip_bit(copy, within);
      others.insert(others.end(), pages.begin() + 1, pages.end());
    }
    world.run_for(80s);
    std::vector<PageNo> kept;
    for (size_t i = 0; const PageNo page : others) {
      if (i++ % 4 == 0) {
        EXPECT_TRUE(free(page));
      } else {
        kept.push_back(page);
      }
    }
    const auto is_taken = [this](PageNo page) { return world.run(write(page, 10s)).has_value(); };
    EXPECT_TRUE(std::ranges::all_of(kept, is_taken)) << "an overwrite was refused";
    return kept;
  }
};

TEST_F(LostPagesInAFullPool, KeepNoOtherPageFromBeingOverwritten) {
  const std::vector<PageNo> pages = overwrite_most_others(false);
  world.run_for(10s);
  for (PoolServer* server : cluster.pool()) EXPECT_EQ(server->status().single_copy_bytes(), 0);
  replace_disk(node(0));
  world.run_for(20s);
  for (const PageNo page : pages)
    ASSERT_TRUE(world.run(vm().space()->swap_in(page, Need::read))) << page;
}

TEST_F(LostPagesInAFullPool, NorIfTheyLieBesideTheSummaries) {
  expect_known_bug("N812", "an overwrite was refused", [this] { overwrite_most_others(true); });
}

// One node goes back to the middle of a refill, so its copy has zeros for the new record and slot.
class HalfRefilledCopy : public DamagedCopies {
 protected:
  struct Write {
    PoolServer* server;
    Bytes data;
    Image disk_before;
  };

  // The tiers are full, so each new page makes another go into a gap.
  HalfRefilledCopy() : DamagedCopies(4) {
    const std::vector<PageNo> local = pages_where(&PageLocation::is_local);
    const std::vector<PageNo> unwritten = pages_where(&PageLocation::is_zero);
    const auto segments = pages_by_segment();
    for (PoolServer* server : cluster.pool()) {
      server->computer().disk.on_write = [this, server](const NvmWrite& write) {
        writes.push_back({server, Bytes(write.data), server->computer().disk.durable()});
      };
    }
    for (size_t i = 0; const auto& [segment, pages] : segments) {
      if (pages.size() < 3) continue;
      EXPECT_TRUE(free(pages[pages.size() / 2]));
      std::ignore = world.run(write(unwritten.at(i++)));
    }
    note_pages_settled_in_pool();
    for (PoolServer* server : cluster.pool()) server->computer().disk.on_write = nullptr;
    std::ranges::copy_if(local, std::back_inserter(refilled), [&](PageNo page) {
      return place_of(page).in_pool() && segments.contains(place_of(page).segment()) &&
             shares_a_block(page);
    });
  }

  void SetUp() override {
    ASSERT_FALSE(refilled.empty());
    for (const PageNo other : pages_where(&PageLocation::in_pool)) {
      if (place_of(other).segment() != place_of(page()).segment()) ASSERT_TRUE(free(other));
    }
    copies = copies_of(page());
    if (copies.size() == 3) ASSERT_NO_FATAL_FAILURE(leave_out_freed_copy());
    ASSERT_EQ(copies.size(), 2);
    // The second must be one that was refilled. One that has moved got the record later.
    if (last_write_to(copies[0]) < last_write_to(copies[1])) std::swap(copies[0], copies[1]);
  }

  // The frees may make the pool move one copy, whose bytes then stay in freed space.
  void leave_out_freed_copy() {
    uint64_t live_bytes = 0;
    for (const PageNo it : pages_where(&PageLocation::in_pool)) {
      if (place_of(it).segment() == place_of(page()).segment()) live_bytes += place_of(it).length();
    }
    const auto lacks_it = [&](PoolServer* it) { return it->usage_of(0).used_bytes() < live_bytes; };
    ASSERT_TRUE(world.run_until([&] { return std::ranges::any_of(cluster.pool(), lacks_it); }, 5s));
    std::erase_if(copies, [&](const Copy& copy) { return lacks_it(copy.server); });
  }

  PageNo page() const { return refilled.front(); }

  // The record's place in `writes`, or their end. Earlier ones were uploads that were given up.
  size_t last_write_to(const Copy& copy) {
    for (size_t i = writes.size(); i-- > 0;) {
      if (writes[i].server == copy.server && writes[i].data.contains(header_of(page()))) return i;
    }
    return writes.size();
  }

  void restart_in_the_middle_of_refill() {
    const size_t refill = last_write_to(copies[1]);
    ASSERT_NE(refill, writes.size());
    replace_disk(*copies[1].server, writes[refill].disk_before);
  }
  void undo_second_half_of_refill() {
    ASSERT_NO_FATAL_FAILURE(restart_in_the_middle_of_refill());
    world.run_for(30s);
  }

  std::vector<Write> writes;
  std::vector<PageNo> refilled;
  std::vector<Copy> copies;
};

TEST_F(HalfRefilledCopy, ARecordThatOnlyItHasGetsTwoCopies) {
  spoil_record_before(copies[0]);
  undo_second_half_of_refill();
  expect_to_survive_any_disk();
}

TEST_F(HalfRefilledCopy, BothGetTwoCopiesWhileTheirHostIsDown) {
  spoil_record_before(copies[0]);
  host.kill();
  undo_second_half_of_refill();
  world.run_for(120s);
  for (PoolServer* server : cluster.pool()) EXPECT_EQ(server->status().single_copy_bytes(), 0);
  host.start();
  heal();
  expect_to_survive_any_disk();
}

TEST_F(HalfRefilledCopy, ARecordThatOnlyItHasOutlastsItsDiskAlthoughTheNewOneIsLost) {
  const std::vector<PageNo> pages = pages_where(&PageLocation::in_pool);
  flip_bit(copies[0], 100);
  spoil_record_before(copies[0]);
  host.kill();
  undo_second_half_of_refill();
  world.run_for(120s);
  replace_disk(*copies[1].server);
  host.start();
  ASSERT_TRUE(host_comes_back());
  for (const PageNo it : pages)
    EXPECT_EQ(world.run(vm().space()->swap_in(it, Need::read)).has_value(), it != page()) << it;
}

// With the third node down, the pool is as one of two.
TEST_F(HalfRefilledCopy, ItIsReplacedWhileItsHostIsDownAlthoughTheNewRecordIsLost) {
  for (PoolServer* server : cluster.pool()) {
    if (server != copies[0].server && server != copies[1].server) server->kill();
  }
  flip_bit(copies[0], 100);
  host.kill();
  undo_second_half_of_refill();
  world.run_for(40s);
  EXPECT_EQ(copies[0].server->status().single_copy_bytes(), 0) << "it has segments with one copy";
}

TEST_F(HalfRefilledCopy, TheNewRecordGetsTwoCopiesAlthoughNoNodeHasItsSlot) {
  const Bytes slot_end = Bytes(view_of(page())) + Bytes(view_of(place_of(page()).offset()));
  const uint64_t slot = image_of(*copies[0].server).find(slot_end);
  ASSERT_NE(slot, Bytes::npos);
  copies[0].server->computer().disk.make_unreadable(slot);
  cluster.note_bad_sector(*copies[0].server);
  undo_second_half_of_refill();
  expect_to_survive_any_disk();
}

TEST_F(HalfRefilledCopy, ItStaysWhileARecordThatOnlyItHasIsMisread) {
  spoil_record_before(copies[0]);
  Disk& disk = copies[1].server->computer().disk;
  const uint64_t before = copies[1].offset - 100;
  disk.on_read = [&](uint64_t, uint64_t) { disk.misread(before, Disk::Misread::wrong_bytes); };
  undo_second_half_of_refill();
  disk.on_read = nullptr;
  disk.read_right_again(before);
  world.run_for(30s);
  expect_to_survive_any_disk();
}

// The rescue leaves one page in the segment. That is freed while the host awaits the summary of the
// outdated copy.
TEST_F(HalfRefilledCopy, ItsHostOutlivesASegmentThatIsRetiredDuringARead) {
  const SegmentHandle segment = place_of(page()).segment();
  spoil_record_before(copies[0]);
  Computer& outdated = copies[1].server->computer();
  outdated.disk.on_read = [&](uint64_t, uint64_t) {
    outdated.disk.misread(copies[1].offset - 100, Disk::Misread::wrong_bytes);
  };
  bool is_delayed = false;
  outdated.port.tamper = [&](bool is_reply, Bytes& message) {
    pb::Reply reply;
    outdated.port.extra_latency = 0s;
    if (is_delayed || !is_reply || !reply.ParseFromString(message) || !reply.has_data()) return;
    is_delayed = pages_by_segment()[segment].size() == 1;
    if (is_delayed) outdated.port.extra_latency = 20ms;
  };
  restart_in_the_middle_of_refill();
  ASSERT_TRUE(world.run_until([&] { return is_delayed; }, 30s));
  ASSERT_TRUE(free(pages_by_segment()[segment].at(0)));
  world.run_for(10s);
  outdated.disk.on_read = nullptr;
  outdated.port.tamper = nullptr;
  expect_to_survive_any_disk();
}

TEST_F(HalfRefilledCopy, ItStaysAlsoIfDamageHasTurnedThatRecordsSlotIntoZeros) {
  const std::vector<PageNo> pages = pages_where(&PageLocation::in_pool);
  const auto before = std::ranges::find_if(pages, [this](PageNo it) {
    return place_of(it).offset() + place_of(it).length() == place_of(page()).offset();
  });
  ASSERT_NE(before, pages.end());
  const Bytes slot_end = Bytes(view_of(*before)) + Bytes(view_of(place_of(*before).offset()));
  const auto slot_on = [&](const Copy& copy) {
    return image_of(*copy.server).find(slot_end) - offsetof(SlotSummary, page);
  };
  for (Write& write : writes) {
    if (write.server == copies[1].server && write.data.contains(header_of(page())))
      write.disk_before.write(slot_on(copies[1]), Bytes(summary_bytes(1), '\0'));
  }
  copies[0].server->computer().disk.flip_bit(slot_on(copies[0]));
  spoil_record_before(copies[0]);
  Disk& disk = copies[1].server->computer().disk;
  const uint64_t misread = copies[1].offset - 100;
  disk.on_read = [&](uint64_t, uint64_t) { disk.misread(misread, Disk::Misread::wrong_bytes); };
  undo_second_half_of_refill();
  disk.on_read = nullptr;
  disk.read_right_again(misread);
  world.run_for(30s);
  EXPECT_TRUE(world.run(vm().space()->swap_in(*before, Need::read)));
}

TEST_F(HalfRefilledCopy, ItGoesAlthoughTheNewRecordIsLost) {
  flip_bit(copies[0], 100);
  spoil_record_before(copies[0]);
  undo_second_half_of_refill();
  EXPECT_EQ(pages_by_segment()[place_of(page()).segment()], std::vector{page()});
  EXPECT_EQ(health_problem(cluster), "");
  heal_and_read();
}

}  // namespace
}  // namespace tierswap::sim
