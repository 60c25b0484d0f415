"""A living guest keeps its pages when its host's socket folder is changed, or `up` is stopped."""

import contextlib
import random
import re
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import is_running, run, wait_until

PAGES = 1024
LONG = "a-name-that-is-too-long-for-the-path-of-a-socket"


def contents(page):
    return random.Random(page).randbytes(PAGE)


class SocketFolder(unittest.TestCase):
    def begin(self, **options):
        self.cluster = self.enterContext(Cluster(sharing="none", etcd_nodes=1, **options))
        self.cluster.add_vm("vm0")
        self.socket = Path(self.cluster.vm("vm0")["memory_socket"])
        self.guest = MemoryGuest(str(self.socket), PAGES, PAGES // 8)
        self.addCleanup(self.guest.close)
        for page in range(PAGES):
            self.guest.write(page, contents(page))

    def configure(self, key, folder):
        config = self.cluster.config("host/0")
        config.write_text(re.sub(f"(?m)^{key} = .*", f'{key} = "{folder}"', config.read_text()))

    def expect_every_page(self):
        self.cluster.wait_healthy()
        self.assertGreater(self.cluster.vm("vm0")["used_bytes"], 0)
        for page in range(PAGES):
            self.assertEqual(self.guest.read(page), contents(page))

    def change(self, key, *flags):
        self.begin()
        self.cluster.kill("host/0")
        self.configure(key, self.cluster.scratch / "new")
        refusal = run(*self.cluster.nodes["host/0"]["argv"], check=False, timeout=30)
        self.assertIn("Set `sockets` to that folder", refusal.stderr)
        self.configure("sockets", self.socket.parent)
        self.cluster.restart("host/0", extra=flags)
        self.expect_every_page()

    def test_another_runtime_folder_is_refused_until_the_sockets_stay(self):
        self.change("runtime", "--take-over")  # Its runtime folder is a part of a machine's identity.

    def test_so_is_another_socket_folder(self):
        self.change("sockets")

    def test_it_may_change_once_the_guest_has_ended(self):
        self.begin()
        self.cluster.kill("host/0")
        self.guest.close()
        self.configure("sockets", self.cluster.scratch / "new")
        self.cluster.restart("host/0")
        self.cluster.wait_healthy()
        wait_until(lambda: self.cluster.vm("vm0")["used_bytes"] == 0, "its pages to be freed")

    def test_up_keeps_its_short_folder_only_for_a_guest(self):
        self.begin(folder=LONG)
        self.cluster.stop()
        self.cluster.start()
        self.expect_every_page()
        self.guest.close()
        self.cluster.stop()
        self.assertFalse(self.socket.parent.exists())

    def test_and_for_a_client_of_a_disk(self):
        cluster = self.enterContext(Cluster(LONG, etcd_nodes=1))
        self.assertEqual(self.enterContext(NbdClient(cluster.add_vm("vm0"))).write(0, contents(0)), 0)
        cluster.stop()
        cluster.start()
        self.assertIn("is in use", cluster.command("vm", "rm", "vm0", check=False).stderr)
        cluster.command("vm", "rm", "vm0", "--force")

    def test_another_folder_is_refused_after_the_loss_of_the_disk_too(self):
        self.begin()
        self.expect_refusal_after_the_loss_of_the_disk()

    def test_also_if_no_note_can_be_written_beside_the_config(self):
        self.begin()
        note = Path(f"{self.cluster.config('host/0')}.sockets")
        wait_until(note.exists, "the note")
        note.unlink()
        note.mkdir()
        self.cluster.crash("host/0")
        self.expect_refusal_after_the_loss_of_the_disk()
        (spare,) = self.spare_notes()
        note.rmdir()
        self.configure("sockets", self.socket.parent)
        self.cluster.restart("host/0")
        wait_until(lambda: note.exists() and not spare.exists(), "the note to replace the spare one")

    def spare_notes(self):
        for note in Path("/dev/shm").glob("tierswap-sockets-*"):
            with contextlib.suppress(OSError):  # Another user's, or just removed.
                if note.read_text() == f"{self.socket.parent}\n":
                    yield note

    def expect_refusal_after_the_loss_of_the_disk(self):
        self.cluster.kill("host/0")
        self.cluster.wipe("host/0")
        self.configure("sockets", self.cluster.scratch / "new")
        self.cluster.restart("host/0")

        def is_up():
            return is_running(self.cluster.nodes["host/0"]["pid"])

        wait_until(lambda: not is_up() or list((self.cluster.scratch / "new").glob("*.mem")), "the host to serve or stop")
        self.assertFalse(is_up(), "it has started")

    def test_and_with_a_config_in_another_file(self):
        self.begin()
        self.cluster.kill("host/0")
        self.configure("sockets", self.cluster.scratch / "new")
        moved = self.cluster.config("host/0").with_name("moved.toml")
        moved.write_text(self.cluster.config("host/0").read_text())
        refusal = run(*self.cluster.nodes["host/0"]["argv"][:-1], moved, check=False, timeout=30)
        self.assertIn("Set `sockets` to that folder", refusal.stderr)
