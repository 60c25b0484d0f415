#include "format/manifest.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(Manifest, OnlyWhatTheHostHasSealedOpens) {
  pb::Manifest manifest;
  manifest.add_vms(7);
  const pb::SealedManifest sealed = seal_manifest("secret", OwnerId{1}, {Epoch{2}, 3}, manifest);
  EXPECT_EQ(open_manifest("secret", OwnerId{1}, sealed).value_or(pb::Manifest()).vms_size(), 1);
  EXPECT_FALSE(open_manifest("another", OwnerId{1}, sealed));
  EXPECT_FALSE(open_manifest("secret", OwnerId{2}, sealed));

  pb::SealedManifest forged = sealed;
  forged.clear_manifest();
  EXPECT_FALSE(open_manifest("secret", OwnerId{1}, forged));
  forged = sealed;
  forged.mutable_number()->set_count(4);
  EXPECT_FALSE(open_manifest("secret", OwnerId{1}, forged));
  forged = sealed;
  forged.clear_tag();
  EXPECT_FALSE(open_manifest("secret", OwnerId{1}, forged));
}

}  // namespace
}  // namespace tierswap
