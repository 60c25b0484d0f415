"""An attempt to catch up that fails leaves nothing behind that would begin an era later."""

import resource
import unittest

from tests.etcd.member_disks import MemberDiskTest

FILE_LIMIT = 256 << 10


class FailedCopy(MemberDiskTest):
    def test_it_leaves_no_era_pending(self) -> None:
        before, rebooted = self.era(), ("etcd/1", "etcd/2")
        for letter in "abcd":
            self.put("etcd/0", letter * (FILE_LIMIT // 3))
        self.assert_everywhere("d" * (FILE_LIMIT // 3))
        self.cluster.kill(*rebooted)
        self.cluster.wipe("etcd/2")
        nodes = [self.cluster.node(member) for member in rebooted]
        for node in nodes:
            node.reboot()
            # Python ignores SIGXFSZ, so each copy of the log fails as on a full disk.
            node.start(restore_signals=False, preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (FILE_LIMIT, FILE_LIMIT)))
            self.addCleanup(node.kill)
        self.wait_for_line("etcd/2", "cannot catch up from etcd/0 yet: cannot write")
        self.assertFalse((self.data("etcd/2") / "pending-era").exists())
        for node in nodes:
            node.kill()

        self.cluster.restart("etcd/1", "etcd/2")
        self.assert_cold_start_since(before)


if __name__ == "__main__":
    unittest.main()
