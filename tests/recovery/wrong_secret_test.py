"""A host that is given the wrong secret stops with a message, and its pages outlast the mistake."""

import random
import re
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import RECOVERY_S, run

PAGES = 3072  # Incompressible, and more than the host's NVM holds.


class WrongSecret(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, host_dram="1MiB", host_nvm="8MiB"))
        self.uri = self.cluster.add_vm("vm0", size=PAGES * PAGE)
        dice = random.Random(1)
        self.contents = [dice.randbytes(PAGE) for _ in range(PAGES)]
        with NbdClient(self.uri, RECOVERY_S) as disk:
            for first in range(0, PAGES, 64):
                self.assertEqual(disk.write(first * PAGE, b"".join(self.contents[first:first + 64])), 0)

    def start_with_one_bit_wrong(self):
        """Puts the right secret back afterwards. Returns what the daemon said."""
        config = self.cluster.config("host/0")
        secret = config.parent / re.search(r'(?m)^secret = "(.*)"', config.read_text())[1]
        right = secret.read_bytes()
        secret.write_bytes(bytes([right[0] ^ 1]) + right[1:])
        ended = run(*self.cluster.nodes["host/0"]["argv"], check=False, timeout=RECOVERY_S)
        secret.write_bytes(right)
        self.assertNotEqual(ended.returncode, 0)
        return ended.stderr

    def readable_pages(self):
        """Starts the host, and checks the contents of every page that it returns."""
        self.cluster.restart("host/0")
        self.cluster.wait_healthy(RECOVERY_S)
        readable = 0
        with NbdClient(self.uri, RECOVERY_S) as disk:
            for page, contents in enumerate(self.contents):
                try:
                    self.assertTrue(disk.read(page * PAGE, PAGE) == contents, f"page {page} is wrong")
                    readable += 1
                except OSError:
                    pass
        return readable

    def test_its_disk_tells_even_without_etcd_and_is_left_as_it_is(self):
        self.cluster.kill("host/0", "etcd/0")
        files = list(Path(self.cluster.nodes["host/0"]["data"]).iterdir())
        before = [file.read_bytes() for file in files]
        self.assertRegex(self.start_with_one_bit_wrong(), "secret is not the one .* its disk.*host rm 0 --force")
        self.assertTrue([file.read_bytes() for file in files] == before)
        self.cluster.restart("etcd/0")
        self.assertEqual(self.readable_pages(), PAGES)

    def test_etcd_tells_when_its_disk_is_empty(self):
        self.cluster.kill("host/0")
        self.cluster.wipe("host/0")
        in_pool = self.readable_pages()
        self.assertGreater(in_pool, 0)

        self.cluster.kill("host/0")
        self.cluster.wipe("host/0")
        self.assertRegex(self.start_with_one_bit_wrong(), "secret is not the one .* according to etcd")
        self.assertEqual(self.readable_pages(), in_pool)


if __name__ == "__main__":
    unittest.main()
