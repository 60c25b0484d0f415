// Evidence that a node cannot verify or understand is taken neither for true nor for absent. The
// node waits, says why, and leaves it as it is.
#include <gmock/gmock.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

struct UnusableEvidenceTest : testing::Test, Script {
  void spoil_signature() {
    ASSERT_TRUE(world.run(cluster.registry.update_disk(
        host.name(), [](pb::DiskRecord& record) { record.mutable_ledger_tag()->front() ^= 1; })));
  }
  std::string& record() { return world.etcd.keys.at("disks/host/0"); }
  auto reasons() { return host.shard().status().unusable_evidence(); }

  // Changes what every pool node answers, until that is called off.
  void change_answers(const std::function<void(pb::Reply&)>& change) {
    for (PoolServer* server : cluster.pool()) {
      server->computer().port.tamper = [change](bool is_reply, Bytes& message) {
        pb::Reply reply;
        if (!is_reply || !reply.ParseFromString(message)) return;
        change(reply);
        message = reply.SerializeAsString();
      };
    }
  }

  void expect_to_wait_for(const std::string& reason) {
    EXPECT_FALSE(host_comes_back());
    EXPECT_THAT(reasons(), Contains(HasSubstr(reason)));
  }
  void expect_to_go_on() {
    heal_and_read();
    EXPECT_THAT(reasons(), IsEmpty());
  }
};

// Only that record knows of the last write, so without it the host would serve the page's former
// contents.
TEST_F(UnusableEvidenceTest, AHostDoesNotPassOverARecordThatCouldShowItsDiskToBeOld) {
  const PageNo page = pages_where(&PageLocation::is_local).front();
  const Image old = host.computer().disk.durable();
  cut_host_off_both_ways();
  ASSERT_TRUE(world.run(write(page, 10s)));
  host.lose_power();
  world.run_for(1s);
  const std::string genuine = record();
  spoil_signature();
  const std::string spoilt = record();
  world.fabric.mend_all();
  replace_disk(host, old);

  expect_to_wait_for("disks/host/0 lacks a signature");
  EXPECT_EQ(record(), spoilt);
  record() = genuine;
  expect_to_go_on();
}

TEST_F(UnusableEvidenceTest, ARunningHostServesOnAndLeavesTheRecordAlone) {
  spoil_signature();
  const std::string spoilt = record();
  EXPECT_TRUE(world.run(write(0, 10s)));
  world.run_for(5s);
  host.kill();
  host.start();
  ASSERT_TRUE(host_comes_back());
  EXPECT_TRUE(world.run(write(0, 10s)));
  EXPECT_THAT(reasons(), Contains(HasSubstr("disks/host/0 lacks a signature")));
  EXPECT_EQ(record(), spoilt);

  world.etcd.keys.erase("disks/host/0");
  world.run_for(5s);
  expect_to_go_on();
}

TEST_F(UnusableEvidenceTest, ARecoveryWaitsForEachRecordThatNeedsALaterBuild) {
  const std::string vm_key = "vms/" + host.tenants.begin()->first;
  for (const std::string& key : std::array<std::string, 3>{"disks/host/0", "pool/1", vm_key}) {
    host.lose_power();
    world.run_for(1s);
    const std::string later = R"({"min_version":99})";
    const std::string genuine = std::exchange(world.etcd.keys.at(key), later);
    replace_disk(host);
    expect_to_wait_for(key + " needs registry version 99");
    EXPECT_EQ(std::exchange(world.etcd.keys.at(key), genuine), later);
    expect_to_go_on();
  }
}

TEST_F(UnusableEvidenceTest, APoolNodeSaysWhichRecordItWaitsFor) {
  node(0).lose_power();
  world.run_for(1s);
  world.etcd.keys.at("disks/pool/0") = "damaged";
  node(0).start();
  world.run_for(5s);
  const pb::PoolNodeStatus status = node(0).status();
  EXPECT_FALSE(status.caught_up());
  EXPECT_THAT(status.unusable_evidence(), Contains(HasSubstr("disks/pool/0 is damaged")));
}

TEST_F(UnusableEvidenceTest, ARecoveryCountsNoPoolNodeWhoseAnswerItCannotVerifyInFull) {
  const auto spoil = [](auto& statement) { statement.mutable_signature()->set_digest("other"); };
  const std::array<std::function<void(pb::LedgerCopy&)>, 4> changes = {
      [&](pb::LedgerCopy& copy) { spoil(*copy.mutable_manifest()); },
      [&](pb::LedgerCopy& copy) { spoil(*copy.mutable_catalog()->mutable_catalog()); },
      [](pb::LedgerCopy& copy) { copy.mutable_head()->set_tag("other"); },
      [](pb::LedgerCopy& copy) { copy.mutable_fence()->set_epoch(UINT64_MAX); },
  };
  for (const auto& change : changes) {
    change_answers([&](pb::Reply& reply) {
      if (reply.has_ledger_copy()) change(*reply.mutable_ledger_copy());
    });
    replace_disk(host);
    expect_to_wait_for("pool/1 shows a record whose signature");
    change_answers([](pb::Reply&) {});
    expect_to_go_on();
  }
}

}  // namespace
}  // namespace tierswap::sim
