"""Two members of three have rebooted, and the third stays away."""

import unittest

from tests.etcd.etcd_member_test import MEMBERS, EtcdTest
from tests.harness.known_bugs import known_bug
from tests.harness.processes import RECOVERY_S, wait_until


class AbsentMember(EtcdTest):
    @known_bug("K20", "^gave up waiting for a quorum without the absent member")
    def test_a_rebooted_quorum_answers_without_an_order(self) -> None:
        self.put("etcd/0", "kept")
        self.assert_everywhere("kept")
        self.cluster.kill(*MEMBERS)
        for member in MEMBERS[:2]:
            self.cluster.forget_uptime(member)
        self.cluster.restart(*MEMBERS[:2])
        wait_until(lambda: "waiting to hear from etcd/2" in self.cluster.logs() or self.get("etcd/0"), "the members to start")
        self.assertEqual(wait_until(lambda: self.get("etcd/0"), "a quorum without the absent member", RECOVERY_S), "kept")


if __name__ == "__main__":
    unittest.main()
