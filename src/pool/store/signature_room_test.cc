// The simulator's signatures have 8 bytes, and real ones over 500. A pool node keeps one with each
// refilled segment.
#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"
#include "sim/run/test_known_bug.h"

namespace tierswap {
namespace {

// Takes a signature that is followed by any padding.
class LenientSigner final : public Signer {
 public:
  explicit LenientSigner(Signer& inner) : inner_(inner), bytes_(inner.sign("").size()) {}

  KeyId key() override { return KeyId::unknown; }
  Bytes sign(ByteView statement) override { return inner_.sign(statement); }
  bool verify(const std::string& name, ByteView statement, ByteView signature) override {
    return inner_.verify(name, statement, signature.substr(0, bytes_));
  }

 private:
  Signer& inner_;
  size_t bytes_;
};

struct SignaturesInAFullPool : testing::Test {
  SignaturesInAFullPool() {
    for (const uint32_t n : {0, 1}) {
      pool.kill(n);
      sim::Computer& computer = pool.nodes[n].computer;
      computer.boot();
      const Machine machine{computer.process, computer.disk, computer.rollback_marker,
                            computer.port,    computer.etcd, signers.emplace_back(computer.signer)};
      const std::string name = node_name(PoolNodeId{n});
      pool.nodes[n].running =
          std::make_unique<PoolNode>(machine, PoolNodeOptions{"test", PoolNodeId{n}, name, name});
      EXPECT_TRUE(pool.world.run(pool.nodes[n].running->start()));
    }
    pool.world.run_for(3s);
  }

  void fill_and_refill(size_t padding) {
    uint64_t segments = 0;
    while (owner.put(0, 1, segments + 1, segment_bytes)) ++segments;
    ASSERT_GT(segments, 50);
    for (uint64_t count = 1; count <= segments; ++count) {
      const Result<> refilled = refill(count, padding);
      ASSERT_TRUE(refilled) << refilled.error().message;
    }
  }

  Result<> refill(uint64_t count, size_t padding) {
    pb::Request request;
    pb::RefillSegment& refill = *request.mutable_refill_segment();
    *refill.mutable_name() = encode(TestOwner::name(count));
    *refill.mutable_generation() = encode(TestOwner::name(1000));
    refill.add_offsets(0);
    refill.add_lengths(4);
    refill.set_data("anew");
    refill.set_checksum(checksum(refill.data()));
    refill.set_partner(1);
    owner.sign_request(request);
    refill.mutable_generation_signature()->append(padding, 'x');
    refill.mutable_generation_signature()->append(TestOwner::contents(count, varying_bytes));
    sign(owner.computer.signer, request);
    Peer peer(owner.computer.process, owner.computer.port, "pool/0", "pool/0");
    return outcome(pool.world.run(peer.call(std::move(request), 20s)));
  }

  uint64_t segment_bytes = 32 * kKiB;
  uint64_t varying_bytes = 0;  // Of the padding.
  std::deque<LenientSigner> signers;
  TestPool pool{2, 4 * kMiB};
  TestOwner owner{pool};
};

TEST_F(SignaturesInAFullPool, ShortOnesLetEverySegmentBeRefilled) { fill_and_refill(0); }

TEST_F(SignaturesInAFullPool, SoDoThoseOfTheRealSize) { fill_and_refill(530); }

TEST_F(SignaturesInAFullPool, AlsoIfOnlyTheirCertificateIsTheSame) {
  varying_bytes = 64;
  fill_and_refill(466);
}

TEST_F(SignaturesInAFullPool, AlsoWithTinySegments) {
  sim::expect_known_bug("N873", "no room for a refill", [this] {
    segment_bytes = 8 * kKiB;
    varying_bytes = 64;
    fill_and_refill(466);
  });
}

}  // namespace
}  // namespace tierswap
