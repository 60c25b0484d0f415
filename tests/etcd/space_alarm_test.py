"""Members that have room end etcd's space alarm, whoever has raised it."""

from contextlib import closing

from tests.etcd.etcd_member_test import EtcdTest
from tests.etcd.member_disks import SOLE
from tests.vms.api_test import connect, exchange


class SpaceAlarm(EtcdTest):
    plan = SOLE

    def test_that_of_a_member_which_is_gone_ends_too(self) -> None:
        self.put("etcd/0", "before")
        with closing(connect(self.cluster, "etcd/0", self.cluster.dir / "keys/admin")) as line:
            for _ in range(2):
                self.assertEqual(exchange(line, "POST", "/v3/maintenance/alarm", {"action": "ACTIVATE", "memberID": 1, "alarm": "NOSPACE"})[0], 200)
                self.put("etcd/0", "after")
