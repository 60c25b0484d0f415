// Retirements that meet a restored etcd, or nodes that were away. Random faults cover the rest.
#include <gtest/gtest.h>

#include <deque>

#include "admin/removal.h"
#include "io/gather.h"
#include "rpc/peer.h"
#include "rpc/server.h"
#include "sim/faults/faults.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

struct Retirement : testing::Test, Script {
  void retire_pool_node(PoolServer& victim) {
    cluster.add_pool_node().start();
    victim.lose_power();
    victim.expect_retirement();
    cluster.note_lost_disk(victim);
    const RemovalOrder order{.id = std::to_underlying(victim.options().id), .force = true};
    ASSERT_TRUE(world.run(removal.remove_pool_node(order)));
  }
  void retire_host() {
    host.kill();
    cluster.replace_host(cluster.hosts.front()).start();
    ASSERT_TRUE(world.run(removal.remove_host({.id = 0, .force = true, .is_listed = true})));
  }
  Result<Removal::Report> remove_pool_node(uint32_t id) {
    return world.run(removal.remove_pool_node({.id = id, .force = true, .is_listed = true}));
  }
  void lose_and_repair(PoolServer& victim) {
    wipe(cluster, victim);
    world.run_for(cluster.plan.repair_after + 5s);
    victim.lost_data = false;
  }
  Roster roster() { return *world.run(cluster.registry.roster()); }
  bool stops(Node& node) {
    node.start();
    return world.run_until([&] { return !node.running(); }, 20s);
  }

  Removal removal{cluster.admin.process, cluster.admin.port, cluster.admin.etcd};
};

TEST_F(Retirement, OfAPoolNodeOutlastsARestoreOfEtcd) {
  const auto backup = world.etcd.keys;
  PoolServer& victim = node(0);
  retire_pool_node(victim);
  heal();
  world.etcd.keys = backup;
  world.run_for(3s);
  EXPECT_TRUE(roster().pool_members.at(0).retired());
  EXPECT_TRUE(stops(victim));
  replace_disk(node(0));
  heal_and_read();
}

// It has not lost power, so its rollback marker would let it start without etcd.
TEST_F(Retirement, StopsAPoolNodeBeforeItWritesToItsDisk) {
  PoolServer& victim = node(0);
  victim.kill();
  const auto marker = victim.computer().rollback_marker.counter;
  retire_pool_node(victim);
  heal();
  victim.computer().rollback_marker.counter = marker;
  const auto contents = [&disk = victim.computer().disk] {
    return disk.as_it_reads().read(0, disk.size());
  };
  const Bytes before = contents();
  EXPECT_TRUE(stops(victim));
  EXPECT_TRUE(contents() == before);
}

TEST_F(Retirement, OfAHostOutlastsARestoreOfEtcdAndOfAPoolDisk) {
  const auto backup = world.etcd.keys;
  node(0).take_snapshot();
  retire_host();
  heal();
  world.etcd.keys = backup;
  world.run_for(3s);
  replace_disk(node(0), node(0).snapshots.back().image);
  world.run_for(5s);
  EXPECT_EQ(node(0).status().used_bytes(), 0);
  EXPECT_EQ(node(0).usage_of(0).granted_bytes(), 0);
  EXPECT_TRUE(stops(host));
}

TEST_F(Retirement, OfAHostReachesANodeThatWasDown) {
  node(0).kill();
  retire_host();
  EXPECT_EQ(node(1).status().used_bytes(), 0);
  EXPECT_TRUE(world.run(cluster.registry.vms())->empty());
  node(0).start();
  heal();
  EXPECT_EQ(node(0).status().used_bytes(), 0);
}

