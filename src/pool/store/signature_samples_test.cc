#include "pool/store/signature_samples.h"

#include <gtest/gtest.h>

#include "pool/manager/test_pool.h"
#include "pool/store/changes.h"
#include "pool/store/tuning.h"

namespace tierswap {
namespace {

struct SignatureSampling : testing::Test {
  // A journal and its state, as after a start.
  struct Run {
    explicit Run(sim::Computer& computer)
        : journal(computer.machine(), state, {.label = "test", .extent_bytes = 4 * kKiB}) {}

    PoolState state;
    Journal journal;
    SignatureSamples samples{journal, state};
  };

  SignatureSampling() { start(); }
  ~SignatureSampling() override { computer.kill(); }

  void start() {
    computer.kill();
    run.reset();
    computer.boot();
    run.emplace(computer);
    ASSERT_TRUE(world.run(run->journal.open()));
    ASSERT_TRUE(world.run(run->journal.start()));
    run->journal.set_incarnation(1);
  }
  void commit() {
    world.run([](Journal& journal) -> Task<Done> {
      co_await journal.durable();
      co_return {};
    }(run->journal));
  }
  // Only its middle is the same each time.
  Bytes signature_with(uint64_t certificate) {
    ++made;
    return TestOwner::contents(made, 80) + TestOwner::contents(certificate, 460) +
           TestOwner::contents(made + 500, 70 + made % 3);
  }

  static constexpr OwnerId kOwner{3};
  sim::World world{1};
  sim::Computer computer{world, "pool/0", 4 * kMiB};
  std::optional<Run> run;
  uint64_t made = 1000;
};

TEST_F(SignatureSampling, EverySignatureComesBackAfterRenewalsCheckpointsAndARestart) {
  std::map<Bytes, Bytes> kept;
  for (uint64_t i = 0; i < 60; ++i) {
    const Bytes signature = signature_with(i / 3);
    kept[signature] = run->samples.shorten(kOwner, signature);
    if (i / 3 < tuning::kSignatureSamplesPerOwner) EXPECT_LT(kept[signature].size(), 170);
  }
  for (int i = 0; i < 2000; ++i) {
    run->journal.append(pool_change::recovery_phase(pb::WHOLE));
    commit();
  }
  start();
  for (const auto& [signature, shortened] : kept)
    EXPECT_EQ(run->samples.restore(kOwner, shortened), signature);
}

TEST_F(SignatureSampling, OnlyASampleThatNothingNeedsIsReplaced) {
  const Bytes oldest = signature_with(0);
  const Bytes shortened = run->samples.shorten(kOwner, oldest);
  for (uint64_t renewal = 1; renewal < 40; ++renewal) {
    commit();
    start();
    run->samples.note_in_use(kOwner, shortened);
    EXPECT_LT(run->samples.shorten(kOwner, signature_with(renewal)).size(), 170);
  }
  commit();
  EXPECT_EQ(run->samples.restore(kOwner, shortened), oldest);
}

}  // namespace
}  // namespace tierswap
