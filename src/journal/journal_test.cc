#include "journal/journal.h"

#include <gtest/gtest.h>

#include "format/plain.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

// A change sets one of some counters.
class Counters final : public Journaled {
 public:
  struct Change {
    uint64_t counter;
    uint64_t value;
  };

  void apply(ByteView change) override {
    values[load<Change>(change).counter] = load<Change>(change).value;
  }
  void begin_dump() override { cursor_ = 0; }
  std::optional<Bytes> next_dump_piece() override {
    const auto next = values.lower_bound(cursor_);
    if (next == values.end()) return {};
    cursor_ = next->first + 1;
    return Bytes(view_of(Change{next->first, next->second}));
  }
  uint64_t dump_bytes() const override { return values.size() * (sizeof(Change) + 2); }

  std::map<uint64_t, uint64_t> values;

 private:
  uint64_t cursor_ = 0;
};

struct Node {
  explicit Node(uint64_t seed = 1) : world(seed) {}
  ~Node() { computer.kill(); }

  Result<> open(const std::string& label = "mine") {
    computer.boot();
    journal.reset();
    state = {};
    journal.emplace(computer.machine(), state, Journal::Options{label, 16 * kKiB});
    return world.run(journal->open());
  }
  void restart() {
    ASSERT_TRUE(open());
    journal->start();
    journal->set_incarnation(1);
  }
  void set(uint64_t counter, uint64_t value) {
    journal->append(view_of(Counters::Change{counter, value}));
  }
  void commit() { world.run(journal->durable()); }

  sim::World world;
  sim::Computer computer{world, "host/0", 2 * kMiB};
  Counters state;
  std::optional<Journal> journal;
};

TEST(Journal, KeepsAcknowledgedCommitsWholeThroughPowerLossesAndDumps) {
  Node node;
  node.restart();
  for (int round = 0; round < 200; ++round) {
    for (int i = 0; i < 10; ++i) {
      for (int j = 0; j < 50; ++j) node.set(node.world.random().below(5000), round);
      node.commit();
    }
    const auto acknowledged = node.state.values;
    auto attempted = acknowledged;
    for (uint64_t counter = 0; counter < 200; ++counter)
      node.set(counter, attempted[counter] = ~round);
    std::ignore = node.journal->durable();
    node.world.run_for(1us * node.world.random().below(150));
    node.computer.lose_power();
    node.restart();
    ASSERT_TRUE(node.state.values == acknowledged || node.state.values == attempted) << round;
  }
}

TEST(Journal, DropsACommitWhoseDataWasTorn) {
  const Bytes data(16 * kSectorSize, 'd');
  std::set<bool> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    Node node(seed);
    node.restart();
    node.commit();
    node.journal->allocate();
    const uint64_t offset = node.journal->offset_of(*node.journal->allocate());
    node.journal->write(offset, data);
    node.set(1, 1);
    std::ignore = node.journal->durable();
    node.world.run_for(40us);
    node.computer.lose_power();
    ASSERT_TRUE(node.open());
    const bool kept = node.state.values.contains(1);
    EXPECT_TRUE(!kept || node.world.run(node.computer.disk.read(offset, data.size())) == data);
    outcomes.insert(kept);
  }
  EXPECT_EQ(outcomes.size(), 2U);
}

TEST(Journal, SurvivesAnyOneBadSector) {
  for (uint64_t offset = 0; offset < 20 * kKiB; offset += kSectorSize) {
    Node node;
    node.restart();
    for (uint64_t counter = 0; counter < 300; ++counter) {
      node.set(counter, counter);
      if (counter % 100 == 99) node.commit();
    }
    const auto acknowledged = node.state.values;
    node.computer.disk.make_unreadable(offset);
    ASSERT_TRUE(node.open());
    EXPECT_EQ(node.state.values, acknowledged) << offset;
  }
}

TEST(Journal, SurvivesABadSectorInEveryFrame) {
  Node node;
  node.restart();
  sim::Disk& disk = node.computer.disk;
  std::vector<uint64_t> frames;
  disk.on_write = [&](const NvmWrite& frame) { frames.push_back(frame.offset); };
  for (uint64_t counter = 0; counter < 5; ++counter) {
    node.set(counter, counter);
    node.commit();
  }
  disk.on_write = nullptr;
  for (const uint64_t offset : frames) disk.make_unreadable(offset);
  ASSERT_TRUE(node.open());
  EXPECT_EQ(node.state.values.size(), 5);
}

TEST(Journal, DoesNotWriteOverDataThatItCouldNotRead) {
  const Bytes data(kSectorSize, 'd');
  Node node;
  node.restart();
  sim::Disk& disk = node.computer.disk;
  const uint64_t offset = node.journal->offset_of(*node.journal->allocate());
  node.journal->write(offset, data);
  node.commit();
  node.computer.kill();
  disk.on_read = [&](uint64_t at, uint64_t) { disk.reads_fail = at == offset; };
  ASSERT_TRUE(node.open());
  disk.on_read = nullptr;
  disk.reads_fail = false;
  EXPECT_EQ(node.world.run(disk.read(offset, data.size())), data);
}

TEST(Journal, HaltsOnAFailedSync) {
  Node node;
  node.restart();
  node.computer.disk.syncs_fail = true;
  node.set(1, 1);
  node.world.run_for(1s);
  EXPECT_FALSE(node.computer.process.alive());
  EXPECT_TRUE(node.state.values.empty());
}

TEST(Journal, RefusesAnotherNodesDisk) {
  Node node;
  node.restart();
  EXPECT_TRUE(failed_with(node.open("yours"), Code::conflict));
}

}  // namespace
}  // namespace tierswap
