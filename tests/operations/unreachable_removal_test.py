"""`host rm` and `pool rm` do not retire a node that only the operator's machine cannot reach."""

import itertools
import unittest
from concurrent.futures import ThreadPoolExecutor

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.own_network import own_network
from tests.harness.processes import TIERSWAP, run, wait_until
from tests.harness.releases import program_of

OPERATORS_GROUP = 54321  # The firewall knows the operator's commands by it.


class BrokenLink(unittest.TestCase):
    def start(self, pool_nodes: int, unreachable: str, program: str = TIERSWAP) -> None:
        self.enterContext(own_network())
        self.cluster = self.enterContext(Cluster(program=program, etcd_nodes=1, pool_nodes=pool_nodes))
        self.disk = self.enterContext(NbdClient(self.cluster.add_vm("guest")))
        self.node = unreachable
        port = self.cluster.node(unreachable).setting("listen").rpartition(":")[2]
        run("/usr/sbin/nft", "-f", "-", input=f"""table inet cut {{
            chain out {{ type filter hook output priority 0; meta skgid {OPERATORS_GROUP} tcp dport {port} reject with tcp reset; }}
        }}""")

    def force(self) -> str:
        return str(self.cluster.command(self.node[:4], "rm", self.node, "--force", check=False, group=OPERATORS_GROUP).stderr)

    def assert_goes_once_it_is_dead(self) -> None:
        self.cluster.kill(self.node)
        self.assertIn(f"{self.node} is retired", self.force())

    def test_the_pool_hears_an_idle_host(self) -> None:
        self.start(3, "host/0")
        self.assertRegex(self.force(), "host/0 is not dead: .* hears it")
        self.assertEqual(self.disk.write(0, b"g" * PAGE), 0)
        self.assert_goes_once_it_is_dead()

    def test_pool_nodes_of_the_fourth_release_cannot_say_whom_they_hear(self) -> None:
        self.start(3, "host/0", program_of("0.4.0"))
        while "etcd hears it" in (said := self.force()):
            pass  # It is not idle yet.
        self.assertIn("pool/0 cannot say whether it hears that host", said)
        self.assertEqual(self.disk.write(0, b"g" * PAGE), 0)
        pool = [name for name in self.cluster.nodes if name.startswith("pool")]
        self.cluster.kill(self.node, *pool)
        for name in pool:
            self.cluster.nodes[name]["argv"][0] = TIERSWAP
        self.cluster.restart(*pool)
        wait_until(lambda: not any("POOL_NODE" in problem["code"] for problem in self.cluster.status()["problems"]), self.cluster.logs)
        self.assertIn("host/0 is retired", self.force())

    def test_etcd_hears_a_busy_host_without_a_pool(self) -> None:
        self.start(0, "host/0")
        with ThreadPoolExecutor() as threads:
            order = threads.submit(self.force)
            for turn in itertools.takewhile(lambda _: not order.done(), itertools.count()):
                self.assertEqual(self.disk.write(0, turn.to_bytes(8) * (PAGE // 8)), 0)
        self.assertIn("but etcd hears it", order.result())
        self.assert_goes_once_it_is_dead()

    def test_a_host_hears_a_pool_node(self) -> None:
        self.start(3, "pool/2")
        self.assertIn("pool/2 is not dead: it does not answer this machine, but host/0 hears it", self.force())
        self.assert_goes_once_it_is_dead()


if __name__ == "__main__":
    unittest.main()
