"""A member may go from an earlier release to this build and back. Its disk is never taken for damaged or old."""

from tests.etcd.member_disks import MemberDiskTest
from tests.harness.cluster import Cluster
from tests.harness.processes import TIERSWAP
from tests.harness.releases import program_of


class ToAndFro(MemberDiskTest):
    release = "0.4.0"

    def setUp(self) -> None:
        self.earlier = program_of(self.release)

    def play(self, members: int) -> None:
        self.cluster = self.enterContext(Cluster(program=self.earlier, etcd_nodes=members, **self.plan))
        for turn, program in enumerate((TIERSWAP, self.earlier, TIERSWAP)):
            for member, node in self.cluster.nodes.items():
                self.put(member, value := f"{turn} {member}")
                self.stop(member)
                node["argv"][0] = program
                self.cluster.restart(member)
                self.assert_answers(member, value)
        for member in self.cluster.nodes:
            self.assertNotRegex(self.cluster.node(member).log.read_text(), "damaged|old or empty|cannot be used|after a restore")

    def test_a_sole_member(self) -> None:
        self.play(1)

    def test_three_members_in_turn(self) -> None:
        self.play(3)


class FromTheThirdRelease(ToAndFro):
    release = "0.3.0"


class FromTheSecondRelease(ToAndFro):
    release = "0.2.0"


class FromTheFirstRelease(ToAndFro):
    release = "0.1.0"
