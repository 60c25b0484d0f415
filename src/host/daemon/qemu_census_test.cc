#include "host/daemon/qemu_census.h"

#include <gmock/gmock.h>

#include <fstream>

#include "base/units.h"
#include "io/linux/scratch_folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::Field;
using testing::FieldsAre;
using testing::HasSubstr;
using Words = std::vector<std::string>;

class QemuCensusTest : public testing::Test {
 protected:
  QemuCensusTest() {
    fs::create_directories(sockets_);
    fs::create_directories(scratch_ / "root/run/other");
  }

  void add(int pid, const std::string& program, const Words& options, const Words& environment) {
    const fs::path process = scratch_ / "proc" / std::to_string(pid);
    fs::create_directories(process);
    fs::create_symlink(program, process / "exe");
    fs::create_symlink(scratch_ / "root", process / "root");
    std::ofstream(process / "status") << "RssAnon:\t 1024 kB\nRssFile:\t 7 kB\n"
                                      << "RssShmem:\t 2048 kB\nHugetlbPages:\t 4096 kB\n";
    std::ofstream command(process / "cmdline");
    command << "kvm" << '\0';
    for (const std::string& word : options) command << word << '\0';
    std::ofstream variables(process / "environ");
    for (const std::string& entry : environment) variables << entry << '\0';
  }

  Result<std::vector<Qemu>> listed() const { return list_qemus(scratch_ / "proc", sockets_); }
  std::vector<Qemu> found() const { return listed().value(); }
  fs::path file_of(int pid, const char* name) const {
    return scratch_ / "proc" / std::to_string(pid) / name;
  }

 private:
  ScratchFolder scratch_;
  fs::path sockets_ = scratch_ / "root/run/tierswap/host";
};

TEST_F(QemuCensusTest, FindsOnlyThisHostsGuests) {
  add(1, "/usr/bin/qemu-system-x86_64 (deleted)", {"-name", "older"}, {});
  add(2, "/usr/bin/qemu-system-x86_64.stock", {"-id", "104", "-name", "mail"}, {});
  add(3, "/usr/bin/qemu-system-x86_64", {"-name", "other"}, {"TIERSWAP_SOCKETS=/run/other"});
  add(4, "/usr/bin/qemu-system-x86_64", {"-machine", "none"}, {});
  add(5, "/usr/bin/tierswap-qemu", {"-name", "waiting"}, {});
  EXPECT_THAT(found(), ElementsAre(Field(&Qemu::name, "older"), Field(&Qemu::name, "pve-104")));
}

TEST_F(QemuCensusTest, CountsAllOfAnUnpagedGuestAndSaysWhyOnOneLine) {
  add(1, "/usr/bin/qemu-system-x86_64", {}, {"TIERSWAP_WHY_UNPAGED=a\n\x1b\xff device"});
  EXPECT_THAT(account_for(found().at(0), {}), FieldsAre("", "a??? device", 7 * kMiB));
}

TEST_F(QemuCensusTest, ANameKeepsItsLettersAndLosesWhatSteersATerminal) {
  const std::string letters = "Büro почта 倉庫 🙂";
  add(1, "/usr/bin/qemu-kvm", {"-name", letters + "\u009b\u202c\xc0\xaf\xed\xa0\x80\xe2\x82"}, {});
  EXPECT_EQ(found().at(0).name, letters + std::string(12, '?'));
}

TEST_F(QemuCensusTest, WhatCannotBeReadIsNotTakenForAbsent) {
  EXPECT_FALSE(listed());
  add(1, "/usr/bin/qemu-kvm", {}, {});
  fs::remove(file_of(1, "environ"));
  EXPECT_TRUE(found().empty()) << "it has ended";
  fs::create_directory(file_of(1, "environ"));
  EXPECT_FALSE(listed());
}

TEST_F(QemuCensusTest, LeavesOutPagedRamUntilTheGuestIsReleased) {
  const std::string socket = "/run/tierswap/host/vm.mem";
  add(1, "/usr/bin/qemu-system-x86_64", {}, {"TIERSWAP_MEMORY_SOCKET=" + socket});
  pb::ShardStatus host;
  pb::VmStatus& vm = *host.add_vms();
  vm.mutable_spec()->set_name("web@0");
  vm.mutable_spec()->set_is_memory(true);
  vm.mutable_sockets()->set_memory(socket);
  vm.set_in_use(true);
  EXPECT_THAT(account_for(found().at(0), host), FieldsAre("web@0", "", 5 * kMiB));
  vm.set_in_use(false);
  EXPECT_THAT(account_for(found().at(0), host), FieldsAre("", HasSubstr("vm unpage"), 7 * kMiB));
}

}  // namespace
}  // namespace tierswap
