// A VM's name is unique in the cluster, also after etcd has forgotten it.
#include "sim/run/test_known_bug.h"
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

TEST_F(ForgottenName, NorIfOnlyItsSilentHostKnowsIt) {
  expect_known_bug("K50", "two VMs have one name", [this] {
    for (PoolServer* node : cluster.pool())
      world.fabric.cut(host(0).computer().port, node->computer().port);
    host(0).computer().etcd.cut_off = false;
    cluster.order_vm(host(0), 16, Activity::rest, "unheard");
    ASSERT_TRUE(world.run_until([&] { return host(0).tenants.contains("unheard"); }, 60s));
    world.run_for(20s);
    host(0).computer().etcd.cut_off = true;
    restore();
    EXPECT_FALSE(other_host_adds("unheard")) << "two VMs have one name";
  });
}

TEST_F(ForgottenName, HoldsUpNoOtherName) {
  restore();
  EXPECT_TRUE(other_host_adds("another"));
}

}  // namespace
}  // namespace tierswap::sim
