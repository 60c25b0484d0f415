"""Each row of src/attach/hazards.cc is refused in the monitor, and the guest loses nothing by asking.

The rows are asked of any QEMU, also one that lacks the feature. Put another QEMU first in PATH to test that one.
"""

import re
import shutil
import socket
import threading
import unittest
from pathlib import Path
from typing import Any, NamedTuple

from tests.harness.bare_guests import BareGuestTest
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.linux_guest import LinuxGuest
from tests.harness.processes import wait_until
from tests.hypervisors.guards_test import GET_FEATURES, VERSION_1, shake_hands
from tests.hypervisors.migration_test import PagedTest

SHARED_RAM = "-object", "memory-backend-memfd,id=ram,size=192M,share=on", "-machine", "memory-backend=ram"
# Of the device types that this QEMU has. vhost-vsock copies.
HAZARDOUS_TYPES = re.compile(r"vhost-(?!vsock)|vfio|proxy-dev|scsi-(generic|block)|rdma|-gl\b|rutabaga")


class Request(NamedTuple):
    name: str  # By which it is refused.
    command: str
    arguments: dict[str, Any]
    line: str | None  # The same for HMP.


def device(name: str, driver: str, **properties: str) -> Request:
    line = ",".join([f"device_add {driver}", *(f"{key}={value}" for key, value in properties.items())])
    return Request(name, "device_add", {"driver": driver, **properties}, line)


def blockdev(name: str, driver: str) -> Request:
    return Request(name, "blockdev-add", {"driver": "raw", "node-name": "disk", "file": {"driver": driver, "path": "/nowhere"}},
                   f"drive_add 0 if=none,driver=raw,file.driver={driver},file.path=/nowhere")


def mode(name: str) -> Request:
    return Request(name, "migrate-set-parameters", {"mode": name}, f"migrate_set_parameter mode {name}")


RDMA = [{"channel-type": "main", "addr": {"transport": "rdma", "host": "127.0.0.1", "port": "1"}}]
CRYPTO = {"qom-type": "cryptodev-vhost-user", "id": "crypto", "chardev": "link"}
REQUESTS = [
    *(device("vhost-user", f"vhost-user-{kind}-pci", chardev="link") for kind in ("rng", "scsi", "blk", "input", "fs", "vsock")),
    device("vfio", "vfio-pci", sysfsdev="/nowhere"),
    device("vfio-user", "vfio-user-pci"),
    device("vhost-scsi", "vhost-scsi-pci"),
    device("vhost-vdpa", "vhost-vdpa-device-pci"),
    device("blob=on", "virtio-gpu-pci", blob="on"),
    *(device(driver, driver) for driver in ("x-pci-proxy-dev", "scsi-generic", "scsi-block", "pvrdma", "virtio-gpu-gl", "virtio-vga-gl",
                                            "virtio-gpu-rutabaga", "virtio-vga-rutabaga")),
    Request("vhost-user", "netdev_add", {"type": "vhost-user", "id": "net", "chardev": "link"}, "netdev_add vhost-user,id=net,chardev=link"),
    Request("vhost-user=on", "netdev_add", {"type": "passt", "id": "net", "vhost-user": True}, "netdev_add passt,id=net,vhost-user=on"),
    Request("vhost-vdpa", "netdev_add", {"type": "vhost-vdpa", "id": "net", "vhostdev": "/nowhere"}, "netdev_add type=vhost-vdpa,id=net,vhostdev=/nowhere"),
    *(blockdev(driver, driver) for driver in ("virtio-blk-vhost-user", "virtio-blk-vhost-vdpa", "virtio-blk-vfio-pci", "nvme", "io_uring")),
    blockdev("nvme", "nvme-io_uring")._replace(line="drive_add 0 if=none,file=nvme://ffff:ff:1f.7/1"),
    Request("cryptodev-vhost-user", "object-add", CRYPTO, "object_add cryptodev-vhost-user,id=crypto,chardev=link"),
    Request("cryptodev-vhost-user", "object-add", CRYPTO, 'object_add {"id": "crypto", "qom-type": "cryptodev-vhost-user", "chardev": "link"}'),
    mode("cpr-transfer"),
    mode("cpr-exec"),
    Request("rdma", "migrate", {"uri": "rdma:127.0.0.1:1"}, None),
    Request("rdma", "migrate", {"channels": RDMA}, None),
    Request("rdma", "migrate-incoming", {"channels": RDMA}, None),
]


def human(guest: LinuxGuest, line: str) -> str:
    return str(guest.monitor("human-monitor-command", **{"command-line": line}))


def setup_of(guest: LinuxGuest) -> list[object]:
    """All that a request could have added or changed."""
    return [human(guest, "info qom-tree /"), human(guest, "info network"), guest.monitor("query-named-block-nodes"),
            guest.monitor("query-migrate-parameters"), guest.monitor("query-migrate")]


