#include "host/shard/stored_index.h"

#include <gtest/gtest.h>

#include "format/record.h"
#include "sim/computer.h"

namespace tierswap {
namespace {

TEST(StoredIndexTest, AFollowerRefusesAWrongSecretAfterEachCommitAndEachCheckpoint) {
  sim::World world(1);
  sim::Computer computer(world, "host/0", 4 * kMiB);
  computer.boot();
  const ShardOptions right{.secret = Bytes(32, 'r')};
  const ShardOptions wrong{.secret = Bytes(32, 'w')};
  const auto follow = [&](const ShardOptions& options) {
    return world.run(StoredIndex(computer.machine(), options).follow(options.secret));
  };
  StoredIndex running(computer.machine(), right);
  ASSERT_TRUE(world.run(running.journal.open()));
  ASSERT_TRUE(world.run(running.journal.start()));
  running.journal.set_incarnation(1);
  pb::HostChange change;
  change.set_secret_check(secret_check_value(right.secret));
  for (int commit = 1, trims = 0; trims < 2; ++commit) {
    const uint64_t log_bytes = running.journal.log_bytes();
    change.mutable_start_state()->set_boot(commit);
    running.journal.append(std::exchange(change, {}).SerializeAsString());
    world.run_for(1s);
    trims += running.journal.log_bytes() < log_bytes ? 1 : 0;
    ASSERT_TRUE(follow(right)) << commit;
    EXPECT_FALSE(follow(wrong)) << commit;
    ASSERT_LT(commit, 10'000) << "the log is never trimmed";
  }
}

}  // namespace
}  // namespace tierswap
