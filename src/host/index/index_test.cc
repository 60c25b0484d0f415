#include "host/index/index.h"

#include <gtest/gtest.h>

#include <random>

#include "format/bitmap.h"
#include "host/index/changes.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

constexpr uint32_t kPages = 3000;
constexpr uint32_t kVms = 3;
constexpr uint32_t kExtents = 40;
constexpr uint32_t kSlots = 6;

struct IndexTest : testing::Test {
  ~IndexTest() override { computer.kill(); }

  Loop& boot() {
    computer.boot();
    return computer.machine().loop;
  }

  void apply(const pb::HostChange& change) {
    live.apply(log.emplace_back(change.SerializeAsString()));
  }

  void add_vm(uint64_t id) {
    pb::VmSpec spec;
    spec.set_id(id);
    spec.set_size_bytes(kPages * kPageSize);
    pb::HostChange change;
    tierswap::add_vm(change, spec, id == 1 ? PageLocation::lost() : PageLocation::zero());
    apply(change);
  }

  // Pages are placed in the segment that was added last, so its slots are used once each.
  PageEntry draw_entry(pb::HostChange& change) {
    const Version version{random()};
    if (random() % 8 == 0) return {};
    if (random() % 2 == 0) {
      return {version, PageLocation::local(ExtentId(random() % kExtents), 0, 64)};
    }
    const SegmentHandle handle{slots_used / kSlots + 1};
    if (slots_used % kSlots == 0) {
      add_segment(change, handle, {.name = {Epoch{1}, slots_used}, .bytes = 999, .slots = kSlots});
    }
    return {version, PageLocation::pool(handle, slots_used++ % kSlots, 0, 128)};
  }

  void change_something() {
    const VmId vm{1 + random() % kVms};
    const PageNo first = random() % (kPages - 8);
    const PageEntry former = live.find(vm)->table.get(first);
    pb::HostChange change;
    if (random() % 16 == 0) {
      change.mutable_cleared()->set_vm(std::to_underlying(vm));
      change.mutable_cleared()->set_first(first);
      change.mutable_cleared()->set_count(8);
    } else {
      for (PageNo page = first, end = first + 1 + random() % 8; page < end; ++page) {
        add_placed(change, vm, page, draw_entry(change));
      }
      if (former.location.is_stored() && random() % 16 == 0)
        add_fallback(change, {vm, first}, former);
    }
    apply(change);
  }

  void retire_empty_segments() {
    pb::HostChange change;
    for (const auto& [name, handle] : live.segments().by_name()) {
      if (live.segments().at(handle).live_bytes == 0 && name.count + kSlots <= slots_used)
        change.add_segments_retired(std::to_underlying(handle));
    }
    apply(change);
  }

  void expect_replay_to_agree() {
    Index replayed{computer.machine().loop, Bytes(32, 's'), *policy};
    replayed.begin_loading();
    for (const Bytes& change : log) replayed.apply(change);
    world.run(replayed.end_loading());

    EXPECT_EQ(replayed.fallbacks(), live.fallbacks());
    EXPECT_EQ(replayed.checkpoint_bytes(), live.checkpoint_bytes());
    for (const auto& [id, vm] : live.vms()) {
      const VmState& again = replayed.vms().at(id);
      EXPECT_EQ(again.local_pages, vm.local_pages);
      EXPECT_EQ(again.pool_pages, vm.pool_pages);
      EXPECT_EQ(again.contenders, vm.contenders);
      for (PageNo page = 0; page < kPages; ++page) {
        ASSERT_EQ(again.table.get(page), vm.table.get(page));
      }
    }
    for (uint32_t extent = 0; extent < kExtents; ++extent) {
      EXPECT_EQ(replayed.live_bytes(ExtentId{extent}), live.live_bytes(ExtentId{extent}));
    }
    ASSERT_EQ(replayed.segments().by_name(), live.segments().by_name());
    EXPECT_EQ(replayed.segments().live_bytes_by_holders(), live.segments().live_bytes_by_holders());
    for (const auto& [name, handle] : live.segments().by_name()) {
      const Segment& segment = live.segments().at(handle);
      const Segment& again = replayed.segments().at(handle);
      EXPECT_EQ(again.live_bytes, segment.live_bytes);
      EXPECT_EQ(again.current_sum, segment.current_sum);
      for (uint32_t slot = 0; slot < kSlots; ++slot) {
        ASSERT_EQ(test_bit(again.current, slot), test_bit(segment.current, slot));
      }
    }
  }

