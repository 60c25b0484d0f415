#include "registry/disk_check.h"

#include <gtest/gtest.h>

#include "registry/signatures.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

struct NoState final : Journaled {
  void apply(ByteView /*change*/) override {}
  void begin_checkpoint() override {}
  std::optional<Bytes> next_checkpoint_piece() override { return {}; }
  uint64_t checkpoint_bytes() const override { return 0; }
};

// Passes calls on, but can make every swap fail as if another client had just changed the key.
struct ContestedEtcd final : KeyValue {
  explicit ContestedEtcd(KeyValue& etcd) : etcd(etcd) {}

  Task<Result<Value>> get(std::string key) override { return etcd.get(std::move(key)); }
  Task<Result<std::map<std::string, std::string>>> list(std::string prefix) override {
    return etcd.list(std::move(prefix));
  }
  Task<Result<>> swap(std::string key, Value expected, Value desired) override {
    if (swaps_conflict) expected = "what the key never holds";
    return etcd.swap(std::move(key), std::move(expected), std::move(desired));
  }
  Task<Result<>> swap_while(Guard guard, std::string key, Value expected, Value desired) override {
    return etcd.swap_while(std::move(guard), std::move(key), std::move(expected),
                           std::move(desired));
  }
  OperatorKey& operator_key() override { return etcd.operator_key(); }

  KeyValue& etcd;
  bool swaps_conflict = false;
};

struct DiskCheckTest : testing::Test {
  void open() {
    computer.kill();
    check.reset();
    journal.reset();
    computer.boot();
    journal.emplace(machine, state, Journal::Options{"host/0", 16 * kKiB});
    check.emplace(machine, *journal, "host/0", host);
    for (const MachineId known : known_machines) check->add_machine(known);
    EXPECT_TRUE(world.run(journal->open()));
  }

  // Starts the node again, up to where it would confirm.
  DiskVerdict start_unconfirmed(uint32_t above = 0) {
    open();
    EXPECT_TRUE(world.run(check->consult_registry()));
    EXPECT_TRUE(world.run(journal->start()));
    const DiskVerdict verdict = world.run(check->examine(above));
    journal->set_incarnation(verdict.incarnation);
    commit();
    return verdict;
  }

  DiskVerdict start(uint32_t above = 0) {
    const DiskVerdict verdict = start_unconfirmed(above);
    world.run(check->confirm());
    return verdict;
  }

  void commit() {
    journal->append("a change");
    world.run(journal->durable());
  }

  sim::World world;
  sim::Computer computer{world, "host/0", kMiB};
  ContestedEtcd etcd{computer.etcd};
  Machine machine{computer.process, computer.disk, computer.rollback_marker,
                  computer.port,    etcd,          computer.signer};
  const sim::Image blank = computer.disk.durable();
  HostMachine host;
  std::set<MachineId> known_machines;
  NoState state;
  std::optional<Journal> journal;
  std::optional<DiskCheck> check;
};

TEST_F(DiskCheckTest, ARestartNeedsNoRegistryAndARebootTakesANewIncarnation) {
  EXPECT_FALSE(start().lost_data);
  world.etcd.down = true;
  EXPECT_EQ(start().incarnation, 1);
  world.etcd.down = false;
  computer.lose_power();
  const DiskVerdict rebooted = start();
  EXPECT_FALSE(rebooted.lost_data);
  EXPECT_EQ(rebooted.incarnation, 2);
  EXPECT_EQ(start(/*above=*/7).incarnation, 8);
}

TEST_F(DiskCheckTest, ARecordThatIsSpeltDifferentlyIsReplacedWithFewCalls) {
  start();
  world.etcd.keys.at("disks/host/0") += "\n";
  commit();
  world.run_for(10s);
  EXPECT_LT(world.etcd.calls, 100);
  EXPECT_EQ(check->published(), journal->counter());
}

TEST_F(DiskCheckTest, ARecordThatNoSwapMatchesDoesNotFloodTheRegistry) {
  start();
  world.run_for(1s);
  const CommitCounter published = check->published();
  etcd.swaps_conflict = true;
  commit();
  const uint64_t calls_before = world.etcd.calls;
  world.run_for(10s);
  EXPECT_EQ(check->published(), published);
  // At most 14 rounds of 3 attempts, each of which reads and swaps twice.
  EXPECT_LE(world.etcd.calls - calls_before, 14 * 3 * 4);

  etcd.swaps_conflict = false;
  world.run_for(1s);
  EXPECT_EQ(check->published(), journal->counter());
}

TEST_F(DiskCheckTest, TheRollbackMarkerNoticesOneMissingCommit) {
  start();
  const sim::Image old = computer.disk.durable();
  commit();
  computer.disk.restore(old);
  EXPECT_TRUE(start().lost_data);
  EXPECT_FALSE(start().lost_data);
}

