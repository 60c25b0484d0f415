"""A host that has as many presets as it may keep."""

import os
import shutil
import socket
import time
import unittest
import uuid
from contextlib import closing, suppress

from tests.harness.bare_guests import in_background
from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import PATIENCE_S, is_running, wait_until
from tests.vms.api_test import connect, exchange

HOST, MOST_PRESETS = "host/0", 16384
WATCHDOG_S, RELOAD_PAUSE_S = 30, 0.3  # The unit's, and the promised.


class ManyPresets(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=2))
        self.folder = self.cluster.node(HOST).data / "presets"

    def fill_with_presets(self) -> None:
        """The next daemon has them. Copying one's file spares thousands of syncs."""
        first = str(uuid.uuid4())
        self.cluster.command("vm", "preset", first, "--host", 0, "--resident", "16MiB", "--min", "8MiB", "--max", "32MiB", "--weight", 2, "--swap-rate", "4MiB")
        for _ in range(MOST_PRESETS - 1):
            shutil.copy(self.folder / first, self.folder / str(uuid.uuid4()))

    @known_bug("H11", "the watchdog went unfed", is_race=True)
    def test_pipelined_lists_leave_time_for_the_watchdog(self) -> None:
        self.fill_with_presets()
        systemd = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        systemd.bind(str(self.cluster.scratch / "notify"))
        systemd.settimeout(5 * PATIENCE_S)
        beats: list[float] = []

        def note_beats() -> None:
            while True:
                if b"WATCHDOG=1" in systemd.recv(4096):
                    beats.append(time.monotonic())

        in_background(note_beats)
        self.cluster.kill(HOST)
        daemon = self.cluster.node(HOST)
        daemon.start(env=os.environ | {"NOTIFY_SOCKET": systemd.getsockname(), "WATCHDOG_USEC": str(WATCHDOG_S * 10**6)})
        self.addCleanup(daemon.kill)
        self.cluster.wait_healthy()
        wait_until(lambda: beats, "the first beat")
        with closing(connect(self.cluster, HOST, self.cluster.dir / "keys/scheduler")) as api:
            self.assertEqual(len(exchange(api, "GET", "/v1/presets")[1]["presets"]), MOST_PRESETS)
            request, before = b"GET /v1/presets HTTP/1.1\r\n\r\n", len(beats)
            api.sock.sendall(request * (16000 // len(request)))
            wait_until(lambda: len(beats) >= before + 2, "two more beats", 5 * PATIENCE_S)
        self.assertLess(max(later - earlier for earlier, later in zip(beats, beats[1:])), WATCHDOG_S, "the watchdog went unfed")

    def pause_of_a_reload(self, uri: str) -> float:
        """From the old daemon's last answer to the new one's first, with no preset in the page cache."""
        os.sync()
        for file in self.folder.glob("*"):
            with file.open() as preset:
                os.posix_fadvise(preset.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        old = self.cluster.nodes[HOST]["pid"]
        with NbdClient(uri) as disk, suppress(ConnectionError):
            answered = time.monotonic()
            self.cluster.restart(HOST, extra=["--replace"])
            while is_running(old):
                disk.read(0, PAGE)
                answered = time.monotonic()
        while time.monotonic() < answered + PATIENCE_S:
            with suppress(OSError), NbdClient(uri) as disk:
                disk.read(0, PAGE)
                break
            time.sleep(0.005)
        pause = time.monotonic() - answered
        self.cluster.wait_healthy()
        return pause

    @known_bug("H11", "the presets lengthen the pause", is_race=True)
    def test_they_do_not_lengthen_a_reloads_pause(self) -> None:
        uri = self.cluster.add_vm("web")
        without = min(self.pause_of_a_reload(uri) for _ in range(3))
        self.fill_with_presets()
        self.assertLess(min(self.pause_of_a_reload(uri) for _ in range(3)), without + RELOAD_PAUSE_S, "the presets lengthen the pause")


if __name__ == "__main__":
    unittest.main()
