"""What passes within a moment fails neither a start nor a hot-plug."""

import fcntl
import socket
import time
import unittest

from tests.harness.bare_guests import BareGuestTest, in_background
from tests.harness.processes import PATIENCE_S


class BriefObstacle(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster()

    def test_a_start_waits_for_a_guest_that_is_exiting(self) -> None:
        self.cluster.add_vm("web", size="8MiB")
        with open(self.cluster.vm("web")["memory_socket"] + ".lock") as lock:
            fcntl.lockf(lock, fcntl.LOCK_SH)
            guest = self.run_guest("web", 8, 4)
            time.sleep(1)
        self.assertEqual(guest.failure(), "")

    def test_a_hot_plug_outlasts_a_daemon_that_hangs_up(self) -> None:
        domain, path = self.boot("web"), self.cluster.dir / "run/host0/launch"
        real = path.rename(path.with_name("real"))
        with socket.socket(socket.AF_UNIX) as ending:
            ending.bind(str(path))
            ending.listen()
            ending.settimeout(PATIENCE_S)
            plugged = in_background(lambda: domain.plug_dimm(32))
            with ending.accept()[0]:
                real.rename(path)
        self.assertTrue(plugged.result(PATIENCE_S))


if __name__ == "__main__":
    unittest.main()
