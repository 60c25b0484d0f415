"""While a guest has every page, their copies go bad on the device. The kernel's cache still has the right bytes."""

import os
import random
import shlex
import unittest
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.processes import run, wait_until

PAGES = 2048
FEW = 128


def contents(page: int) -> bytes:
    return random.Random(page).randbytes(PAGE)


def is_chosen(block: bytes) -> bool:
    """Picks an eighth of the blocks of ciphertext, and the same ones on each disk."""
    return zlib.crc32(block) % 8 == 0 and len(zlib.compress(block)) >= PAGE


@unittest.skipUnless(os.geteuid() == 0 and Path("/dev/loop-control").exists(), "needs root and loop devices")
class CachedCopies(unittest.TestCase):
    def image_of(self, name: str) -> Path:
        return Path(self.cluster.scratch, name.replace("/", "") + ".img")

    def move_to_an_image(self, name: str) -> None:
        """The mount ends with the daemon."""
        node, image = self.cluster.nodes[name], self.image_of(name)
        self.cluster.kill(name)
        run("mkfs.ext4", "-q", "-b", PAGE, "-d", node["data"], image, "64M")
        self.cluster.wipe(name)
        mount = shlex.join(["mount", "-o", "loop", str(image), node["data"]])
        node["argv"] = ["unshare", "--mount", "sh", "-c", f"{mount} && chmod 700 {shlex.quote(node['data'])} && exec {shlex.join(node['argv'])}"]
        self.cluster.restart(name)
        self.cluster.wait_healthy()

    def spoil_image(self, name: str) -> None:
        with self.image_of(name).open("r+b", buffering=0) as image:
            chosen = [number for number, block in enumerate(iter(lambda: image.read(PAGE), b"")) if is_chosen(block)]
            self.assertTrue(chosen)
            for number in chosen:
                os.pwrite(image.fileno(), bytes(PAGE), number * PAGE)

    def empty_cache(self, name: str) -> None:
        node = self.cluster.nodes[name]
        with open(f"/proc/{node['pid']}/root{node['data']}/nvm0", "rb") as nvm:
            os.posix_fadvise(nvm.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def unreadable_pages(self) -> list[str]:
        return [problem["detail"] for problem in self.cluster.status()["problems"] if problem["code"] == "PAGE_UNREADABLE"]

    def expect_no_loss(self, spoilt: list[str], tier: str, host_nvm: str) -> None:
        self.cluster = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=2, pool_node_nvm="32MiB", host_dram=0, host_nvm=host_nvm, sharing="none"))
        for name in spoilt:
            self.move_to_an_image(name)
        self.cluster.add_vm("vm0", PAGES * PAGE)
        reader = self.enterContext(ThreadPoolExecutor())
        guest = MemoryGuest(self.cluster.vm("vm0")["memory_socket"], PAGES, FEW)
        self.addCleanup(guest.close)

        def has_every_page() -> bool:
            return all(guest.read(page) == contents(page) for page in range(PAGES))

        for page in range(PAGES):
            guest.write(page, contents(page))
        self.cluster.command("vm", "set", "vm0", "--resident", PAGES * PAGE)
        wait_until(lambda: has_every_page() and guest.resident_pages() == PAGES, "the guest to have every page")
        self.assertGreater(self.cluster.vm("vm0")[tier], 0)

        for name in spoilt:
            self.spoil_image(name)
        self.cluster.command("vm", "set", "vm0", "--resident", FEW * PAGE)
        wait_until(lambda: guest.resident_pages() <= FEW, "the guest to shrink")
        for name in spoilt:
            self.empty_cache(name)
        reading = reader.submit(has_every_page)
        wait_until(lambda: reading.done() or self.unreadable_pages(), self.cluster.logs)
        self.assertEqual(self.unreadable_pages(), [])
        self.assertTrue(reading.result())

    def test_a_page_is_written_again_if_its_local_copy_is_bad(self) -> None:
        self.expect_no_loss(["host/0"], "local_bytes", host_nvm="32MiB")

    def test_so_is_one_whose_pool_copies_are_bad(self) -> None:
        self.expect_no_loss(["pool/0", "pool/1"], "pool_bytes", host_nvm="6MiB")


if __name__ == "__main__":
    unittest.main()
