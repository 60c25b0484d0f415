// A machine goes back to a snapshot, with its running daemon. The simulator cannot copy a process,
// so these tests write what the undone future has left elsewhere: the head of its next change.
#include <gmock/gmock.h>

#include "host/ledger/root.h"
#include "registry/signatures.h"
#include "rpc/peer.h"
#include "sim/run/test_reboot_story.h"

namespace tierswap::sim {
namespace {

enum class Knows : uint8_t { etcd, witness };
enum class Reaches : uint8_t { nobody, another_witness, etcd };

void reach(RebootStory& story, bool anybody) {
  Computer& host = story.host.computer;
  host.etcd.cut_off = !anybody;
  for (PoolActor& node : story.pool) story.world.fabric.cut(host.port, node.computer.port);
  if (anybody) story.world.fabric.mend_all();
}

struct Snapshot : RebootStory {
  // The daemon is cut off, and a memory guest's swap-outs take it past the undone change.
  explicit Snapshot(Knows knows, Reaches reaches = Reaches::nobody) {
    host.vm->space().record_as_memory();
    world.run_for(10s);
    reach(*this, false);
    const LedgerOwner owner{.secret = Bytes(32, 'a')};
    Computer future(world, "host/0");
    const StoredRoot stored = *world.run(read_root(future.machine(), owner));
    pb::LedgerRoot root = stored.root;
    pb::LedgerHead& head = *root.mutable_head();
    head.mutable_number()->set_count(head.number().count() + 1);
    head.mutable_counter()->set_commits(head.counter().commits() + 1);
    if (knows == Knows::etcd) {
      EXPECT_TRUE(
          world.run(swap_root(future.machine(), owner, stored, root, stored.record.roll_call())));
    } else {
      pb::Request request;
      request.set_epoch(head.number().epoch());
      *request.mutable_signature() = sign_epoch(future.signer, Epoch{request.epoch()});
      *request.mutable_record_ledger()->mutable_head() = seal_head(owner, head);
      Peer peer(future.process, future.port, node_name(pool[0].id), pool[0].address);
      EXPECT_TRUE(world.run(peer.call(request, 10s)).has_ledger_receipt());
    }
    host.computer.etcd.cut_off = reaches != Reaches::etcd;
    if (reaches == Reaches::another_witness) {
      world.fabric.mend_all();
      for (PoolActor& node : pool) {
        if (node.id != pool[1].id) world.fabric.cut(host.computer.port, node.computer.port);
      }
    }
    host.computer.port.reset_connections();
    swap_out_in_silence();
    EXPECT_GT(counter(), decode(head.counter()));
  }

  void swap_out_in_silence() {
    world.run_for(5s);
    for (PageNo page = 0, writes = 0; writes < 3; ++page) {
      if (!place_of(page).is_local()) continue;
      begin_change(host, page, /*frees=*/false);
      await_answers();
      ++writes;
    }
  }

  void restart() {
    host.kill();
    start(host);
    world.run_for(2s);
  }

  void expect_to_be_found_out() {
    reach(*this, true);
    ASSERT_TRUE(world.run_until([&] { return !host.runs(); }, 20s)) << "it goes on serving";
    expect_to_need_an_order();
  }
  void expect_to_need_an_order() {
    reach(*this, true);
    ASSERT_FALSE(comes_up());
    EXPECT_THAT(waiting_for(), testing::HasSubstr("has served from an old copy"));
  }
};

TEST(DaemonThatIsPutBack, IsFoundOutThoughItHasPassedTheLostCommit) {
  for (const Knows knows : {Knows::etcd, Knows::witness}) Snapshot(knows).expect_to_be_found_out();
}

TEST(DaemonThatIsPutBack, IsFoundOutThoughItRestartsFirst) {
  Snapshot story(Knows::etcd);
  story.restart();
  story.expect_to_be_found_out();
}

TEST(DaemonThatIsPutBack, IsFoundOutThoughItRestartsManyTimes) {
  for (const int restarts : {6, 40}) {
    Snapshot story(Knows::etcd);
    for (int i = 0; i < restarts; ++i) {
      story.restart();
      story.host.vm->disk.lease.waive();  // The story's client wants one, unlike a memory guest.
      story.swap_out_in_silence();
    }
    story.expect_to_be_found_out();
  }
}

TEST(DaemonThatIsPutBack, IsFoundOutThoughItReachesAWitnessThatMissedTheChange) {
  for (const Knows knows : {Knows::etcd, Knows::witness}) {
    Snapshot story(knows, Reaches::another_witness);
    story.swap_out_in_silence();
    story.restart();  // That witness may have read the root by now.
    story.host.serves() ? story.expect_to_be_found_out() : story.expect_to_need_an_order();
  }
}

TEST(DaemonThatIsPutBack, IsFoundOutThoughItReachesAnEtcdThatMissedTheChange) {
  Snapshot story(Knows::witness, Reaches::etcd);
  story.swap_out_in_silence();
  story.restart();
  story.expect_to_be_found_out();
}

TEST(DaemonThatIsPutBack, IsFoundOutThoughItRebootsFirst) {
  for (const Knows knows : {Knows::etcd, Knows::witness}) {
    Snapshot story(knows);
    story.reboot();
    reach(story, true);
    ASSERT_FALSE(story.comes_up()) << "its disk passes for current";
    EXPECT_THAT(story.waiting_for(), testing::HasSubstr("has served from an old copy"));
  }
}

// Its heads stop and start again at any moment, and one may be on its way when it is cut off.
TEST(DaemonThatWasOnlyCutOff, KeepsEveryPage) {
  RebootStory story;
  Random& random = story.world.random();
  story.host.vm->space().record_as_memory();
  for (int outages = 0; outages < 30; ++outages) {
    for (int writes = 0; writes < 20; ++writes) {
      if (random.chance(0.3)) reach(story, random.chance(0.3));
      if (random.chance(0.3)) story.world.run_for(5s);
      PageNo page = 0;
      while (!story.place_of(page).is_local()) ++page;
      story.begin_change(story.host, page, /*frees=*/false);
      story.world.run_for(random.spread(1ms, 3s));
    }
    random.chance(0.2) ? story.reboot() : story.host.kill();
    reach(story, true);
    ASSERT_TRUE(story.comes_up()) << story.waiting_for();
    story.world.run_for(2s);
    ASSERT_TRUE(story.host.runs());
    for (PageNo page = 0; page < Story::kPages; ++page)
      ASSERT_TRUE(story.place_of(page).is_stored());
  }
}

TEST(DaemonThatWasOnlyCutOff, KeepsEveryPageWhomeverItHasReached) {
  RebootStory story;
  Random& random = story.world.random();
  Computer& host = story.host.computer;
  story.host.vm->space().record_as_memory();
  for (int step = 0; step < 1000; ++step) {
    if (random.chance(0.2)) {
      reach(story, true);
      host.etcd.cut_off = random.chance(0.5);
      for (PoolActor& node : story.pool) {
        if (random.chance(0.5)) story.world.fabric.cut(host.port, node.computer.port);
      }
    }
    PageNo page = 0;
    while (!story.place_of(page).is_local()) ++page;
    story.begin_change(story.host, page, /*frees=*/false);
    story.world.run_for(random.spread(1ms, 3s));
    ASSERT_TRUE(story.host.runs());
    if (!random.chance(0.05)) continue;
    story.host.kill();
    story.start(story.host);
    ASSERT_TRUE(story.world.run_until([&] { return story.host.serves(); })) << story.waiting_for();
    ASSERT_FALSE(story.host.vm->space().has_lost_a_disk());
  }
}

}  // namespace
}  // namespace tierswap::sim
