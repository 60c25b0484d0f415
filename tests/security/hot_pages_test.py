"""Which pages of a guest are hot is told only to whoever can show that the guest is theirs."""

import grp
import os
import pwd
import shutil
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.processes import TIERSWAP, run, wait_until

NOBODY = pwd.getpwnam("nobody")


@unittest.skipUnless(os.geteuid() == 0, "only root can change its user")
class HotPages(unittest.TestCase):
    def test_another_user_who_names_a_guest_is_not_given_them(self) -> None:
        cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1, guest_group=grp.getgrgid(NOBODY.pw_gid).gr_name))
        cluster.scratch.chmod(0o711)
        for name in "tierswap", "libtierswap-preload.so":
            shutil.copy(Path(TIERSWAP).with_name(name), cluster.scratch)
        cluster.add_vm("web")
        source = [TIERSWAP, "run", "web", "--resident", "8MiB", "--", QEMU, "-m", 16, "-mem-prealloc"]
        self.enterContext(IdleQemu(cluster, source)).paged_bytes()
        wait_until(lambda: cluster.vm("web")["resident_bytes"] > 0, "resident pages")

        def list_left_for(vm: str, user: int) -> Path:
            """The command ends before QEMU starts, which would use the list up."""
            cluster.add_vm(vm, host=1)
            run(cluster.scratch / "tierswap", "run", vm, "--sockets", cluster.dir / "run/host1", "--resident", "8MiB", "--from", "web", "--",
                "true", QEMU, "-m", 16, "-incoming", "defer", check=False, user=user, group=NOBODY.pw_gid)
            return Path(cluster.vm(vm)["memory_socket"] + ".hot")

        with self.subTest("another user"):
            self.assertFalse(any(list_left_for("strangers", NOBODY.pw_uid).read_bytes()))
        hot = list_left_for("roots", 0)
        self.assertTrue(any(hot.read_bytes()))
        self.assertEqual(hot.stat().st_mode & 0o077, 0, "other hypervisors can read it")


if __name__ == "__main__":
    unittest.main()
