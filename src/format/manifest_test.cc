#include "format/manifest.h"

#include <gtest/gtest.h>

namespace tierswap {
namespace {

TEST(Manifest, OnlyWhatTheHostHasSealedOpens) {
  pb::Manifest manifest;
  manifest.add_vms()->set_id(7);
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

TEST(Manifest, AVmTakesNoMoreThanItsBound) {
  pb::Manifest manifest;
  pb::VmSpec& vm = *manifest.add_vms();
  vm.set_name(std::string(64, 'x'));
  vm.set_id(UINT64_MAX);
  vm.set_owner(UINT32_MAX);
  vm.set_size_bytes(uint64_t{1} << 48);
  vm.set_quota_bytes(uint64_t{1} << 48);
  vm.set_is_memory(true);
  vm.set_swap_rate_bytes(uint64_t{1} << 48);
  vm.mutable_admission()->set_epoch(UINT64_MAX);
  vm.mutable_admission()->set_count(UINT32_MAX);
  *vm.mutable_quota_change() = vm.admission();
  pb::Manifest::MissedSwapOuts& missed = *manifest.add_missed();
  missed.set_vm(UINT64_MAX);
  missed.set_after(UINT64_MAX);
  missed.set_up_to(UINT64_MAX);
  EXPECT_LE(manifest.ByteSizeLong(), manifest_bytes(vm));
}

}  // namespace
}  // namespace tierswap
