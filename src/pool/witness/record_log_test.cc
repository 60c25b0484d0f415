// Records that a pool node acknowledges from its record log, before its journal has them.
#include <gtest/gtest.h>

#include "format/checksum.h"
#include "format/plain.h"
#include "pool/manager/test_pool.h"
#include "pool/store/changes.h"
#include "pool/witness/record_log.h"
#include "pool/witness/record_ring.h"

namespace tierswap {
namespace {

struct LoggedRecord : testing::Test {
  LoggedRecord() { replace_catalog(); }

  // Each of these gives the head and the catalog the next number.
  pb::LedgerRecord next_record() {
    pb::LedgerRecord record;
    *record.mutable_head()->mutable_number() = encode(TestOwner::name(++number));
    *record.mutable_catalog() = TestOwner::catalog(number);
    return record;
  }
  void list(pb::LedgerRecord& record, uint64_t segment) {
    pb::Catalog::Segment& entry = *record.mutable_catalog()->mutable_catalog()->add_segments();
    *entry.mutable_name() = encode(TestOwner::name(segment));
    entry.set_bytes(segments[segment] = number);
  }
  pb::LedgerRecord difference(uint64_t changed, uint64_t removed = 0) {
    pb::LedgerRecord record = next_record();
    *record.mutable_catalog()->mutable_base() = encode(TestOwner::name(number - 1));
    if (segments.erase(removed) > 0)
      *record.mutable_catalog()->add_removed() = encode(TestOwner::name(removed));
    list(record, changed);
    return record;
  }
  void replace_catalog() {
    pb::LedgerRecord record = next_record();
    for (const auto& [segment, bytes] : std::map(segments)) list(record, segment);
    send(record);
  }

  void send(const pb::LedgerRecord& record) {
    const pb::LedgerReceipt receipt = owner.record(0, record).ledger_receipt();
    ASSERT_EQ(receipt.head().count(), number);
    ASSERT_EQ(receipt.catalog().count(), number);
  }
  // Returns where it was written.
  uint64_t send_to_the_log_alone() {
    std::vector<uint64_t> offsets;
    node.disk.on_write = [&](const NvmWrite& write) { offsets.push_back(write.offset); };
    send(difference(1));
    node.disk.on_write = nullptr;
    EXPECT_EQ(offsets.size(), 1U);
    return offsets.at(0);
  }

  testing::AssertionResult has_everything() {
    const pb::LedgerCopy copy = owner.read_ledger(0);
    std::map<uint64_t, uint32_t> held;
    for (const auto& segment : copy.catalog().catalog().segments())
      held[segment.name().count()] = segment.bytes();
    if (copy.head().number().count() == number && held == segments &&
        matches_digest(copy.catalog().catalog()) && copy.witness().disk() == ids.disk())
      return testing::AssertionSuccess();
    return testing::AssertionFailure() << "of " << number << " it has " << copy.ShortDebugString();
  }
  void expect_other_ids_after_a_start() {
    pool.start(0);
    const pb::Witness now = owner.read_ledger(0).witness();
    EXPECT_NE(now.boot(), ids.boot());
    EXPECT_NE(now.disk(), ids.disk());
  }