TEST_F(Retirement, OfAHostWhoseVmsEtcdHasForgottenNeedsForce) {
  host.kill();
  ASSERT_GT(std::erase_if(world.etcd.keys,
                          [](const auto& entry) { return entry.first.starts_with("vms/"); }),
            0);
  const auto refused = world.run(removal.remove_host({.id = 0, .is_listed = true}));
  ASSERT_TRUE(failed_with(refused, Code::conflict));
  EXPECT_TRUE(refused.error().message.contains("iB in the pool"));
  for (PoolServer* server : cluster.pool()) server->kill();
  EXPECT_FALSE(world.run(removal.remove_host({.id = 0, .is_listed = true})));
  EXPECT_TRUE(roster().retired.empty());
}

TEST_F(Retirement, EndsTheHostsWritesToEtcd) {
  const pb::VmSpec spec = vm().model.spec;
  retire_host();
  Computer impostor(world, "host/0");
  EXPECT_FALSE(world.run(Registry(impostor.etcd).put_vm(spec)));
}

TEST_F(Retirement, AfterADrainDoesNotCountAsForced) {
  const auto backup = world.etcd.keys;
  cluster.add_pool_node().start();
  world.run(order_drain(cluster, node(0)));
  heal();
  world.etcd.keys = backup;
  world.run_for(3s);
  ASSERT_TRUE(world.run(removal.remove_pool_node({.id = 0})));
  EXPECT_TRUE(roster().retired.contains("pool/0"));
  EXPECT_FALSE(roster().pool_members.at(0).retired());
}

// The first node has no record of handing anything over. Only the retired one's record can tell.
TEST_F(Retirement, OfTheSecondOfTwoNodesThatDiedInTurnLosesNoPage) {
  cluster.add_pool_node().start();
  heal();
  PoolServer& first = node(0);
  PoolServer& second = node(1);
  lose_and_repair(first);
  lose_and_repair(second);
  wipe(cluster, host);
  first.start();
  world.run_for(5s);
  second.retire();
  ASSERT_TRUE(remove_pool_node(1));
  heal_and_read();
}

TEST_F(Retirement, OfANodeThatNeverStartedLosesNoPage) {
  lose_and_repair(node(0));
  wipe(cluster, host);
  ASSERT_TRUE(remove_pool_node(3));
  heal_and_read();
  PoolServer& unstarted = cluster.add_pool_node();
  unstarted.expect_retirement();
  EXPECT_TRUE(stops(unstarted));
}

TEST_F(Retirement, OfANodeThatOnlyEtcdHasForgottenCountsAsForced) {
  const auto backup = world.etcd.keys;
  PoolServer& late = cluster.add_pool_node();
  late.start();
  heal();
  late.retire();
  world.etcd.keys = backup;
  for (size_t i = 0; i < 3; ++i) node(i).kill();
  EXPECT_TRUE(failed_with(remove_pool_node(3), Code::conflict));
  EXPECT_TRUE(roster().retired.empty());

  node(0).start();
  world.run_for(1s);
  ASSERT_TRUE(remove_pool_node(3));
  EXPECT_TRUE(roster().pool_members.at(3).retired());
}

// The operator repeats the command before the pool has put the retirement back.
TEST_F(Retirement, ByForceIsNotRepeatedAsThatOfANodeThatNeverJoined) {
  const auto backup = world.etcd.keys;
  PoolServer& late = cluster.add_pool_node();
  late.start();
  heal();
  late.retire();
  ASSERT_TRUE(remove_pool_node(3));
  for (size_t i = 0; i < 3; ++i) node(i).computer().etcd.cut_off = true;
  world.run_for(1s);
  world.etcd.keys = backup;
  ASSERT_TRUE(remove_pool_node(3));
  EXPECT_TRUE(roster().pool_members.at(3).retired());
}

