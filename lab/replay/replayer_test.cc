#include "replay/replayer.h"

#include <gtest/gtest.h>

#include <functional>
#include <thread>

namespace tierswap {
namespace {

constexpr uint32_t kPages = 8;

// Plain memory, which a test can tamper with just before its Nth access.
struct RiggedRam final : Ram {
  Page open(PageNo page, Op /*op*/) override {
    Page opened{.bytes = &memory[page * kPageSize]};
    before(++opens, opened);
    return opened;
  }
  void free(PageRange pages) override {
    frees.emplace_back(pages.first, pages.count);
    std::fill_n(&memory[pages.first * kPageSize], pages.count * kPageSize, '\0');
  }
  bool waited() override { return std::exchange(has_waited, false); }
  void idle_until(Time now, Time until) override {
    std::this_thread::sleep_until(std::min(until, now + 1ms));
  }
  bool records_traffic() const override { return false; }

  std::function<void(int access, Page& page)> before = [](int /*access*/, Page& /*page*/) {};
  Bytes memory = Bytes(kPages * kPageSize, '\0');
  std::vector<std::pair<PageNo, uint32_t>> frees;
  int opens = 0;
  bool has_waited = false;
};

// The run goes on until the trace has ended, however slow the machine.
struct Replaying : testing::Test {
  void replay(const std::string& accesses) {
    const Trace trace = *parse_trace("time_us,op,page\n" + accesses);
    const PageSample sample = PageSample::random();
    const Contents contents(sample, 3);
    RunClock clock(0s, 1h);
    clock.enter(RunClock::Stage::warming_up);
    clock.enter(RunClock::Stage::measuring);
    Recorder recorder(clock, tally, {});
    Replayer replayer({.trace = &trace, .pages = kPages}, contents, ram, recorder);
    replayer.play();
    replayer.verify();
  }

  RiggedRam ram;
  Tally tally;
};

TEST_F(Replaying, CorrectMemoryPasses) {
  replay("0,R,1\n0,W,1\n1,W,1\n2,R,1\n3,F,1\n4,R,1\n5,W,2\n");
  EXPECT_EQ(tally.wrong, 0);
  EXPECT_EQ(tally.unverified_pages, 0);
  EXPECT_EQ(tally.stalled, 0s);
}

TEST_F(Replaying, OneChangedBitIsFoundWithNoFaultAndBeforeAnOverwrite) {
  ram.before = [](int access, Ram::Page& page) { page.bytes[3000] ^= access == 2 ? 1 : 0; };
  replay("0,W,1\n1,W,1\n2,R,1\n");
  EXPECT_EQ(tally.wrong, 1);
}

TEST_F(Replaying, AnOldVersionIsWrongAlsoWhenOnlyTheFinalCheckReadsIt) {
  Bytes old;
  ram.before = [&](int access, Ram::Page& page) {
    if (access == 2) old.assign(page.bytes, kPageSize);
    if (access == 3) old.copy(page.bytes, kPageSize);
  };
  replay("0,W,0\n1,W,0\n");
  EXPECT_EQ(tally.wrong, 1);
}

TEST_F(Replaying, ZerosAreWrongButAnErrorIsLost) {
  ram.before = [](int access, Ram::Page& page) {
    if (access == 3 || access == 4) std::fill_n(page.bytes, kPageSize, '\0');
    page.lost = access == 4;
  };
  replay("0,W,1\n0,W,2\n1,R,1\n1,R,2\n2,R,2\n");
  EXPECT_EQ(tally.wrong, 1);
  EXPECT_EQ(tally.lost, 1);
}

TEST_F(Replaying, AWaitIsStallAndMovesTheTraceButMereSlownessIsNot) {
  ram.before = [&](int access, Ram::Page& /*page*/) {
    if (access <= 2) std::this_thread::sleep_for(2ms);
    ram.has_waited = access == 2;
  };
  const Time began = real_now();
  replay("0,W,1\n0,W,2\n30000,R,1\n");
  EXPECT_EQ(tally.faults.to_histogram().count(), 1);
  EXPECT_GE(tally.stalled, 2ms);
  EXPECT_GE(tally.trace_ended.load() - began, 30ms + tally.stalled);
}

TEST_F(Replaying, ConsecutiveFreesAtOneInstantAreOneCall) {
  replay("0,F,1\n0,F,2\n0,F,3\n0,F,5\n1,F,6\n");
  ram.frees.pop_back();  // The final check's.
  EXPECT_EQ(ram.frees, (decltype(ram.frees){{1, 3}, {5, 1}, {6, 1}}));
}

TEST(Replay, OldPagesAreTheLastOnesAndAreWrittenInNoOrder) {
  const Replay replay{.pages = 100, .old_pages = 40};
  std::vector<PageNo> order = replay.warming_order();
  EXPECT_TRUE(replay.delays_warmup(1s));
  EXPECT_FALSE(std::ranges::is_sorted(order));
  ASSERT_EQ(order.size(), 40);
  std::ranges::sort(order);
  EXPECT_EQ(order.front(), 60);
  EXPECT_EQ(order.back(), 99);
}

}  // namespace
}  // namespace tierswap