  sim::World world{1};
  sim::Computer computer{world, "host/0", kMiB};
  std::unique_ptr<Policy> policy = make_policy("naive");
  Index live{boot(), Bytes(32, 's'), *policy};
  std::minstd_rand random;
  std::vector<Bytes> log;
  uint32_t slots_used = 0;
};

TEST_F(IndexTest, IsRebuiltFromItsChangesOrFromACheckpointThatTheyInterrupt) {
  for (uint64_t id = 1; id <= kVms; ++id) add_vm(id);
  for (int i = 0; i < 8000; ++i) change_something();
  ASSERT_GT(live.segments().count(), 1500U);  // Enough for several pieces.
  expect_replay_to_agree();

  log.clear();
  live.begin_checkpoint();
  while (const std::optional<Bytes> piece = live.next_checkpoint_piece()) {
    log.push_back(*piece);
    for (int i = 0; i < 50; ++i) change_something();
    retire_empty_segments();
    live.begin_checkpoint();  // As after a restart.
    live.resume_checkpoint(*piece);
  }
  expect_replay_to_agree();
}

TEST_F(IndexTest, KeepsItsContendersThroughACheckpointThatTheirSettlingInterrupts) {
  const auto add = [](pb::HostChange::Placed& to, PageNo page) {
    add_entry(to, VmId{1}, page,
              {Version{page + 1}, PageLocation::local(ExtentId{page % kExtents}, page * 64, 64)});
  };
  for (uint64_t id = 1; id <= kVms; ++id) add_vm(id);
  for (int i = 0; i < 1000; ++i) change_something();
  pb::HostChange contested;
  for (PageNo page = 0; page < kPages; ++page) add(*contested.mutable_contenders_added(), page);
  apply(contested);
  expect_replay_to_agree();

  log.clear();
  live.begin_checkpoint();
  PageNo settled = 0;
  while (const std::optional<Bytes> piece = live.next_checkpoint_piece()) {
    log.push_back(*piece);
    pb::HostChange change;
    add(*change.mutable_contenders_removed(), settled++);
    apply(change);
    live.begin_checkpoint();
    live.resume_checkpoint(*piece);
  }
  EXPECT_EQ(live.find(VmId{1})->contenders.size(), kPages - settled);
  expect_replay_to_agree();
}

TEST_F(IndexTest, RemembersItsLastRemovalsThroughACheckpoint) {
  for (uint64_t id = 1; id <= 100; ++id) {
    add_vm(id);
    pb::HostChange begun;
    begun.add_vms_being_removed(id);
    apply(begun);
    pb::HostChange ended;
    ended.add_vms_removed(id);
    if (id < 100) apply(ended);
  }
  Index replayed{computer.machine().loop, Bytes(32, 's'), *policy};
  live.begin_checkpoint();
  while (const std::optional<Bytes> piece = live.next_checkpoint_piece()) replayed.apply(*piece);
  ASSERT_EQ(replayed.removed_vms().size(), 64);
  EXPECT_EQ(replayed.removed_vms().front(), VmId{37});
  EXPECT_TRUE(replayed.find(VmId{100})->is_being_removed);
}

TEST_F(IndexTest, AnUnfinishedRemovalOutlastsAnyNumberOfLaterOnes) {
  for (uint64_t id = 1; id <= 100; ++id) {
    add_vm(id);
    pb::HostChange removal;
    removal.add_vms_being_removed(id);
    if (id > 1) removal.add_vms_removed(id);
    apply(removal);
  }
  Index replayed{computer.machine().loop, Bytes(32, 's'), *policy};
  live.begin_checkpoint();
  while (const std::optional<Bytes> piece = live.next_checkpoint_piece()) replayed.apply(*piece);
  EXPECT_TRUE(replayed.find(VmId{1})->is_being_removed);
  EXPECT_EQ(replayed.removed_vms(), live.removed_vms());
}

}  // namespace
}  // namespace tierswap