TEST_F(Retirement, OfANodeThatJoinsDuringTheCommandIsNotTakenForADrain) {
  node(0).computer().process.pause();  // The command waits for its answer.
  PoolServer& late = cluster.add_pool_node();
  late.expect_retirement();
  for (size_t i = 1; i < 3; ++i) node(i).computer().etcd.cut_off = true;  // So they never know it.
  world.loop.at(world.now() + 100ms, [&] { late.start(); });
  EXPECT_TRUE(failed_with(remove_pool_node(3), Code::conflict));
  EXPECT_EQ(roster().pool_members.at(3).state(), pb::PoolMember::ACTIVE);
}

// Four pool nodes that all hold segments, and a host that keeps every command waiting for 2 s.
struct RunningNodes : Retirement {
  RunningNodes() {
    cluster.add_pool_node().start();
    heal();
    world.run_for(20s);
    host.kill();
    const auto place = [](pb::HostRecord& record) { record.set_address("nowhere"); };
    EXPECT_TRUE(world.run(cluster.registry.update_host(0, place)));
    for (PoolServer* server : servers = cluster.pool()) server->expect_retirement();
  }
  Task<Result<Removal::Report>> remove_after(Duration delay, uint32_t id) {
    co_await cluster.admin.process.sleep(delay);
    co_return co_await removal.remove_pool_node({.id = id, .force = true, .is_listed = true});
  }
  uint32_t partner_of(uint32_t id) {
    const pb::PoolNodeStatus status = servers[id]->status();
    return std::map<uint32_t, uint64_t>(status.partners().begin(), status.partners().end())
        .begin()
        ->first;
  }

  std::vector<PoolServer*> servers;
};

TEST_F(RunningNodes, TwoPartnersAreNotBothRetiredAtOnce) {
  std::vector<Task<Result<Removal::Report>>> both;
  both.push_back(remove_after(0s, 0));
  both.push_back(remove_after(1ms, partner_of(0)));
  world.run(gather(std::move(both)));
  EXPECT_EQ(roster().retired.size(), 1);
}

TEST_F(RunningNodes, TwoCommandsThatKeepTryingDoNotVoidEachOtherForEver) {
  const auto insist = [](Removal& removal, Loop& loop, Duration delay,
                         std::optional<uint32_t> id) -> Task<int> {
    co_await loop.sleep(delay);
    for (int tries = 0; tries < 5; ++tries) {
      const RemovalOrder order{.id = id.value_or(0), .force = true, .is_listed = true};
      if (id ? co_await removal.remove_pool_node(order) : co_await removal.remove_host(order))
        co_return 1;
    }
    co_return 0;
  };
  for (const uint32_t id : {0, 1}) servers[id]->kill();
  std::vector<Task<int>> all;
  all.push_back(insist(removal, cluster.admin.process, 0s, 0));
  all.push_back(insist(removal, cluster.admin.process, 1s, 1));
  all.push_back(insist(removal, cluster.admin.process, 0s, {}));
  all.push_back(insist(removal, cluster.admin.process, 1s, {}));
  EXPECT_EQ(world.run(gather(std::move(all))), std::vector(4, 1));
}

TEST_F(RunningNodes, OneThatHasNotHeardOfItsPartnersRetirementIsRefused) {
  const uint32_t partner = partner_of(0);
  for (Node* each : servers) each->computer().etcd.cut_off = true;
  ASSERT_TRUE(world.run(cluster.registry.put_retirement(node_name(PoolNodeId{partner}))));
  EXPECT_TRUE(failed_with(remove_pool_node(0), Code::conflict));
  EXPECT_EQ(roster().retired.size(), 1);
}

TEST_F(RunningNodes, OneWhosePartnerHasJustFallenSilentIsRefused) {
  const uint32_t partner = partner_of(0);
  for (const Duration into_the_command : {Duration(0s), Duration(1900ms)}) {
    Process& process = servers[partner]->computer().process;
    world.loop.at(world.now() + into_the_command, [&] { process.pause(); });
    EXPECT_TRUE(failed_with(remove_pool_node(0), Code::conflict));
    ASSERT_TRUE(roster().retired.empty());
    process.resume();
    world.run_for(5s);
  }
}

