#include "check/history_check.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

using enum Event::Kind;

// Events a second apart.
struct History : testing::Test {
  void add(Event::Kind kind, PageRange pages, WriteNo write = kZeros) {
    events.push_back({kind, write, pages, now += 1s});
  }
  void save(PageNo page, WriteNo write) {
    add(sent, {page, 1}, write);
    add(acknowledged, {page, 1}, write);
  }
  void lose_disk(uint64_t pages_there) {
    now += 1s;
    losses.push_back({now, now, pages_there});
  }
  HistoryVerdict verdict() const { return check_history(events, losses); }

  Time now{};
  std::vector<Event> events;
  std::vector<DiskLoss> losses;
};

TEST_F(History, OnlyTheLastAcknowledgedWriteIsRight) {
  save(7, 1);
  save(7, 2);
  for (const WriteNo write : {WriteNo{2}, WriteNo{1}, kZeros, kGarbage})
    add(returned, {7, 1}, write);
  EXPECT_EQ(verdict().swap_ins, 4);
  EXPECT_EQ(verdict().wrong, 3);
  EXPECT_EQ(verdict().examples[0],
            "page 7 came back as write 1, but write 2 was acknowledged last");
}

TEST_F(History, AnUnansweredWriteMayShowButARefusedOneMayNot) {
  save(7, 1);
  add(sent, {7, 1}, 2);
  add(returned, {7, 1}, 2);
  EXPECT_EQ(verdict().wrong, 0);
  add(refused, {7, 1}, 2);
  add(returned, {7, 1}, 2);
  EXPECT_EQ(verdict().wrong, 1);
}

TEST_F(History, AFreedPageMustNotComeBack) {
  save(7, 1);
  add(sent, {5, 4});
  add(acknowledged, {5, 4});
  add(returned, {7, 1}, 1);
  EXPECT_EQ(verdict().wrong, 1);
}

TEST_F(History, ALostDiskExcusesOnlyAsManyPagesAsItHeld) {
  for (PageNo page = 0; page < 3; ++page) save(page, page + 1);
  lose_disk(2);
  for (PageNo page = 0; page < 3; ++page) add(failed, {page, 1});
  EXPECT_EQ(verdict().lost_with_disk, 2);
  EXPECT_EQ(verdict().lost, 1);
}

TEST_F(History, ALostDiskExcusesNoEarlierErrorAndNoLaterWrite) {
  save(1, 1);
  add(failed, {1, 1});
  lose_disk(100);
  save(2, 2);
  add(failed, {2, 1});
  EXPECT_EQ(verdict().lost, 2);
}

TEST_F(History, ALostDiskNeverExcusesOldContents) {
  save(1, 1);
  save(1, 2);
  lose_disk(100);
  add(returned, {1, 1}, 1);
  EXPECT_EQ(verdict().wrong, 1);
}

}  // namespace
}  // namespace tierswap
