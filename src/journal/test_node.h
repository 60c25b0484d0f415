// For tests: a journal on a simulated disk, with the simplest state that it can keep.
#pragma once

#include <gtest/gtest.h>

#include "format/plain.h"
#include "journal/journal.h"
#include "sim/computer.h"

namespace tierswap {

// A change sets one of some counters.
class TestCounters final : public Journaled {
 public:
  struct Change {
    uint64_t counter;
    uint64_t value;
  };

  void apply(ByteView change) override {
    values[load<Change>(change).counter] = load<Change>(change).value;
  }
  void begin_checkpoint() override { cursor_ = 0; }
  std::optional<Bytes> next_checkpoint_piece() override {
    const auto next = values.lower_bound(cursor_);
    if (next == values.end()) return {};
    cursor_ = next->first + 1;
    return Bytes(view_of(Change{next->first, next->second}));
  }
  uint64_t checkpoint_bytes() const override { return values.size() * (sizeof(Change) + 2); }

  std::map<uint64_t, uint64_t> values;

 private:
  uint64_t cursor_ = 0;
};

struct JournalNode {
  explicit JournalNode(uint64_t seed = 1, uint64_t disk_bytes = 2 * kMiB,
                       uint64_t extent_bytes = 16 * kKiB)
      : world(seed), computer(world, "host/0", disk_bytes), extent_bytes(extent_bytes) {}
  ~JournalNode() { computer.kill(); }

  Result<> open(const std::string& label = "mine") {
    computer.boot();
    journal.reset();
    state = {};
    journal.emplace(
        computer.machine(), state,
        Journal::Options{
            .label = label, .extent_bytes = extent_bytes, .is_witnessed = is_witnessed});
    Result<> opened = world.run(journal->open());
    if (opened) opened = journal->note_synced(recorded);
    return opened ? world.run(journal->start()) : opened;
  }
  void restart() {
    ASSERT_TRUE(open());
    journal->set_incarnation(1);
  }
  void set(uint64_t counter, uint64_t value) {
    journal->append(view_of(TestCounters::Change{counter, value}));
  }
  void commit() { world.run(journal->durable()); }

  sim::World world;
  sim::Computer computer;
  uint64_t extent_bytes;
  bool is_witnessed = false;
  CommitCounter recorded;  // By another node.
  TestCounters state;
  std::optional<Journal> journal;
};

}  // namespace tierswap