// Its partner's word is the later one, since the node has yet to hear of the failure.
TEST_F(RunningNodes, OneWhosePartnersDiskHasJustFailedIsRefused) {
  PoolServer& partner = *servers[partner_of(0)];
  ASSERT_TRUE(world.run(cluster.registry.erase_host(0)));  // Nobody keeps the command waiting.
  // So that its heartbeats fall between the partner's probes of the disk.
  servers[0]->computer().process.pause();
  world.run_for(750ms);
  servers[0]->computer().process.resume();
  partner.computer().disk.reads_fail = true;
  ASSERT_TRUE(world.run_until([&] { return partner.status().disk_has_failed(); }, 20s));
  EXPECT_TRUE(failed_with(remove_pool_node(0), Code::conflict));
  EXPECT_TRUE(roster().retired.empty());
}

TEST_F(RunningNodes, OneThatIsStartingIsNotTakenForDead) {
  servers[partner_of(0)]->kill();
  servers[0]->lose_power();
  servers[0]->computer().etcd.cut_off = true;
  servers[0]->start();
  world.run_for(5s);
  EXPECT_TRUE(failed_with(remove_pool_node(0), Code::conflict));
  EXPECT_TRUE(roster().retired.empty());
}

// It holds an only copy, and has yet to tell a restored etcd where it is.
TEST_F(RunningNodes, OneThatEtcdHasAtAFormerAddressOrNotAtAllIsNotTakenForDead) {
  for (size_t i = 1; i < servers.size(); ++i)
    world.fabric.cut(servers[i]->computer().port, servers[0]->computer().port);
  servers[0]->computer().etcd.cut_off = true;
  servers[partner_of(0)]->kill();
  world.run_for(1s);
  const RemovalOrder order{0, true, true, {{"pool/0", roster().pool_members.at(0).address()}}};
  world.etcd.keys["pool/0"] = R"({"address":"nowhere"})";
  ASSERT_EQ(roster().pool_members.at(0).address(), "nowhere");
  for (int round = 0; round < 2; ++round) {
    const auto refused = world.run(removal.remove_pool_node(order));
    ASSERT_FALSE(refused);
    EXPECT_TRUE(refused.error().message.contains("pool/0 is running")) << refused.error().message;
    world.etcd.keys.erase("pool/0");
  }
}

TEST_F(Retirement, OfASilentHostWithOnlyLocalPagesThatEtcdHasForgottenNeedsForce) {
  for (const PageNo page : pages_where(&PageLocation::in_pool)) ASSERT_TRUE(free(page));
  ASSERT_TRUE(world.run_until(
      [&] {
        return node(0).usage_of(0).used_bytes() + node(1).usage_of(0).used_bytes() +
                   node(2).usage_of(0).used_bytes() ==
               0;
      },
      60s));
  host.kill();
  std::erase_if(world.etcd.keys, [](const auto& entry) { return entry.first.starts_with("vms/"); });
  EXPECT_TRUE(
      failed_with(world.run(removal.remove_host({.id = 0, .is_listed = true})), Code::conflict));
}

TEST_F(Retirement, OfAHostAndItsAdmissionOfAVmExcludeEachOther) {
  const Registry::Check check = *world.run(cluster.registry.begin_host_check(0, 1));
  cluster.order_vm(host, 1, Activity::rest);
  heal();
  EXPECT_TRUE(
      failed_with(world.run(cluster.registry.put_retirement("host/0", check)), Code::conflict));

  host.kill();  // It would stop on seeing its retirement.
  const Registry::Check next = *world.run(cluster.registry.begin_host_check(0, 2));
  ASSERT_TRUE(world.run(cluster.registry.put_retirement("host/0", next)));
  ASSERT_TRUE(world.run(cluster.registry.erase_host(0)));
  Computer retired(world, "host/0");
  EXPECT_FALSE(world.run(Registry(retired.etcd).void_check(OwnerId{0})));
}

