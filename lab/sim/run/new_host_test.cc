// A host that joins a cluster long after a restore of etcd, which can have forgotten nothing of it.
#include "sim/run/test_story.h"

namespace tierswap::sim {
namespace {

TEST(NewHostAfterARestore, NeedsNoOrderIfItsFirstStartIsCutShort) {
  spdlog::set_level(spdlog::level::critical);
  Story story(1, 3, /*has_external_etcd=*/false);
  World& world = story.world;
  world.etcd.restore(world.etcd.keys);
  world.run_for(60s);
  Actor<Shard> host(world, "host/1", kMiB);
  const auto start = [&] {
    host.launch(ShardOptions{.cluster = "story", .owner = OwnerId{1}, .secret = Bytes(32, 'b')},
                Shard::Callbacks{});
  };
  start();
  ASSERT_TRUE(world.run_until([&] { return host.computer.rollback_marker.counter.has_value(); }));
  start();
  EXPECT_TRUE(world.run_until([&] { return host.serves(); }, 60s))
      << host.daemon->status().waiting_for();
}

}  // namespace
}  // namespace tierswap::sim
