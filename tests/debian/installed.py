"""The package, as an operator installs it on a whole Debian. `make test-debian` runs this for each version.

DEBIAN_FOLDER has that version's package, and its system in `machine`.
"""

import json
import os
import re
import shlex
import unittest
from pathlib import Path

from tests.debian.machine import Machine
from tests.harness.processes import ROOT
from tests.harness.scratch import scratch_folder

DRIVE, OTHER_DRIVE = (f"/dev/disk/by-id/nvme-QEMU_NVMe_Ctrl_{serial}" for serial in ("first", "second"))
PAGED, OTHER = (f"9a41f7c2-6d3e-4b58-a0c9-1e7b2d5f8c3{last}" for last in range(2))
# Linux is too slow a guest of an emulated machine. So QEMU loads a file into a paused guest's RAM, from a folder that AppArmor lets it read.
CONTENTS, CONTENTS_BYTES, ADDRESS = "/usr/share/qemu/contents", 64 << 20, 16 << 20
LOADER = ("<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'><arg value='-device'/>"
          f"<arg value='loader,force-raw=on,file={CONTENTS},addr={ADDRESS}'/></commandline>")


def domain(kind: str, name: str, uuid: str, extra: str) -> str:
    """It says nothing of tierswap."""
    return (f"<domain type='{kind}'><name>{name}</name><uuid>{uuid}</uuid><memory unit='MiB'>128</memory><os><type>hvm</type></os>"
            f"<devices><controller type='usb' model='none'/></devices>{extra}</domain>")


def manuals_removal() -> list[str]:
    section = (ROOT / "docs/standalone.md").read_text().partition("## Removing a standalone host")[2]
    return re.findall(r"(?m)^    (\S.*?)(?: +#.*)?$", section)


