#include "host/pager/origins.h"

#include <gtest/gtest.h>

#include "host/pager/fake_space_test.h"
#include "io/linux/linux_loop.h"

namespace tierswap {
namespace {

TEST(Origins, GivesAFingerprintBackOnlyForTheVersionThatItWasTakenOf) {
  constexpr Fingerprint kFingerprint{1, 2, 3};
  LinuxLoop loop;
  FakeSpace space(loop, 100);
  Origins origins(space.backend().cache, 100);
  space.stored[70].version = Version{5};
  origins.set(70, {Version{5}, kFingerprint});
  EXPECT_EQ(origins.get(70).version, Version{5});
  EXPECT_EQ(origins.get(70).fingerprint, kFingerprint);

  space.stored[70].version = Version{6};
  EXPECT_NE(origins.get(70).fingerprint, kFingerprint);
  space.stored.erase(70);
  EXPECT_EQ(origins.get(70).version, Version::none);
}

}  // namespace
}  // namespace tierswap
