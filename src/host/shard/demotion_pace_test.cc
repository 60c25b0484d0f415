// How a host makes up a large lack of room: in step with its guests' writes.
#include "host/mover/tuning.h"
#include "host/shard/test_storming_host.h"

namespace tierswap {
namespace {

// Its disk has filled while the pool was away. The pool is back, and its uploads hang.
struct BackloggedHost : StormingHost {
  static constexpr PageNo kPages = 2 * kNvmPages;
  static constexpr PageNo kFilledPages = kPages * 90 / 100;
  static constexpr PageNo kLongBatchPages = 120;  // These waste little room.

  BackloggedHost() : StormingHost({}, kPages) {
    computer.disk.on_read = [this](uint64_t, uint64_t length) { read_bytes += length; };
    for (const uint32_t node : {0, 1}) pool.kill(node);
    for (PageNo page = 0; page < kFilledPages; page += kLongBatchPages)
      store(tenant, joined_batch(tenant, page, kLongBatchPages));
    read_bytes = 0;
    for (const uint32_t node : {0, 1}) pool.start(node);
    EXPECT_TRUE(world.run_until([this] { return read_bytes > 0; }, 10s));
    set_pool_latency(2s);
    world.run_for(50ms);
  }

  void set_pool_latency(Duration latency) {
    for (TestPool::Node& node : pool.nodes) node.computer.disk.write_latency = latency;
  }

  MemoryBackend& tenant = add_vm("tenant", 512 * kMiB);
  uint64_t read_bytes = 0;
};

TEST_F(BackloggedHost, BeginsNoMoreDemotionsThanItsGuestsHaveEarnedButEndsWithAllItsRoom) {
  const uint64_t at_first = read_bytes;
  EXPECT_LE(at_first, tuning::kMaxDemotionAllowanceBytes + 2 * tuning::kMaxDemotionBatchBytes);

  constexpr uint64_t kWritten = 2 * kMiB;
  for (PageNo page = 0; page < kWritten / kPageSize; page += kBatchPages)
    store(tenant, joined_batch(tenant, kFilledPages + page));
  world.run_for(50ms);
  EXPECT_GE(read_bytes - at_first, kWritten);

  set_pool_latency(50us);
  const auto has_room = [this] {
    // NOLINTNEXTLINE(*-optional-access)
    return shard->status().vms(0).local_pages() < kPages * 85 / 100;
  };
  EXPECT_TRUE(world.run_until(has_room, 30s));
}

}  // namespace
}  // namespace tierswap
