// How much a compaction asks of the pool at once.
#include <gtest/gtest.h>

#include "host/mover/tuning.h"
#include "sim/run/test_script.h"

namespace tierswap::sim {
namespace {

TEST(CompactionReads, AreOneFullSegmentsWorthAtATime) {
  constexpr uint32_t kPages = 9'600;
  constexpr Duration kReadTime = 2ms;
  PagingHost run({.dram_bytes = 0, .host_nvm_bytes = 16 * kMiB, .pool_nvm_bytes = 256 * kMiB}, 1,
                 kPages, kPages, {});
  Tenant& vm = run.guest(0);
  for (PoolServer* server : run.cluster.pool()) server->computer().disk.read_latency = kReadTime;
  std::multimap<Time, uint64_t> asked;
  run.host.computer().port.tamper = [&](bool is_reply, Bytes& message) {
    pb::Request request;
    if (!is_reply && request.ParseFromString(message) && request.has_read_segment())
      asked.emplace(run.world.now(), request.read_segment().length());
  };
  Scope frees;
  for (PageNo page = 0; page < kPages; page += 32) {
    frees.spawn([](Tenant& tenant, PageRange pages) -> Task<> {
      EXPECT_TRUE(co_await tenant.space()->free(pages, kNever));
    }(vm, {page, 31}));
  }
  run.world.run_for(5s);
  run.host.computer().port.tamper = nullptr;

  uint64_t all = 0;
  for (const auto& [time, bytes] : asked) {
    all += bytes;
    uint64_t together = 0;
    for (auto at = asked.lower_bound(time); at != asked.lower_bound(time + kReadTime); ++at)
      together += at->second;
    ASSERT_LE(together, tuning::kMaxDemotionBatchBytes * 9 / 8);
  }
  EXPECT_GT(all, 2 * tuning::kMaxDemotionBatchBytes);
}

}  // namespace
}  // namespace tierswap::sim
