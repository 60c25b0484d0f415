// What a host keeps when the ledger cannot prove its pages current. A paged guest checks each
// page's version, so its pages need no such proof. A swap disk's do.
#include <gmock/gmock.h>

#include "sim/run/test_reboot_story.h"
#include "sim/run/test_rivals.h"

namespace tierswap::sim {
namespace {

// The story's VM is memory, and the host also has a swap disk of one page.
struct MixedHost : RebootStory {
  MixedHost() {
    host.vm->space().record_as_memory();
    for (PageNo page = 0; page < kPages; ++page) pages[page].may_be_lost = page != from_before;
    write_lost_pages(host);
    world.run_for(10s);
  }
  void add_swap_disk() {
    pb::VmSpec spec;
    spec.set_name("other");
    spec.set_size_bytes(kPageSize);
    spec.set_quota_bytes(kPageSize);
    ASSERT_TRUE(world.run(host.daemon->add_vm(spec)));
    world.run_for(2s);
  }
  std::vector<PageNo> memory_pages(bool (PageLocation::*is)() const) const {
    std::vector<PageNo> found;
    for (PageNo page = 0; page < kPages; ++page) {
      if ((host.daemon->location_of(memory, page).*is)()) found.push_back(page);
    }
    return found;
  }

  const VmId memory{host.vm->space().spec().id()};
  const PageNo from_before = pool_pages().front();  // The VM wrote it as a swap disk.
};

TEST(DoubtedPages, TheSafeOrderAfterARestoreKeepsThoseOfPagedGuests) {
  MixedHost story;
  story.add_swap_disk();
  std::vector<PageNo> in_pool = story.memory_pages(&PageLocation::in_pool);
  ASSERT_EQ(std::erase(in_pool, story.from_before), 1);
  ASSERT_FALSE(in_pool.empty());
  story.reboot_onto({});
  story.world.etcd.begin_era(EraCause::restore);
  ASSERT_FALSE(story.comes_up());
  ASSERT_TRUE(story.host.daemon->override_start(pb::DISCARD_PAGES));
  ASSERT_TRUE(story.comes_up());
  EXPECT_EQ(story.memory_pages(&PageLocation::in_pool), in_pool);
}

// An external etcd forgets a write that no witness has, and the host's disk goes back with it. Only
// the fifth pool node has seen that root.
struct SeenByOneNode : Rivals {
  SeenByOneNode() : Rivals(5) {
    first.computer.etcd.is_external = true;
    pb::LedgerRoot root;
    root.ParseFromString(world.run(cluster.registry.disk("host/0"))->ledger_root());
    for (const pb::Witness& witness : root.set().witnesses()) node(witness.node()).kill();
    for (PoolServer* server : cluster.pool()) fifth = server->running() ? server : fifth;
    world.fabric.cut(first.computer.port, fifth->computer().port);
    const Image old = first.computer.disk.durable();
    EXPECT_TRUE(first.write(2));
    world.run_for(3s);
    first.lose_power();
    first.computer.disk.restore(old);
    world.etcd.keys = backup;
    world.fabric.mend_all();
  }
  void expect_no_stale_page() {
    for (PoolServer* server : cluster.pool()) server->start();
    world.run_for(5s);
    first.start();
    ASSERT_TRUE(first.comes_up());
    EXPECT_NE(first.read_as_new_client(), 1) << "a stale page";
  }

  PoolServer* fifth = nullptr;
};

TEST(RootThatOneNodeSaw, ExposesTheDiskThoughThatNodeAnswersLast) {
  SeenByOneNode run;
  run.fifth->computer().port.extra_latency = 30ms;
  run.expect_no_stale_page();
}

TEST(RootThatOneNodeSaw, ExposesTheDiskThoughThatNodeHasRestarted) {
  for (const bool reboots : {false, true}) {
    SeenByOneNode run;
    reboots ? run.fifth->lose_power() : run.fifth->kill();
    run.expect_no_stale_page();
  }
}

TEST(RootThatOneNodeSaw, ExposesTheDiskThoughThatNodeIsCutOff) {
  SeenByOneNode run;
  run.world.fabric.cut(run.first.computer.port, run.fifth->computer().port);
  run.world.loop.at(run.world.now() + 20s, [&] { run.world.fabric.mend_all(); });
  run.expect_no_stale_page();
}

}  // namespace
}  // namespace tierswap::sim
