// A node deletes its copy only on answers that it has just had.

#include <gmock/gmock.h>

#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

using testing::ElementsAre;
using testing::SizeIs;

class OldAnswers : public testing::Test {
 protected:
  OldAnswers() { EXPECT_TRUE(owner.put(0, 1, 0)); }

  sim::Computer& computer(uint32_t n) { return pool.nodes[n].computer; }

  void make_third_copy_on_node_2() {
    pool.kill(0);
    pool.world.run_for(15s);
    ASSERT_THAT(owner.holders(0), ElementsAre(1, 2));
    pool.start(0);
  }

  // The node stands still from the moment when `reader` verifies its copy for it. Meanwhile both
  // other nodes answer, and then lose their disks.
  void lose_the_others_during_a_pause_of(uint32_t node, uint32_t reader, bool is_suspend) {
    sim::Process& paused = computer(node).process;
    bool has_read_own = false;
    bool is_asking = false;
    computer(node).disk.on_read = [&](uint64_t, uint64_t bytes) {
      has_read_own |= bytes > kPageSize;
    };
    computer(reader).disk.on_read = [&](uint64_t, uint64_t bytes) {
      is_asking |= has_read_own && bytes > kPageSize;
    };
    ASSERT_TRUE(pool.world.run_until([&] { return is_asking; }));
    computer(node).disk.on_read = computer(reader).disk.on_read = nullptr;
    paused.pause();
    const Time paused_at = paused.now();
    pool.world.run_for(100ms);
    for (const uint32_t other : {reader, 1U}) pool.replace_disk(other);
    pool.world.run_for(500ms);
    if (is_suspend) paused.jump_clock(paused_at - paused.now());
    paused.resume();
    pool.world.run_for(1s);
    for (const uint32_t other : {reader, 1U}) pool.start(other);
    pool.world.run_for(30s);
  }

  TestPool pool{3};
  TestOwner owner{pool};
};

TEST_F(OldAnswers, DoNotMakeAPausedDrainingNodeDeleteTheLastCopy) {
  pool.drain(0);
  lose_the_others_during_a_pause_of(0, 2, /*is_suspend=*/false);
  EXPECT_THAT(owner.holders(0), ElementsAre(1, 2));
}

TEST_F(OldAnswers, NorASuspendedNodeThatHadAThird) {
  make_third_copy_on_node_2();
  lose_the_others_during_a_pause_of(2, 0, /*is_suspend=*/true);
  EXPECT_THAT(owner.holders(0), SizeIs(2));
}

TEST_F(OldAnswers, AThirdCopyGoesAlthoughAHolderReadsSlowly) {
  make_third_copy_on_node_2();
  computer(0).disk.read_latency = 300ms;
  pool.world.run_for(30s);
  EXPECT_THAT(owner.holders(0), ElementsAre(0, 1));
}

TEST_F(OldAnswers, ADrainEndsAlthoughEveryAnswerIsSlow) {
  computer(0).port.extra_latency = 300ms;
  pool.drain(0);
  pool.world.run_for(90s);
  EXPECT_EQ(pool.status(0).state(), pb::PoolMember::LEFT);
  EXPECT_THAT(owner.holders(0), ElementsAre(1, 2));
}

}  // namespace
}  // namespace tierswap