class Installed(unittest.TestCase):
    def setUp(self) -> None:
        folder = Path(os.environ["DEBIAN_FOLDER"])
        package = max(folder.glob("tierswap_*.deb"), key=os.path.getmtime)
        self.machine = self.enterContext(Machine(folder / "machine", package, self.enterContext(scratch_folder())))
        self.sh = self.machine.run
        self.machine.boot()
        self.sh("tar -xf /dev/vdb -C /root && dpkg --install /root/tierswap_*.deb && systemctl disable --now etcd")

    def vms(self) -> dict[str, dict[str, int]]:
        return {vm["name"]: vm for vm in json.loads(self.sh("tierswap status --json"))["vms"]}

    def fill_a_swap_disk(self) -> None:
        self.uri = self.sh("tierswap vm add kept --size 2MiB --quota 2MiB")
        self.sh(f"head --bytes=2M /dev/urandom >/root/kept && sync /root/kept && nbdcopy /root/kept '{self.uri}'")

    def assert_is_back_whole(self) -> None:
        self.sh("until tierswap status; do sleep 1; done")
        self.sh(f"nbdcopy '{self.uri}' - | cmp - /root/kept")

    def assert_ram_is_right(self) -> None:
        copy = "/var/lib/libvirt/qemu/domain-$(virsh domid paged | xargs)-paged/ram"
        self.sh(f'copy={copy}; virsh qemu-monitor-command paged --hmp "pmemsave {ADDRESS} {CONTENTS_BYTES} \\"$copy\\"" && cmp $copy {CONTENTS} && rm $copy')

    def assert_is_confined(self, name: str, uuid: str) -> None:
        self.assertEqual(self.sh(f"cat /proc/$(cat /run/libvirt/qemu/{name}.pid)/attr/current"), f"libvirt-{uuid} (enforce)")

    def assert_nothing_was_denied(self) -> None:
        self.assertEqual(self.sh("journalctl --quiet --output=cat --grep='apparmor=.DENIED' || true"), "")

    def test_a_host_on_a_drive_pages_confined_domains_through_reboots(self) -> None:
        self.assertIn("is in use", self.machine.refusal("tierswap setup /dev/vda"))
        self.sh(f"mkfs.ext4 {OTHER_DRIVE}")
        self.assertIn("holds something else", self.machine.refusal(f"tierswap setup {OTHER_DRIVE}"))
        for _ in range(2):
            self.assertRegex(self.sh(f"tierswap setup $(realpath {DRIVE})"), r"\nThe host runs, with 512.* MiB .*\n.*\ntierswap qemu enable$")
        self.sh("tierswap qemu enable")
        self.fill_a_swap_disk()

        self.sh(f"head --bytes={CONTENTS_BYTES} /dev/urandom >{CONTENTS}")
        self.sh(f"tierswap vm preset {PAGED} --resident 48MiB --max 48MiB && tierswap vm preset {OTHER} --unpaged")
        for kind, name, uuid, extra, row in ("kvm", "paged", PAGED, LOADER, "paged@0"), ("qemu", "other", OTHER, "", "other"):
            self.sh(f"echo {shlex.quote(domain(kind, name, uuid, extra))} >/root/xml && virsh define /root/xml && virsh start --paused {name}")
            self.assert_is_confined(name, uuid)
            self.assertRegex(self.sh("tierswap vm ls"), f"(?m)^{row} +host/0")
        self.assertGreaterEqual(self.vms()["paged@0"]["used_bytes"], 16 << 20)
        self.sh("systemctl reload tierswap-host && systemctl restart tierswap-host")
        self.assert_ram_is_right()
        self.sh("virsh managedsave paged && virsh start paged")
        self.assert_ram_is_right()
        self.assert_nothing_was_denied()
        self.sh(f"virsh destroy paged && virsh destroy other && tierswap vm preset {OTHER} --clear && virsh autostart other")

        self.machine.drives.reverse()
        self.machine.reboot()
        for ends_suddenly in True, False:
            self.assert_is_back_whole()
            self.sh("until tierswap vm ls | grep '^other@0'; do sleep 1; done")
            self.assert_nothing_was_denied()
            if ends_suddenly:
                self.machine.cut_power()
                self.machine.boot()

        self.assertIn("would freeze: other@0.", self.machine.refusal("dpkg --purge tierswap"))
        self.sh("tierswap status && test -L /usr/bin/qemu-system-x86_64 && virsh destroy other")
        self.sh("while tierswap vm ls | grep '^other@0'; do sleep 1; done")
        self.assertIn("QEMU emulator", self.sh("dpkg --purge tierswap && test ! -L /usr/bin/qemu-system-x86_64 && qemu-system-x86_64 --version"))
        self.assertEqual(self.sh("systemctl is-active tierswap-host tierswap-etcd-member || true").split(), ["inactive"] * 2)

    def test_a_swap_disk_takes_writes_while_its_guest_shuts_down(self) -> None:
        """A unit that stops when libvirt's guests do stands in for the guest. It writes once systemd has nothing else left to stop."""
        self.sh(f"tierswap setup {DRIVE}")
        self.fill_a_swap_disk()
        last_words = ("while systemctl list-jobs | grep -v guest.service | grep -q 'stop *running'; do sleep 1; done; "
                      f"head --bytes=2M /dev/urandom >/root/kept; timeout 60 nbdcopy /root/kept '{self.uri}' && touch /root/written")
        self.sh(f"echo {shlex.quote(last_words)} >/root/stop")
        self.sh("systemd-run --unit=guest --remain-after-exit --property=After=tierswap-host.service --property='ExecStop=sh /root/stop' true")
        self.machine.reboot()
        self.sh("test -e /root/written")
        self.assert_is_back_whole()

    def test_a_host_in_a_folder_waits_for_its_drive_and_can_be_removed(self) -> None:
        folder = "'/srv/100% fast'"
        self.sh(f"mkfs.ext4 {DRIVE} && mkdir {folder} && mount {DRIVE} {folder}")
        self.sh(f"tierswap setup {folder} && test -s {folder}/host/nvm0")
        self.fill_a_swap_disk()

        self.machine.reboot()
        self.assertIn("mount that disk", self.machine.refusal(f"tierswap setup {folder}"))
        self.assertIn("add that to /etc/fstab", self.sh(f"mount {DRIVE} {folder} && tierswap setup {folder}"))
        self.assert_is_back_whole()
        self.sh(rf"echo '{DRIVE} /srv/100%\040fast ext4 defaults' >>/etc/fstab")
        self.machine.reboot()
        self.assert_is_back_whole()

        self.assertIn("is a host already", self.machine.refusal(f"tierswap setup {OTHER_DRIVE}"))
        for command in manuals_removal():
            self.sh(command)
        self.sh(f"tierswap setup {OTHER_DRIVE}")
        self.assertEqual(self.vms(), {})


if __name__ == "__main__":
    unittest.main()
