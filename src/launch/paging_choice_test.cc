#include "launch/paging_choice.h"

#include <gmock/gmock.h>

#include <fstream>

#include "io/linux/scratch_folder.h"

namespace tierswap::launch {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Words = std::vector<std::string>;

QemuCommand with(Words words, const Words& options) {
  words.insert(words.end(), options.begin(), options.end());
  return QemuCommand(std::move(words));
}
QemuCommand of_libvirt(const Words& options) {
  return with({"qemu-system-x86_64", "-name", "web", "-chardev", "null,id=charmonitor"}, options);
}
QemuCommand of_proxmox(const Words& options) { return with({"kvm", "-id", "7"}, options); }
QemuCommand by_hand(const Words& options) { return with({"qemu-system-x86_64"}, options); }

std::string outcome(const Result<PagingChoice>& choice) {
  if (!choice) return "refused";
  if (!choice->why_unpaged.empty()) return "unpaged";
  if (choice->condition == Condition::source_is_paged) return "as its source";
  if (choice->condition == Condition::libvirt_is_lenient) return "unless checked";
  return choice->features.empty() ? "paged" : "paged without it";
}

std::string on_amd(const QemuCommand& command, Wish wish = Wish::none) {
  return outcome(choose_paging(command, wish, {"svm"}));
}

TEST(PagingChoice, AGuestThatBootsLosesNestingUnlessItHasAskedForIt) {
  EXPECT_EQ(on_amd(of_libvirt({"-cpu", "EPYC"})), "paged");
  EXPECT_EQ(on_amd(of_libvirt({"-cpu", "host"})), "paged without it");
  EXPECT_EQ(on_amd(of_libvirt({"-cpu", "EPYC,svm=on"})), "unless checked");
  EXPECT_EQ(on_amd(of_libvirt({"-cpu", "host,svm=on"})), "unpaged");
  EXPECT_EQ(on_amd(of_libvirt({"-cpu", "host,svm=on"}), Wish::named), "unless checked");
  EXPECT_EQ(on_amd(of_proxmox({"-cpu", "kvm64,+svm"})), "unpaged");
  EXPECT_EQ(on_amd(by_hand({"-enable-kvm", "-cpu", "host,+svm"}), Wish::insists),
            "paged without it");
}

TEST(PagingChoice, ARunningGuestNeverLosesIt) {
  const auto arriving = [](const char* cpu) { return Words{"-cpu", cpu, "-incoming", "defer"}; };
  EXPECT_EQ(on_amd(of_libvirt(arriving("EPYC,svm=on"))), "unpaged");
  EXPECT_EQ(on_amd(of_libvirt(arriving("EPYC,svm=off"))), "paged");
  EXPECT_EQ(on_amd(of_proxmox(arriving("host"))), "as its source");
  EXPECT_EQ(on_amd(of_proxmox(arriving("host,-vmx"))), "as its source");
  EXPECT_EQ(on_amd(of_proxmox({"-cpu", "host", "-loadstate", "/state"})), "unpaged");
  EXPECT_EQ(on_amd(by_hand({"-accel", "kvm", "-cpu", "max", "-loadvm", "a"}), Wish::insists),
            "refused");
}

TEST(PagingChoice, ADomainThatAnEarlierReleasePagedGetsTheSameProcessor) {
  const auto withheld = [](const Words& options) {
    return choose_paging(of_libvirt(options), Wish::none, {"vmx"})->withheld_feature;
  };
  EXPECT_EQ(withheld({"-cpu", "Skylake-Server,vmx=off,vmx-ept=on", "-incoming", "defer"}), "vmx");
  EXPECT_EQ(withheld({"-cpu", "Skylake-Server,vmx=off,vmx-ept=off", "-incoming", "defer"}), "");
  EXPECT_EQ(withheld({"-cpu", "Skylake-Server,vmx=off,vmx-ept=on"}), "");
}

TEST(PagingChoice, SoDoesOneWhoseModelImpliesTheDependentFeatures) {
  const auto withheld = [](const char* cpu) {
    return choose_paging(of_libvirt({"-cpu", cpu, "-loadvm", "a"}), Wish::none, {"svm"})
        ->withheld_feature;
  };
  EXPECT_EQ(withheld("EPYC-Rome,svm=off"), "svm");
  EXPECT_EQ(withheld("EPYC-Rome,svm=off,npt=off,nrip-save=off"), "");
  EXPECT_EQ(withheld("EPYC,svm=off"), "");
}

TEST(PagingChoice, OnlyWhatKvmOffersCounts) {
  EXPECT_EQ(on_amd(by_hand({"-cpu", "max", "-loadvm", "a"}), Wish::insists), "paged");
  EXPECT_EQ(outcome(choose_paging(of_proxmox({"-cpu", "host,+svm"}), Wish::none, {})), "paged");
  EXPECT_THAT(choose_paging(of_proxmox({"-cpu", "host"}), Wish::none, {"vmx", "svm"})->features,
              ElementsAre("vmx", "svm"));
}

TEST(PagingChoice, ADaemonThatIgnoresTheConditionHasNotConfirmedIt) {
  const PagingChoice choice{.condition = Condition::source_is_paged, .features = {"svm"}};
  const Vm of_an_earlier_release{.socket = "/socket"};
  EXPECT_EQ(outcome(confirm(choice, Wish::none, of_an_earlier_release)), "unpaged");
  EXPECT_THAT(confirm(choice, Wish::insists, of_an_earlier_release).error().message,
              HasSubstr("add `,-svm` to -cpu"));
  EXPECT_THAT(confirm(choice, Wish::none, {.meets_condition = true})->why_unpaged, IsEmpty());
}

TEST(PagingChoice, AnObstacleKeepsADomainFromBootingButNotFromResuming) {
  const Words device{"-device", "scsi-block,drive=lun"};
  EXPECT_EQ(on_amd(of_libvirt(device), Wish::named), "refused");
  EXPECT_EQ(on_amd(with(of_libvirt(device).words(), {"-incoming", "defer"}), Wish::named),
            "unpaged");
}

TEST(PagingChoice, ADevicesHugePagesAreNoObstacle) {
  EXPECT_EQ(on_amd(of_libvirt({"-object", "memory-backend-memfd,id=m,size=1G,hugetlb=on", "-device",
                               "virtio-mem-pci,memdev=m"}),
                   Wish::named),
            "paged");
}

TEST(PagingChoice, WhatOnlyStockQemuCanStartIsLeftToIt) {
  for (const Words& options :
       {Words{"-object", "memory-backend-epc,id=sgx,size=64M"}, Words{"-m", "9T"},
        Words{"-blockdev", R"({"driver":"raw","file":{"driver":"io_uring"}})"},
        Words{"-drive", "file.driver=nvme"}, Words{"-object", "cryptodev-vhost-user,id=c"},
        Words{"-netdev", "passt,id=n,vhost-user=on"}, Words{"-incoming", "rdma:host:1"},
        Words{"-global", "migration.mode=cpr-exec"},
        Words{"-global", "driver=migration,property=mode,value=cpr-transfer"}}) {
    EXPECT_EQ(on_amd(of_proxmox(options)), "unpaged") << options.back();
  }
}

TEST(PagingChoice, AlsoIfAFileSetsTheModeOfMigration) {
  const ScratchFolder folder;
  std::ofstream(folder / "config")
      << "[global]\n driver = \"migration\"\n property = \"mode\"\n value = \"cpr-transfer\"\n";
  EXPECT_EQ(on_amd(of_proxmox({"-readconfig", folder / "config"})), "unpaged");
}

}  // namespace
}  // namespace tierswap::launch
