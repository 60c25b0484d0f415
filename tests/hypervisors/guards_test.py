"""The preload library's guards against nested guests and vhost-user, as a C program and a real QEMU meet them."""

import contextlib
import platform
import socket
import struct
import threading
import unittest

from tests.harness.processes import compile_c, run
from tests.hypervisors.direct_io_test import PagedTest
from tests.hypervisors.ram_layout_test import SHARED_RAM, RamTest

GET_FEATURES, GET_PROTOCOL_FEATURES, SET_PROTOCOL_FEATURES = 1, 15, 16
REPLY = 5
VERSION_1, HAS_PROTOCOL_FEATURES, HAS_CONFIG = 1 << 32, 1 << 30, 1 << 9


@unittest.skipUnless(platform.machine() == "x86_64", "only x86 has this guard")
class Nesting(PagedTest):
    def test_a_guest_is_neither_offered_nor_allowed_nested_guests(self) -> None:
        self.start("32MiB", "2MiB", host_nvm="64MiB")
        program = compile_c("hypervisors/nesting.c", self.cluster.scratch / "nesting")
        self.assertIn("nested virtualization cannot be used", run(*self.launcher, program).stderr)


def shake_hands(listener: socket.socket, answers: dict[int, int], last_request: int | None) -> None:
    """A vhost-user back end, which hangs up on each caller after `last_request`."""
    with contextlib.suppress(OSError):
        while True:
            with listener.accept()[0] as link:
                while header := link.recv(12, socket.MSG_WAITALL):
                    request, _, length = struct.unpack("III", header)
                    if length:
                        link.recv(length, socket.MSG_WAITALL)
                    if request in answers:
                        link.sendall(struct.pack("=IIIQ", request, REPLY, 8, answers[request]))
                    if request == last_request:
                        break


class BrokenHandshake(RamTest):
    def plug_in_back_end(self, name: str, answers: dict[int, int], last_request: int | None = None) -> str:
        path = str(self.cluster.scratch / name)
        listener = self.enterContext(socket.create_server(path, family=socket.AF_UNIX))
        threading.Thread(target=shake_hands, args=[listener, answers, last_request], daemon=True).start()
        address = {"type": "unix", "data": {"path": path}}
        self.guest.monitor("chardev-add", id=name, backend={"type": "socket", "data": {"addr": address, "server": False}})
        return name

    def test_a_disk_that_broke_off_lets_no_scsi_adapter_in(self) -> None:
        self.boot(256, SHARED_RAM)
        disk = self.plug_in_back_end("disk", {GET_FEATURES: VERSION_1 | HAS_PROTOCOL_FEATURES, GET_PROTOCOL_FEATURES: HAS_CONFIG}, SET_PROTOCOL_FEATURES)
        self.guest.refusal("device_add", driver="vhost-user-blk-pci", chardev=disk, **{"num-queues": 1})
        adapter = self.plug_in_back_end("adapter", {GET_FEATURES: VERSION_1})
        self.guest.refusal("device_add", driver="vhost-user-scsi-pci", chardev=adapter, num_queues=1)
        self.guest.expect("vhost-user cannot be used with paged RAM")
        self.guest.shell("true")


if __name__ == "__main__":
    unittest.main()
