// A VM's name is unique in the cluster, also after etcd has forgotten it.
#include "sim/run/test_known_bug.h"
#include "sim/run/test_rivals.h"
#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

// etcd is restored to before the first host added a VM, and that host does not hear of it.
class ForgottenName : public testing::Test, protected SwapDisks {
 protected:
  ForgottenName() : SwapDisks({.hosts = 2}) { host(0).computer().etcd.cut_off = true; }

  void restore() {
    world.etcd.restore(backup);
    world.run_for(5s);
  }
  bool other_host_adds(const std::string& name) {
    cluster.order_vm(host(1), 16, Activity::rest, name);
    world.run_for(20s);
    return host(1).tenants.contains(name);
  }

  Etcd::Keys backup = world.etcd.keys;
  const std::string taken = add(host(0), 16).model.spec.name();
};

TEST_F(ForgottenName, IsNotGivenToAnotherHostWhileItsVmLives) {
  restore();
  EXPECT_FALSE(other_host_adds(taken)) << "two VMs have one name";
}

TEST_F(ForgottenName, NorIfEtcdHasForgottenItsHostToo) {
  backup.erase("disks/host/0");
  restore();
  EXPECT_FALSE(other_host_adds(taken)) << "two VMs have one name";
}

TEST_F(ForgottenName, NorWhileThePoolIsDown) {
  for (PoolServer* node : cluster.pool()) node->kill();
  restore();
  EXPECT_FALSE(other_host_adds(taken)) << "two VMs have one name";
}

TEST_F(ForgottenName, NorIfNobodyAnnouncesTheRestore) {
  expect_known_bug("K50", "two VMs have one name", [this] {
    world.etcd.keys = backup;
    EXPECT_FALSE(other_host_adds(taken)) << "two VMs have one name";
  });
}

TEST_F(ForgottenName, HoldsUpNoOtherName) {
  restore();
  EXPECT_TRUE(other_host_adds("another"));
}

struct UnrecordedName : testing::Test, Rivals {
  UnrecordedName() : Rivals(3) { EXPECT_TRUE(first.remove_vm()); }

  void cut_pool(size_t nodes) {
    for (size_t i = 0; i < nodes; ++i)
      world.fabric.cut(first.computer.port, node(i).computer().port);
  }
  Result<> add() {
    pb::VmSpec spec;
    spec.set_name(Rival::kVm);
    spec.set_size_bytes(kPageSize);
    spec.set_quota_bytes(kPageSize);
    return world.run(first.shard->add_vm(spec));
  }
};

TEST_F(UnrecordedName, IsNotGivenWhileThePoolIsAway) {
  for (const Duration unnoticed : {0s, 20s}) {
    cut_pool(3);
    world.run_for(unnoticed);
    ASSERT_TRUE(failed_with(add(), Code::unreachable));
    EXPECT_FALSE(first.has_vm());
    world.fabric.mend_all();
    world.run_for(10s);
    EXPECT_TRUE(add() && first.write(2) && first.remove_vm());
  }
}

TEST_F(UnrecordedName, TakesNoGuestBeforeThat) {
  cut_pool(3);
  pb::VmSpec spec;
  spec.set_name(Rival::kVm);
  spec.set_size_bytes(kPageSize);
  spec.set_quota_bytes(kPageSize);
  Scope adding;
  adding.spawn([](Task<Result<>> task) -> Task<> {
    const Result<> added = co_await task;
    EXPECT_TRUE(!added && added.error().message.contains("is not added"));
  }(first.shard->add_vm(spec)));
  EXPECT_FALSE(world.run_until([&] { return first.has_vm(); }, 60s));
}

TEST_F(UnrecordedName, ButOnePoolNodeIsEnough) {
  cut_pool(2);
  world.run_for(20s);
  EXPECT_TRUE(add());
}

TEST_F(ForgottenName, NorIfOnlyASilentPoolNodeKnowsIt) {
  for (PoolServer* node : cluster.pool() | std::views::drop(1)) {
    world.fabric.cut(host(0).computer().port, node->computer().port);
    world.fabric.cut(cluster.pool()[0]->computer().port, node->computer().port);
    world.fabric.cut(node->computer().port, cluster.pool()[0]->computer().port);
  }
  host(0).computer().etcd.cut_off = false;
  world.run_for(20s);
  cluster.order_vm(host(0), 16, Activity::rest, "unheard");
  ASSERT_TRUE(world.run_until([&] { return host(0).tenants.contains("unheard"); }, 60s));
  host(0).computer().etcd.cut_off = true;
  cluster.pool()[0]->kill();
  restore();
  EXPECT_FALSE(other_host_adds("unheard")) << "two VMs have one name";
}

}  // namespace
}  // namespace tierswap::sim
