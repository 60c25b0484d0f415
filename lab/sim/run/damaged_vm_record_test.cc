// A host loses its disk, and its VM's record in etcd has a bad bit.
#include <gmock/gmock.h>

#include "registry/record_json.h"
#include "sim/run/test_known_bug.h"
#include "sim/run/test_rivals.h"

namespace tierswap::sim {
namespace {

const std::string kKey = std::string("vms/") + Rival::kVm;

void lose_disk_and_flip(Rivals& run, size_t byte) {
  run.first.lose_power();
  run.first.computer.disk.restore({});
  run.world.etcd.keys.at(kKey).at(byte) ^= 1;
  run.first.start();
}

std::string specs_of(const Rival& host) {
  std::string specs;
  const pb::ShardStatus status = host.shard->status();
  for (const pb::VmStatus& vm : status.vms()) specs += vm.spec().DebugString();
  return specs;
}

TEST(DamagedVmRecord, TheManifestPutsRightEachByteThatStillParses) {
  const size_t bytes = Rivals(3).world.etcd.keys.at(kKey).size();
  for (size_t byte = 0; byte < bytes; ++byte) {
    Rivals run(3);
    const std::string before = specs_of(run.first);
    lose_disk_and_flip(run, byte);
    SCOPED_TRACE(run.world.etcd.keys.at(kKey));
    const bool parses = run.world.run(run.cluster.registry.find_vm(Rival::kVm)).has_value();
    ASSERT_EQ(run.world.run_until([&] { return run.first.serves(); }, 5s), parses);
    if (parses) EXPECT_EQ(specs_of(run.first), before);
  }
}

TEST(DamagedVmRecord, WithoutAManifestTheHostWaitsForAGoodOne) {
  for (const std::string field :
       {R"("name":"disk)", R"("size_bytes":"4096)", R"("quota_bytes":"409)"}) {
    SCOPED_TRACE(field);
    Rivals run(0);
    const std::string before = specs_of(run.first);
    const std::string record = run.world.etcd.keys.at(kKey);
    ASSERT_THAT(record, testing::HasSubstr(field));
    lose_disk_and_flip(run, record.find(field) + field.size() - 1);
    ASSERT_FALSE(run.first.comes_up());
    EXPECT_THAT(run.first.shard->status().waiting_for(), testing::HasSubstr("damaged"));
    run.world.etcd.keys[kKey] = record;
    ASSERT_TRUE(run.first.comes_up());
    EXPECT_EQ(specs_of(run.first), before);
  }
}

TEST(DamagedVmRecord, AlsoIfAnAdmissionCouldHaveWrittenIt) {
  Rivals run(0);
  pb::VmSpec record = *run.world.run(run.cluster.registry.find_vm(Rival::kVm));
  record.set_swap_rate_bytes(kMiB);
  run.first.lose_power();
  run.first.computer.disk.restore({});
  run.world.etcd.keys.at(kKey) = **to_json(kKey, record, {});
  run.first.start();
  ASSERT_FALSE(run.first.comes_up()) << specs_of(run.first);
  EXPECT_THAT(run.first.shard->status().waiting_for(), testing::HasSubstr("damaged"));
  record.clear_checksum();  // As an earlier release has written it.
  run.world.etcd.keys.at(kKey) = **to_json(kKey, record, {});
  EXPECT_TRUE(run.first.comes_up());
}

TEST(DamagedVmRecord, AnIntactOneNeedsNoOperator) {
  Rivals run(3);
  run.first.lose_power();
  run.first.computer.disk.restore({});
  run.first.start();
  ASSERT_TRUE(run.first.comes_up() && run.first.has_vm());
  run.world.run_for(70s);
  EXPECT_EQ(run.first.shard->status().unusable_evidence_size(), 0);
  EXPECT_TRUE(run.first.remove_vm() && run.first.add_vm()) << "the VM's name stays taken";
}

void expect_removal_after_a_recovery(uint32_t recorded_owner) {
  Rivals run(3);
  pb::VmSpec record = *run.world.run(run.cluster.registry.find_vm(Rival::kVm));
  record.set_owner(recorded_owner);
  run.first.lose_power();
  run.first.computer.disk.restore({});
  run.world.etcd.keys.at(kKey) = **to_json(kKey, record, {});
  run.first.start();
  ASSERT_TRUE(run.first.comes_up() && run.first.has_vm());
  run.world.run_for(70s);
  EXPECT_TRUE(run.first.remove_vm() && run.first.add_vm()) << "the VM's name stays taken";
}

TEST(DamagedVmRecord, WithAWrongOwnerCanBeRemoved) {
  ASSERT_NO_FATAL_FAILURE(expect_removal_after_a_recovery(0));
  expect_known_bug("N1556", "name stays taken", [] { expect_removal_after_a_recovery(1); });
}

TEST(DamagedVmRecord, WithAWrongOwnerIsReportedAndTheRunbookClearsIt) {
  Rivals run(3);
  const auto reports = [&] { return run.first.shard->status().unusable_evidence(); };
  pb::VmSpec record = *run.world.run(run.cluster.registry.find_vm(Rival::kVm));
  record.set_owner(1);
  run.first.lose_power();
  run.first.computer.disk.restore({});
  run.world.etcd.keys.at(kKey) = **to_json(kKey, record, {});
  run.first.start();
  ASSERT_TRUE(run.first.comes_up() && run.first.has_vm());
  run.world.run_for(70s);
  EXPECT_THAT(reports(), testing::ElementsAre("etcd's key " + kKey + " is damaged"));
  run.world.etcd.keys.erase(kKey);
  run.world.run_for(70s);
  EXPECT_THAT(reports(), testing::IsEmpty());
  EXPECT_TRUE(run.world.etcd.keys.contains(kKey));
  EXPECT_THAT(*run.world.run(run.cluster.registry.tombstones(OwnerId{0})), testing::IsEmpty());
  EXPECT_TRUE(run.first.remove_vm() && run.first.add_vm()) << "the VM's name stays taken";
}

}  // namespace
}  // namespace tierswap::sim
