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

struct Snapshot : RebootStory {
  // The daemon is cut off, and a memory guest's swap-outs take it past the undone change.
  explicit Snapshot(Knows knows) {
    host.vm->space().record_as_memory();
    world.run_for(10s);
    reach(false);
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
    host.computer.port.reset_connections();
    world.run_for(5s);
    for (PageNo page = 0, writes = 0; writes < 3; ++page) {
      if (!place_of(page).is_local()) continue;
      begin_change(host, page, /*frees=*/false);
      await_answers();
      ++writes;
    }
    EXPECT_GT(counter(), decode(head.counter()));
  }

  void reach(bool anybody) {
    host.computer.etcd.cut_off = !anybody;
    for (PoolActor& node : pool) world.fabric.cut(host.computer.port, node.computer.port);
    if (anybody) world.fabric.mend_all();
  }
  void expect_to_be_found_out() {
    reach(true);
    ASSERT_TRUE(world.run_until([&] { return !host.runs(); }, 20s)) << "it goes on serving";
    ASSERT_FALSE(comes_up());
    EXPECT_THAT(waiting_for(), testing::HasSubstr("has served from an old copy"));
  }
};

TEST(DaemonThatIsPutBack, IsFoundOutThoughItHasPassedTheLostCommit) {
  for (const Knows knows : {Knows::etcd, Knows::witness}) Snapshot(knows).expect_to_be_found_out();
}

TEST(DaemonThatIsPutBack, IsFoundOutThoughItRestartsFirst) {
  Snapshot story(Knows::etcd);
  story.host.kill();
  story.start(story.host);
  story.world.run_for(2s);
  story.expect_to_be_found_out();
}

TEST(DaemonThatIsPutBack, IsFoundOutThoughItRebootsFirst) {
  for (const Knows knows : {Knows::etcd, Knows::witness}) {
    Snapshot story(knows);
    story.reboot();
    story.reach(true);
    ASSERT_FALSE(story.comes_up()) << "its disk passes for current";
    EXPECT_THAT(story.waiting_for(), testing::HasSubstr("has served from an old copy"));
  }
}

}  // namespace
}  // namespace tierswap::sim
