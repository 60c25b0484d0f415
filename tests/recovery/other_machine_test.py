"""A host is started on another machine by mistake, while its guests live on at the first."""

import os
import random
import re
import shutil
import subprocess
import threading
import time
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import PATIENCE_S, TIERSWAP, wait_until

HOST, PAGES = "host/0", 4096


def contents(page):
    return random.Random(page).randbytes(PAGE)


class LivingGuests(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, host_dram=0, host_nvm="8MiB"))
        self.cluster.add_vm("vm0", size=PAGES * PAGE)
        self.guest = MemoryGuest(self.cluster.vm("vm0")["memory_socket"], PAGES, PAGES // 8, is_patient=True)
        self.addCleanup(self.guest.close)
        for page in range(PAGES):
            self.guest.write(page, contents(page))
        self.domain = self.enterContext(subprocess.Popen(
            [Path(TIERSWAP).with_name("tierswap-qemu"), "-name", "web", "-m", "16", "-S", "-nodefaults", "-display", "none", "-qmp", "stdio"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, env={**os.environ, "TIERSWAP_SOCKETS": str(self.cluster.dir / "run/host0")}))
        self.addCleanup(self.domain.kill)
        self.domain.stdin.write(b'{"execute": "qmp_capabilities"}\n')
        self.domain.stdin.flush()
        self.assertIn(b"QMP", self.domain.stdout.readline())
        self.assertIn(b"return", self.domain.stdout.readline())
        self.assertGreater(self.cluster.vm("vm0")["pool_bytes"], 0)
        self.id = self.cluster.vm("web@0")["id"]
        time.sleep(2)  # For the guest's last swap-outs.
        self.cluster.kill(HOST)
        self.first = self.cluster.config(HOST)

    def start_on(self, config, *flags):
        self.cluster.nodes[HOST]["argv"][-1] = str(config)
        self.cluster.restart(HOST, extra=flags)
        self.cluster.wait_healthy()

    def start_on_other_machine(self, has_copy):
        """Its own runtime folder makes it another machine. It gets no note of the first one's sockets, which it could not see."""
        data, run = self.cluster.scratch / "other-disk", self.cluster.scratch / "other-run"
        data.mkdir(0o700)
        if has_copy:
            shutil.copy(Path(self.cluster.nodes[HOST]["data"]) / "nvm0", data)
        settings = self.first.read_text()
        for key, value in dict(data=data, runtime=run, sockets=run, mount_note="other.mount").items():
            settings = re.sub(f"(?m)^{key} = .*", f'{key} = "{value}"', settings)
        self.first.with_name("other.toml").write_text(settings)
        self.start_on(self.first.with_name("other.toml"), "--take-over")
        wait_until(lambda: self.cluster.vm("vm0")["used_bytes"] == 0, "it to take the guest for dead")
        time.sleep(4)  # For it to delete what it no longer needs.

    def go_there_and_back(self, has_copy):
        self.start_on_other_machine(has_copy)
        self.cluster.kill(HOST)
        self.start_on(self.first, "--take-over")
        self.assertEqual(self.cluster.vm("web@0")["id"], self.id)
        read = []
        threading.Thread(target=lambda: read.extend(self.guest.read(page) for page in range(PAGES)), daemon=True).start()
        wait_until(lambda: self.guest.stopped or len(read) == PAGES, "its pages", 2 * PATIENCE_S)
        self.assertIsNone(self.guest.stopped)
        self.assertTrue(read == [contents(page) for page in range(PAGES)], "a page is wrong")
        self.assertIsNone(self.domain.poll())


class OtherMachineWithAnEmptyDisk(LivingGuests):
    def test_they_lose_nothing_if_it_had_an_empty_disk(self):
        self.go_there_and_back(has_copy=False)


class OtherMachineWithACopy(LivingGuests):
    def test_nor_if_it_had_a_copy(self):
        self.go_there_and_back(has_copy=True)


if __name__ == "__main__":
    unittest.main()