  TestPool pool{1};
  TestOwner owner{pool};
  sim::Computer& node = pool.nodes[0].computer;
  const pb::Witness ids = owner.read_ledger(0).witness();
  uint32_t number = 0;
  std::map<uint64_t, uint32_t> segments;
};

TEST_F(LoggedRecord, OutlastsAKillAndAPowerCut) {
  for (const bool loses_power : {false, true}) {
    send_to_the_log_alone();
    if (loses_power) node.lose_power();
    pool.start(0);
    EXPECT_TRUE(has_everything());
    EXPECT_EQ(owner.read_ledger(0).witness().boot() != ids.boot(), loses_power);
    replace_catalog();
  }
}

TEST_F(LoggedRecord, OutlastsAnOutageOfTheDriveWhileARebootReadsIt) {
  const uint64_t logged_at = send_to_the_log_alone();
  node.lose_power();
  bool has_failed = false;
  node.disk.on_read = [&](uint64_t offset, uint64_t length) {
    if (logged_at < offset || logged_at >= offset + length || std::exchange(has_failed, true))
      return;
    node.disk.reads_fail = true;
    pool.world.loop.at(pool.world.now() + 500ms, [&] { node.disk.reads_fail = false; });
  };
  pool.start(0);
  pool.world.run_for(2s);
  node.disk.on_read = nullptr;
  EXPECT_GT(node.disk.reads_missed, 0U);
  EXPECT_TRUE(has_everything());
}

TEST_F(LoggedRecord, IsShownToASuccessorWhoseFenceThenStopsTheNext) {
  send_to_the_log_alone();
  owner.epoch = make_epoch(2, 0);
  EXPECT_TRUE(has_everything());
  owner.epoch = kFirstEpoch;
  EXPECT_TRUE(failed_with(outcome(owner.record(0, difference(1))), Code::fenced));
  EXPECT_TRUE(failed_with(outcome(owner.record(0, {})), Code::fenced));
}

TEST_F(LoggedRecord, IsRefusedAfterAFenceThatAnyRequestHasRaised) {
  send_to_the_log_alone();
  owner.epoch = make_epoch(2, 0);
  pb::Request request;
  request.mutable_list_segments();
  ASSERT_TRUE(outcome(owner.call(0, request)));
  owner.epoch = kFirstEpoch;
  pb::LedgerRecord late;
  *late.mutable_head()->mutable_number() = encode(TestOwner::name(99));
  EXPECT_TRUE(failed_with(outcome(owner.record(0, late)), Code::fenced));
  owner.epoch = make_epoch(2, 0);
  EXPECT_TRUE(has_everything());
}

TEST_F(LoggedRecord, IsTakenFromNoOtherHost) {
  TestOwner other(pool, 1);
  other.id = owner.id;
  pb::LedgerRecord record;
  *record.mutable_head()->mutable_number() = encode(TestOwner::name(99));
  EXPECT_TRUE(failed_with(outcome(other.record(0, record)), Code::invalid));
  EXPECT_TRUE(has_everything());
}

TEST_F(LoggedRecord, IsMissedOnACopyOfTheDiskThatHasEveryCommit) {
  const sim::Image earlier = node.disk.durable();
  send_to_the_log_alone();
  pool.replace_disk(0, earlier);
  expect_other_ids_after_a_start();
}

TEST_F(LoggedRecord, IsMissedAfterARebootIfALaterOneSurvives) {
  const uint64_t first = send_to_the_log_alone();
  send_to_the_log_alone();
  node.lose_power();
  node.disk.flip_bit(first + 30);
  expect_other_ids_after_a_start();
}

TEST_F(LoggedRecord, IsMissedAfterARebootIfItCannotBeRead) {
  const uint64_t last = send_to_the_log_alone();
  node.lose_power();
  node.disk.make_unreadable(last);
  expect_other_ids_after_a_start();
}

TEST_F(LoggedRecord, IsMissedAfterARebootWhicheverOfItsFieldsIsDamaged) {
  for (const uint64_t byte : {0, 8, 15, 16, 17, 23, 30}) {
    const uint64_t disk = owner.read_ledger(0).witness().disk();
    replace_catalog();
    const uint64_t last = send_to_the_log_alone();
    node.lose_power();
    node.disk.flip_bit(last + byte);
    pool.start(0);
    EXPECT_NE(owner.read_ledger(0).witness().disk(), disk) << byte;
  }
}

TEST_F(LoggedRecord, IsMissedAfterARebootIfItsWholeHeaderIsDamaged) {
  const uint64_t last = send_to_the_log_alone();
  node.lose_power();
  for (uint64_t byte = 0; byte < 24; ++byte) node.disk.flip_bit(last + byte);
  expect_other_ids_after_a_start();
}

TEST_F(LoggedRecord, IsMissedAfterOneRebootIfItReadsAsZerosEveryTime) {
  const uint64_t last = send_to_the_log_alone();
  node.lose_power();
  node.disk.spoil(last, kBlockSize, sim::Damage::zeros);
  expect_other_ids_after_a_start();
  const uint64_t disk = owner.read_ledger(0).witness().disk();
  pool.world.run_for(1s);
  node.lose_power();
  pool.start(0);
  EXPECT_EQ(owner.read_ledger(0).witness().disk(), disk);
}

TEST_F(LoggedRecord, IsMissedAfterARebootIfItIsLongAndALaterSectorIsDamaged) {
  pb::LedgerRecord record = difference(1);
  for (uint64_t segment = 2; segment < 100; ++segment) list(record, segment);
  std::vector<NvmWrite> writes;
  node.disk.on_write = [&](const NvmWrite& write) { writes.push_back(write); };
  send(record);
  node.disk.on_write = nullptr;
  ASSERT_EQ(writes.size(), 1U);
  ASSERT_GT(writes[0].data.size(), kSectorSize);
  node.lose_power();
  node.disk.flip_bit(writes[0].offset + kSectorSize);
  expect_other_ids_after_a_start();
}

TEST_F(LoggedRecord, IsNotSuspectedInABadBlockWhereNoNextBatchCouldBegin) {
  const uint64_t last = send_to_the_log_alone();
  node.lose_power();
  node.disk.make_unreadable(last + 2 * kBlockSize);
  pool.start(0);
  EXPECT_TRUE(has_everything());
}

TEST_F(LoggedRecord, IsFoundOrMissedWhicheverBlocksGoBad) {
  sim::Random& random = pool.world.random();
  std::set<uint64_t> blocks;
  int unchanged = 0;
  for (int round = 0; round < 300; ++round) {
    const uint64_t disk = owner.read_ledger(0).witness().disk();
    replace_catalog();
    for (uint64_t folds = random.below(8); folds > 0; --folds) {
      pool.world.run_for(1s);
      for (uint64_t left = random.below(4); left > 0; --left)
        blocks.insert(send_to_the_log_alone());
    }
    node.lose_power();
    for (const double share = random.one_of({0.1, 0.5}); const uint64_t block : blocks) {
      if (random.chance(share)) node.disk.spoil(block, kBlockSize, sim::Damage::zeros);
    }
    pool.start(0);
    if (const pb::LedgerCopy copy = owner.read_ledger(0); copy.witness().disk() == disk) {
      ASSERT_EQ(copy.head().number().count(), number);
      ++unchanged;
    }
    pool.world.run_for(1s);
  }
  EXPECT_GT(unchanged, 100);
}

TEST(UnsealedRing, StillYieldsItsBatches) {
  pb::LoggedRecords batch;
  batch.add_records(Bytes(1000, 'r'));
  const Bytes payload = batch.SerializeAsString();
  pb::PoolChange::RecordLog log;
  log.set_key(5);
  log.set_first_batch(2);
  const std::array<uint64_t, 3> header = {checksum(payload, 5 + 2), 2, payload.size()};
  Bytes ring = Bytes(kBlockSize, '\0') + Bytes(view_of(header)) + payload;
  ring.resize(3 * kBlockSize);
  EXPECT_EQ(RecordRing::scan(ring, log).at(2).records(0), batch.records(0));
}

struct UnsealedLog : LoggedRecord {
  // Leaves the stopped node's journal as release 0.2.0 wrote it.
  UnsealedLog() {
    pool.world.run_for(1s);
    pool.kill(0);
    node.boot();
    PoolState state(kSegmentsPerCatalogPart);
    Journal journal(node.machine(), state, journal_options({"test"}, node.disk.size()));
    EXPECT_TRUE(pool.world.run(journal.open()));
    RecordLog(node.machine(), journal, state).claim_extents();
    EXPECT_TRUE(pool.world.run(journal.start()));
    pb::PoolChange::RecordLog log = state.record_log();
    log.set_first_batch(1);
    node.rollback_marker.logged_batch = 0;
    journal.append(pool_change::record_log(log));
    journal.set_incarnation(journal.counter().incarnation);
    pool.world.run_for(1s);
    node.kill();
  }
};

TEST_F(UnsealedLog, IsNotBelievedAfterAReboot) {
  node.lose_power();
  expect_other_ids_after_a_start();
}

TEST_F(UnsealedLog, IsConfirmedByTheRollbackMarker) {
  pool.start(0);
  EXPECT_TRUE(has_everything());
}

TEST_F(UnsealedLog, IsNotSuspectedAfterAPowerCutWhileItGetsItsSeals) {
  pool.world.etcd.down = true;
  node.disk.write_latency = 100ms;
  pool.start(0);
  node.lose_power();
  pool.world.etcd.down = false;
  pool.start(0);
  EXPECT_TRUE(has_everything());
}

TEST_F(LoggedRecord, IsNotSuspectedInWhatEarlierBootsHaveLeft) {
  for (const int batches : {5, 2, 0, 1, 0, 3}) {
    for (int sent = 0; sent < batches; ++sent) send(difference(1));
    node.lose_power();
    pool.start(0);
    EXPECT_TRUE(has_everything());
    replace_catalog();
  }
}

TEST_F(LoggedRecord, IsNotSuspectedInABadBlockThatTheMarkerRulesOut) {
  node.disk.make_unreadable(send_to_the_log_alone() + kBlockSize);
  pool.start(0);
  EXPECT_TRUE(has_everything());
}

TEST_F(LoggedRecord, OutlastsARebootWhicheverReadOfItGoesWrong) {
  for (const auto how : {sim::Disk::Misread::wrong_bytes, sim::Disk::Misread::fails}) {
    for (const int bad_read : {1, 2}) {
      const uint64_t last = send_to_the_log_alone();
      node.lose_power();
      int reads = 0;
      node.disk.on_read = [&](uint64_t offset, uint64_t length) {
        if (last < offset || last >= offset + length) return;
        ++reads == bad_read ? node.disk.misread(last, how) : node.disk.read_right_again(last);
      };
      pool.start(0);
      node.disk.on_read = nullptr;
      node.disk.read_right_again(last);
      EXPECT_TRUE(has_everything());
      replace_catalog();
    }
  }
}

TEST_F(LoggedRecord, DoesNotUndoALaterCatalogInAReplay) {
  send_to_the_log_alone();
  replace_catalog();
  send(difference(2));
  pool.start(0);
  EXPECT_TRUE(has_everything());
}

TEST_F(LoggedRecord, GoesToTheJournalIfItsWriteFails) {
  bool is_first = true;
  node.disk.on_write = [&](const NvmWrite&) {
    node.disk.syncs_fail = std::exchange(is_first, false);
  };
  send(difference(1));
  send(difference(2));
  node.disk.on_write = nullptr;
  node.lose_power();
  pool.start(0);
  EXPECT_TRUE(has_everything());
}

TEST_F(LoggedRecord, NoneIsLostThroughManyLapsFoldsAndCrashes) {
  sim::Random& random = pool.world.random();
  for (int round = 0; round < 200; ++round) {
    for (uint64_t left = random.below(60); left > 0; --left) {
      send(difference(1 + random.below(20), random.below(60)));
      if (random.chance(0.03)) replace_catalog();
      if (random.chance(0.03)) pool.world.run_for(1ms * random.below(150));
    }
    if (random.chance(0.5)) node.lose_power();
    pool.start(0);
    ASSERT_TRUE(has_everything()) << round;
  }
}

}  // namespace
}  // namespace tierswap