TEST_F(DiskCheckTest, TheRegistryTellsDamageFromARollbackAfterAReboot) {
  start();
  const sim::Image before = computer.disk.durable();
  std::vector<uint64_t> copies;
  computer.disk.on_write = [&](const NvmWrite& write) { copies.push_back(write.offset); };
  commit();
  computer.disk.on_write = nullptr;
  world.run(check->confirm(/*insist=*/true));
  computer.lose_power();
  // The seal's writes follow those of the two frames. With the seal, the disk alone would tell.
  computer.disk.restore(before);
  copies.resize(2);
  for (const uint64_t copy : copies) computer.disk.spoil(copy, 2 * kSectorSize, sim::Damage::zeros);

  computer.disk.on_write = [](const NvmWrite&) { ADD_FAILURE() << "it wrote to the disk"; };
  open();
  EXPECT_TRUE(failed_with(world.run(check->consult_registry()), Code::corrupt));
}

TEST_F(DiskCheckTest, TheRegistryNoticesAfterARebootEvenIfItOnceForgot) {
  start();
  const sim::Image old = computer.disk.durable();
  commit();
  world.run_for(2s);
  world.etcd.keys.clear();
  world.run_for(2s);
  computer.lose_power();
  computer.disk.restore(old);
  const DiskVerdict verdict = start();
  EXPECT_TRUE(verdict.lost_data);
  EXPECT_EQ(verdict.incarnation, 2);
}

TEST_F(DiskCheckTest, ALossIsNoticedThoughTheNodeNeverGotToConfirm) {
  start_unconfirmed();
  world.etcd.down = true;
  start();
  computer.lose_power();
  computer.disk.restore(blank);
  world.etcd.down = false;
  EXPECT_TRUE(start().lost_data);
}

TEST_F(DiskCheckTest, LostAnswersNeitherCostDataNorRepeatAnIncarnation) {
  world.etcd.flakiness = 0.5;
  for (uint32_t last = 0; last < 100; computer.lose_power()) {
    const DiskVerdict verdict = start();
    EXPECT_FALSE(verdict.lost_data);
    EXPECT_GT(verdict.incarnation, last);
    last = verdict.incarnation;
    world.run_for(3s);
    EXPECT_FALSE(computer.process.halted());
  }
}

// A machine that boots from the network has a new identity each time.
struct ManyMachines : DiskCheckTest {
  static constexpr uint64_t kBoots = 800;

  ManyMachines() {
    for (uint64_t boot = 0; boot < kBoots; ++boot) {
      computer.lose_power();
      host = {.id = id_of(boot), .takes_over = true};
      EXPECT_FALSE(start().lost_data);
      known_machines = check->machines();
    }
    computer.lose_power();
    computer.disk.restore(blank);
  }

  static MachineId id_of(uint64_t boot) { return MachineId{UINT64_MAX - boot}; }

  bool is_refused(MachineId id) {
    host = {.id = id};
    open();
    computer.process.on_halt = [] {};
    Scope scope;
    scope.spawn([](DiskCheck& check) -> Task<> { co_await check.examine(); }(*check));
    world.run_for(10s);
    return computer.process.halted().value_or("").starts_with("this machine was replaced");
  }
};

TEST_F(ManyMachines, ANewOneMayReplaceThemIfAnotherSourceNamesThemAll) {
  EXPECT_FALSE(is_refused(id_of(kBoots)));
}

TEST_F(ManyMachines, TheFirstIsRefusedWithAnEmptyDisk) { EXPECT_TRUE(is_refused(id_of(0))); }

TEST_F(ManyMachines, AlsoIfOnlyTheRegistryKnowsOfAny) {
  known_machines.clear();
  EXPECT_TRUE(is_refused(id_of(0)));
}

// The node hears of its successor during a commit, between two, or just after its last.
TEST_F(DiskCheckTest, ANodeThatErasesItsMarkerHasSealedWhatItAcknowledged) {
  for (Duration pause{}; pause < 40ms; pause = 2 * pause + 10us) {
    start();
    world.run_for(100ms);
    ASSERT_TRUE(
        world.run(Registry(computer.etcd).update_disk("host/0", [&](pb::DiskRecord& record) {
          record.set_issued(record.issued() + 1);
          sign(computer.signer, record);
        })));
    {
      Scope committing;
      committing.spawn([](Journal& log, Loop& loop, Duration rest) -> Task<> {
        for (;; co_await loop.sleep(rest)) co_await log.durable();
      }(*journal, computer.process, pause));
      world.run_for(2s);
      ASSERT_TRUE(computer.process.halted());
    }
    EXPECT_FALSE(computer.rollback_marker.counter);
    const Bytes sector = computer.disk.durable().read(0, kSectorSize);
    pb::Superblock superblock;
    ASSERT_TRUE(superblock.ParseFromString(sector.substr(24, load<uint64_t>(sector.substr(8)))));
    EXPECT_GE(superblock.durable_commits(), journal->counter().commits) << pause.count();
  }
}

TEST_F(DiskCheckTest, ASuccessorHaltsTheNode) {
  start();
  world.run_for(100ms);
  ASSERT_TRUE(world.run(Registry(computer.etcd).update_disk("host/0", [&](pb::DiskRecord& record) {
    record.Clear();
    record.set_issued(2);
    sign(computer.signer, record);
  })));
  world.run_for(2s);
  EXPECT_TRUE(computer.process.halted());
  EXPECT_FALSE(computer.rollback_marker.counter);
}

}  // namespace
}  // namespace tierswap
