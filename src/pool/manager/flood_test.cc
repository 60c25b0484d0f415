// One key sends a pool node as much as it will take, while the node's disk is slow to sync.
#include <gtest/gtest.h>

#include "format/manifest.h"
#include "io/gather.h"
#include "pool/manager/test_pool.h"

namespace tierswap {
namespace {

Task<pb::Reply> call(Peer& peer, pb::Request request) {
  co_return co_await peer.call(std::move(request), 50s);
}

Task<> start(PoolNode& node) { EXPECT_TRUE(co_await node.start()); }

struct Flood {
  explicit Flood(uint64_t disk_bytes = 16 * kMiB) : pool(3, disk_bytes) {}

  // Sends `count` requests to pool/0 at once, and waits for the answers.
  void send(sim::Computer& sender, uint64_t count,
            const std::function<void(uint64_t, pb::Request&)>& fill) {
    Peer peer(sender.process, sender.port, "pool/0", "pool/0");
    std::vector<Task<pb::Reply>> calls;
    for (uint64_t n = 1; n <= count; ++n) {
      pb::Request request;
      request.set_epoch(std::to_underlying(kFirstEpoch));
      fill(n, request);
      if (&sender == &host.computer) host.sign_request(request);
      calls.push_back(call(peer, std::move(request)));
    }
    const Duration usual = std::exchange(victim.disk.write_latency, 100ms);
    pool.world.run(gather(std::move(calls)));
    victim.disk.write_latency = usual;
  }

  void expect_unharmed() {
    pool.world.run_for(5s);
    ASSERT_FALSE(victim.process.halted()) << "the node has stopped: " << *victim.process.halted();
    pool.boot(0);
    Scope starting;
    starting.spawn(start(*pool.nodes[0].running));
    pool.world.run_for(5s);
    ASSERT_FALSE(victim.process.halted()) << "the node has stopped: " << *victim.process.halted();
    EXPECT_TRUE(TestOwner(pool, 1).put(0, 1, 1));
  }

  TestPool pool;
  TestOwner host{pool};
  sim::Computer& victim = pool.nodes[0].computer;
  sim::Computer& fellow = pool.nodes[2].computer;
};

struct Flooding : testing::Test, Flood {};

TEST_F(Flooding, WithManifestsStopsNoNode) {
  send(host.computer, 400, [](uint64_t n, pb::Request& request) {
    *request.mutable_record_ledger()->mutable_manifest()->mutable_number() =
        encode(TestOwner::name(n));
    request.mutable_record_ledger()->mutable_manifest()->set_manifest(
        Bytes(kMaxManifestBytes - 64, 'x'));
  });
  expect_unharmed();
}

TEST_F(Flooding, WithDraftsOfCatalogsStopsNoNode) {
  send(host.computer, 100, [](uint64_t n, pb::Request& request) {
    pb::CatalogUpdate& update = *request.mutable_record_ledger()->mutable_catalog();
    update = TestOwner::catalog_of_size(n, 256 * kKiB);
    *update.mutable_up_to() = update.catalog().segments().rbegin()->name();
  });
  expect_unharmed();
}

TEST_F(Flooding, WithRefillsOfManyRangesStopsNoNode) {
  constexpr uint64_t kSegments = 400;
  for (uint64_t n = 1; n <= kSegments; ++n) ASSERT_TRUE(host.put(0, 1, n, 4 * kKiB));
  send(host.computer, kSegments, [](uint64_t n, pb::Request& request) {
    pb::RefillSegment& refill = *request.mutable_refill_segment();
    *refill.mutable_name() = encode(TestOwner::name(n));
    *refill.mutable_generation() = encode(TestOwner::name(kSegments + 2 * n));
    refill.mutable_offsets()->Resize(4 * kMaxSegmentSlots, 4000);
    refill.mutable_lengths()->Resize(4 * kMaxSegmentSlots, 0);
    refill.set_checksum(checksum(refill.data()));
    refill.set_partner(1);
  });
  expect_unharmed();
}

TEST_F(Flooding, WithASwollenHeadStopsNoNode) {
  ASSERT_TRUE(outcome(host.record(0, {})));
  send(host.computer, 1, [](uint64_t n, pb::Request& request) {
    pb::SealedHead& head = *request.mutable_record_ledger()->mutable_head();
    *head.mutable_number() = encode(TestOwner::name(n));
    pb::SealedHead::GetReflection()->MutableUnknownFields(&head)->AddLengthDelimited(
        99, Bytes(20 * kMiB, 0));
  });
  expect_unharmed();
}

void send_a_large_manifest_to_a_full_node(uint64_t disk_bytes) {
  TestPool pool(2, disk_bytes);
  TestOwner host(pool);
  sim::Process& victim = pool.nodes[0].computer.process;
  victim.on_halt = [] {};
  uint64_t segments = 0;
  while (host.put(0, 1, segments + 1, 32 * kKiB)) ++segments;
  ASSERT_GT(segments, 50);
  pb::Request request;
  *request.mutable_record_ledger()->mutable_manifest()->mutable_number() =
      encode(TestOwner::name(1));
  request.mutable_record_ledger()->mutable_manifest()->set_manifest(
      Bytes(kMaxManifestBytes - 64, 'x'));
  host.call(0, request);
  pool.world.run_for(10s);
  EXPECT_FALSE(victim.halted()) << "the node has stopped: " << *victim.halted();
}

TEST(LargeManifest, StopsNoFullNode) { send_a_large_manifest_to_a_full_node(32 * kMiB); }

TEST(LargeManifest, NorATinyOne) { send_a_large_manifest_to_a_full_node(4 * kMiB); }

TEST(InventedHosts, StopNoPoolNode) {
  Flood flood(2 * kMiB);
  constexpr uint64_t kAtOnce = 4000;
  for (uint64_t round = 0; round < 25 && !flood.victim.process.halted(); ++round) {
    flood.send(flood.fellow, kAtOnce, [round](uint64_t n, pb::Request& request) {
      request.set_owner(round * kAtOnce + n + 1);
      request.set_epoch(UINT64_MAX);
      request.mutable_read_ledger();
    });
  }
  flood.expect_unharmed();
}

}  // namespace
}  // namespace tierswap