class Hazards(PagedTest):
    def plug_in_back_end(self, guest: LinuxGuest) -> None:
        """It answers a handshake, so QEMU would get as far as sending it the RAM."""
        path = str(self.cluster.scratch / "link")
        listener = self.enterContext(socket.create_server(path, family=socket.AF_UNIX))
        threading.Thread(target=shake_hands, args=[listener, {GET_FEATURES: VERSION_1}, None], daemon=True).start()
        guest.monitor("chardev-add", id="link", backend={"type": "socket", "data": {"addr": {"type": "unix", "data": {"path": path}}, "server": False}})

    def move(self, guest: LinuxGuest, uri: str) -> None:
        guest.monitor("migrate-set-parameters", **{"max-bandwidth": 1 << 34})
        guest.monitor("migrate", uri=uri)
        self.assertEqual(self.outcome(guest), "completed")

    def test_each_is_refused_and_the_guest_is_then_saved_restored_and_migrated(self) -> None:
        guest = self.start_paged("source", *SHARED_RAM)
        guest.expect("is up")
        guest.shell("insmod /modules/virtio-rng.ko")
        self.fill(guest, 100)
        self.plug_in_back_end(guest)
        types = [each["name"] for each in guest.monitor("qom-list-types", implements="device")]
        self.assertIn("vhost-user-blk-pci", types)
        before = setup_of(guest)
        has_modes = "mode" in guest.monitor("query-migrate-parameters")
        for name, command, arguments, line in REQUESTS:
            with self.subTest(arguments):
                self.assertIn(f"tierswap: {name} cannot be used with paged RAM", guest.refusal(command, **arguments))
                if line:
                    self.assertRegex(human(guest, line), f"tierswap: {name}\\S* cannot be used" if has_modes or "mode" not in arguments else "mode")
                self.assertEqual(setup_of(guest), before)
        for driver in filter(HAZARDOUS_TYPES.search, types):
            self.assertIn("cannot be used with paged RAM", guest.refusal("device_add", driver=driver), driver)
        # QEMU 7.2 neither quotes an unknown URI, nor forgets that it was given one.
        self.assertRegex(human(guest, "migrate rdma:127.0.0.1:1"), "tierswap: rdma cannot be used|valid migration protocol")
        self.check_memory(guest)

        saved = self.cluster.scratch / "saved"
        self.move(guest, f"exec:cat >{saved}.part && mv {saved}.part {saved}")
        wait_until(saved.exists, "the state to be written")
        guest.terminate()
        restored = self.start_paged("source", *SHARED_RAM, "-incoming", f"exec:cat {saved}")
        wait_until(lambda: restored.monitor("query-status")["running"], "the guest to be restored")
        self.check_memory(restored)

        target = self.start_paged("target", *SHARED_RAM, "-incoming", self.uri)
        target.monitor("query-status")
        self.move(restored, self.uri)
        wait_until(lambda: target.monitor("query-status")["running"], "the guest to arrive")
        self.check_memory(target)

    def test_what_only_resembles_a_row_is_let_through(self) -> None:
        guest = self.start_paged("source", "-S")
        guest.monitor("blockdev-add", driver="null-co", **{"node-name": "nvme"})
        guest.monitor("device_add", driver="nvme", drive="nvme", serial="vhost-user", id="vfio")
        guest.monitor("netdev_add", type="hubport", id="vhost-user", hubid=0)
        self.assertEqual(human(guest, "device_add virtio-net-pci,netdev=vhost-user,id=vhost-user-net"), "")
        self.assertEqual(human(guest, "object_add rng-builtin,id=cryptodev-vhost-user"), "")
        self.assertIn("OK", human(guest, "drive_add 0 if=none,id=io_uring,driver=null-co"))


class WithoutModules(BareGuestTest):
    def test_a_qemu_that_exports_no_function_refuses_in_both_monitors(self) -> None:
        """Debian builds this one without modules, as Proxmox does its own."""
        program = shutil.which(f"{QEMU}-microvm")
        assert program
        self.assertNotIn(b"qmp_find_command\0", Path(program).read_bytes())
        self.start_cluster()
        self.cluster.add_vm("web", size="32MiB")
        qemu = self.enterContext(IdleQemu(self.cluster, [*self.launcher("web", 8), program, "-m", 32, "-accel", "qtest"]))
        self.assertEqual(qemu.paged_bytes(), 32 << 20)
        refusal = "tierswap: vhost-user cannot be used with paged RAM"
        self.assertIn(refusal, qemu.ask("netdev_add", type="vhost-user", id="net", chardev="link")["error"]["desc"])
        self.assertIn(refusal, qemu.monitor("human-monitor-command", **{"command-line": "device_add vhost-user-blk"}))
        qemu.monitor("netdev_add", type="hubport", id="net", hubid=0)


if __name__ == "__main__":
    unittest.main()
