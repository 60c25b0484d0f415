#include <gmock/gmock.h>

#include "launch/qemu_command.h"

namespace tierswap::launch {
namespace {

using testing::HasSubstr;
using testing::Optional;
using Words = std::vector<std::string>;

QemuCommand joined(Words first, const Words& options) {
  first.insert(first.end(), options.begin(), options.end());
  return QemuCommand(std::move(first));
}

QemuCommand of_libvirt(const Words& options) {
  return joined({"qemu-system-x86_64", "-name", "guest=instance-0000002a,debug-threads=on",
                 "-chardev", "socket,id=charmonitor,fd=31,server=on,wait=off"},
                options);
}

QemuCommand of_proxmox(const Words& options) {
  return joined({"/usr/bin/kvm", "-id", "104", "-name", "mail", "-daemonize", "-smbios",
                 "type=1,uuid=0b6c1a52-7e0f-4c7b-9d53-52f1c0a4e9aa", "-m", "512"},
                options);
}

Words ram_in(const std::string& back_end) {
  return {"-object", back_end + ",id=ram,size=512M", "-numa", "node,memdev=ram"};
}

TEST(Obstacles, AProxmoxGuestIsKnownByItsNumberAndItsSmbiosUuid) {
  const QemuCommand command = of_proxmox({"-loadstate", "/dev/pve/state"});
  EXPECT_EQ(command.guest_name(), "pve-104");
  EXPECT_EQ(command.start().uuid(), "0b6c1a52-7e0f-4c7b-9d53-52f1c0a4e9aa");
  EXPECT_TRUE(command.start().resumes());
}

TEST(Obstacles, AManagersOrdinaryGuestHasNone) {
  for (const Words& options :
       {Words{}, ram_in("memory-backend-ram"), ram_in("memory-backend-memfd,share=off"),
        Words{"-machine", "q35,dump-guest-core=off", "-overcommit", "mem-lock=off"},
        Words{"-device", "virtio-vga", "-spice", "port=0,gl=off", "-display", "none"},
        Words{"-object", "memory-backend-file,id=nv,size=1G,mem-path=/nv,share=on", "-device",
              "nvdimm,memdev=nv"}}) {
    EXPECT_EQ(of_libvirt(options).why_left_unpaged(), std::nullopt);
    EXPECT_EQ(of_proxmox(options).why_left_unpaged(), std::nullopt);
  }
}

TEST(Obstacles, WhateverWouldBeRefusedIsLeftUnpagedAndNamed) {
  const std::vector<std::pair<Words, std::string>> cases{
      {{"-device", R"({"driver":"vhost-user-fs-pci","tag":"share"})"}, "vhost-user-fs-pci"},
      {{"-netdev", "type=vhost-user,id=net0"}, "vhost-user"},
      {{"-device", "vfio-pci,host=0000:01:00.0"}, "vfio-pci"},
      {{"-device", "scsi-block,drive=lun"}, "scsi-block"},
      {{"-overcommit", "mem-lock=on"}, "mem-lock=on"},
      {{"-mem-path", "/dev/hugepages"}, "-mem-path"},
      {ram_in("memory-backend-file,mem-path=/run/hugepages/kvm/2048kB"), "in a file"},
      {ram_in("memory-backend-memfd,hugetlb=on"), "hugetlb=on"},
      {ram_in("memory-backend-memfd,share=on"), "share=on"},
      {{"-machine", "q35,confidential-guest-support=sev0"}, "encrypted"},
      {{"-machine", "q35,dump-guest-core=on", "-incoming", "defer"}, "dump-guest-core=on"},
      {{"-numa", "node,memdev=unknown"}, "memdev=unknown"},
      {{"-device", "virtio-vga-gl"}, "virtio-vga-gl"},
      {{"-device", "virtio-gpu-pci,blob=true"}, "blob=on"},
      {{"-display", "egl-headless,gl=core"}, "OpenGL"},
      {{"-blockdev", R"({"driver":"nvme","device":"0000:02:00.0"})"}, "nvme"},
  };
  for (const auto& [options, named] : cases) {
    EXPECT_THAT(of_libvirt(options).why_left_unpaged(), Optional(HasSubstr(named)));
    EXPECT_THAT(of_proxmox(options).why_left_unpaged(), Optional(HasSubstr(named)));
  }
}

TEST(Obstacles, AQemuThatNoManagerHasStartedIsLeftUnpaged) {
  EXPECT_THAT(QemuCommand({"qemu-system-x86_64", "-name", "test"}).why_left_unpaged(),
              Optional(HasSubstr("neither libvirt nor Proxmox")));
}

TEST(Obstacles, OnlyRamOutsideFilesAndHugePagesTakesFreeMemory) {
  EXPECT_EQ(of_proxmox(ram_in("memory-backend-memfd,share=on")).anonymous_ram_bytes(), 512 << 20);
  EXPECT_EQ(of_proxmox(ram_in("memory-backend-memfd,hugetlb=on")).anonymous_ram_bytes(), 0);
  EXPECT_EQ(of_proxmox(ram_in("memory-backend-file,mem-path=/a")).anonymous_ram_bytes(), 0);
  EXPECT_EQ(of_proxmox({"-mem-path", "/mnt/hugepages/2MB"}).anonymous_ram_bytes(), 0);
}

TEST(Obstacles, TellsHowAGuestComesByNestedVirtualization) {
  EXPECT_EQ(of_libvirt({"-cpu", "Cascadelake-Server,vmx=on"}).nesting("vmx"), Nesting::in_a_model);
  EXPECT_EQ(of_libvirt({"-cpu", "EPYC,svm=off"}).nesting("svm"), Nesting::none);
  EXPECT_EQ(of_libvirt({"-cpu", "host,migratable=on"}).nesting("svm"), Nesting::as_the_host);
  EXPECT_EQ(of_libvirt({"-cpu", "host,svm=on"}).nesting("svm"), Nesting::demanded);
  EXPECT_EQ(of_libvirt({"-accel", "tcg", "-cpu", "EPYC,svm=on"}).nesting("svm"), Nesting::none);
  EXPECT_EQ(of_proxmox({"-cpu", "kvm64,enforce,+vmx"}).nesting("vmx"), Nesting::demanded);
  EXPECT_EQ(of_proxmox({"-cpu", "kvm64,enforce"}).nesting("vmx"), Nesting::none);
  EXPECT_EQ(of_proxmox({"-cpu", "host,-vmx"}).nesting("vmx"), Nesting::none);
  EXPECT_EQ(of_proxmox({"-cpu", "host,-vmx"}).nesting("svm"), Nesting::as_the_host);
}

}  // namespace
}  // namespace tierswap::launch
