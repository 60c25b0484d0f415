"""Metrics stay true as VMs come and go."""

import re
import unittest
from urllib.request import ProxyHandler, build_opener

from tests.harness.cluster import Cluster
from tests.harness.processes import run, wait_until


def counters(cluster: Cluster) -> dict[str, float]:
    with build_opener(ProxyHandler({})).open(f"http://{cluster.nodes['host/0']['metrics']}/metrics") as reply:
        text = reply.read().decode()
    return {name: float(value) for name, value in re.findall(r"(?m)^(tierswap_(?!vm_)\w+_(?:total|count|sum)(?:{.*})?) (\S+)$", text)}


class Counters(unittest.TestCase):
    def test_no_counter_of_a_host_falls_when_a_vm_leaves(self) -> None:
        with Cluster(etcd_nodes=1) as cluster:
            run("qemu-io", "-f", "raw", "-c", "write -P 1 0 8M", "-c", "read 0 8M", cluster.add_vm("leaving"))
            wait_until(lambda: counters(cluster)["tierswap_wait_seconds_total"] > 0, "the guest's wait to be counted")
            before = counters(cluster)
            cluster.command("vm", "rm", "leaving")
            after = counters(cluster)
            self.assertEqual([name for name, value in before.items() if after[name] < value], [])