TEST_F(Retirement, CannotBeForgedByOnePoolNode) {
  node(0).kill();
  world.etcd.keys["pool/0"] = R"({"retired":true,"has_seen_retired":["host/0","host/0"]})";
  EXPECT_TRUE(roster().retired.empty());
  EXPECT_FALSE(roster().pool_members.at(0).retired());
}

TEST_F(Retirement, CannotBeForgedInEtcdOrByTwoPoolNodes) {
  for (const char* victim : {"host/0", "pool/2"})
    world.etcd.keys[retirement_key(victim)] = fmt::format(R"({{"node":"{}"}})", victim);
  EXPECT_TRUE(roster().retired.empty());
  world.run_for(3s);
  std::erase_if(world.etcd.keys, [](const auto& it) { return it.first.starts_with("retired/"); });

  for (const uint32_t id : {0, 1, 2}) {
    world.etcd.keys[node_name(PoolNodeId{id})] = fmt::format(
        R"({{"id":{},"address":"{}","state":"LEFT","has_seen_leave":[2],"has_seen_retired":)"
        R"(["host/0"],"drain_orders":[{{"node":"pool/2","kind":"DRAIN"}}]}})",
        id, node(id).options().advertise);
  }
  EXPECT_TRUE(roster().retired.empty());
  for (const pb::PoolMember& member : roster().pool_members)
    EXPECT_EQ(member.state(), pb::PoolMember::ACTIVE);
  world.run_for(10s);
  heal_and_read();
}

TEST_F(Retirement, OnePoolNodeIsEnoughToPutItBackIntoAnEmptiedEtcd) {
  const pb::VmSpec spec = vm().model.spec;
  retire_host();
  heal();
  node(0).kill();
  node(1).kill();
  world.etcd.keys.clear();
  world.run_for(5s);
  EXPECT_TRUE(roster().retired.contains("host/0"));
  Computer impostor(world, "host/0");
  EXPECT_FALSE(world.run(Registry(impostor.etcd).put_vm(spec)));
}

TEST_F(Retirement, ADrainedNodesKeyIsRefusedAlsoAfterARestoreOfEtcd) {
  const auto backup = world.etcd.keys;
  world.run(order_drain(cluster, node(0)));
  heal();
  world.run_for(20s);
  world.etcd.keys = backup;
  world.run_for(20s);
  Computer thief(world, "pool/0");
  Peer peer(thief.process, thief.port, node(0).name(), node(0).options().advertise);
  pb::Request request;
  request.mutable_replica_query();
  EXPECT_TRUE(failed_with(outcome(world.run(peer.call(request, 5s))), Code::retired));
  EXPECT_EQ(roster().pool_members.at(0).state(), pb::PoolMember::LEFT);
}

TEST_F(Retirement, NoNodeStopsForAReplyWithoutTheOrder) {
  const std::vector<PoolServer*> pool = cluster.pool();
  std::deque<Computer> thieves;
  std::deque<Server> servers;
  int refusals = 0;
  for (const size_t i : {0, 1}) {
    pool[i]->computer().etcd.cut_off = true;
    pool[i]->kill();
    Computer& thief = thieves.emplace_back(world, pool[i]->name());
    Server& server = servers.emplace_back(
        thief.process, thief.port, [&](std::string caller, pb::Request) -> Task<pb::Reply> {
          ++refusals;
          pb::Reply reply = error_reply({Code::retired, "it is retired"});
          reply.mutable_retirement()->set_node(caller);
          co_return reply;
        });
    ASSERT_TRUE(server.listen(pool[i]->options().advertise));
  }
  world.run_for(15s);
  EXPECT_GT(refusals, 0);
  EXPECT_TRUE(host.running());
  EXPECT_TRUE(pool[2]->running());
  for (Computer& thief : thieves) thief.kill();
}

}  // namespace
}  // namespace tierswap::sim
