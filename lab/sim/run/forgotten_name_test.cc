// A VM's name is unique in the cluster, also after etcd has forgotten it.
#include "sim/run/test_known_bug.h"
#include "sim/run/test_swap_disks.h"

namespace tierswap::sim {
namespace {

TEST(ForgottenName, IsNotGivenToAnotherHostWhileItsVmLives) {
  expect_known_bug("K50", "two VMs have one name", [] {
    SwapDisks run({.hosts = 2});
    const Etcd::Keys backup = run.world.etcd.keys;
    const std::string name = run.add(run.host(0), 16).model.spec.name();
    run.host(0).computer().etcd.cut_off = true;
    run.world.etcd.restore(backup);
    run.world.run_for(5s);
    run.cluster.order_vm(run.host(1), 16, Activity::rest, name);
    run.world.run_for(20s);
    EXPECT_FALSE(run.host(1).tenants.contains(name)) << "two VMs have one name";
  });
}

}  // namespace
}  // namespace tierswap::sim
