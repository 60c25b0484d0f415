"""One Prometheus watches a cluster and a standalone host, and tells them apart by the label `cluster`."""

import json
import re
import unittest

from tests.harness.cluster import Cluster
from tests.harness.known_bugs import known_bug
from tests.harness.processes import run, wait_until
from tests.operations.operator_test import ALERTS, fetch


def scrape(cluster: Cluster, node: str) -> dict[str, str]:
    """The series that have no labels of their own."""
    page = wait_until(lambda: fetch(cluster.nodes[node]["metrics"], "/metrics")[1], f"the metrics of {node}")
    return dict(re.findall(r"(?m)^(tierswap_\w+) (\S+)$", page))


def figure(cluster: Cluster, node: str, name: str) -> float:
    return float(scrape(cluster, node).get(f"tierswap_{name}", 0))


class SharedPrometheus(unittest.TestCase):
    def setUp(self) -> None:
        self.pooled = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=2))
        self.standalone = self.enterContext(Cluster(etcd_nodes=1, pool_nodes=0))

    def assert_silent(self, alert: str) -> None:
        """promtool plays ten minutes in which every node keeps its present figures."""
        series = [{"series": f'{name}{{job="tierswap",cluster="{label}",instance="{cluster.nodes[node]["metrics"]}"}}', "values": f"{value}+0x10"}
                  for label, cluster in (("pooled", self.pooled), ("standalone", self.standalone))
                  for node in cluster.nodes for name, value in scrape(cluster, node).items()]
        case = {"interval": "1m", "input_series": series, "alert_rule_test": [{"alertname": alert, "eval_time": "10m", "exp_alerts": []}]}
        (file := self.pooled.scratch / "rules.yml").write_text(json.dumps({"rule_files": [str(ALERTS)], "tests": [case]}))
        run("promtool", "test", "rules", file)

    @known_bug("R7", 'alertname="TierswapPoolUnreachable", cluster="standalone"')
    def test_a_host_does_not_miss_the_pool_of_another_cluster(self) -> None:
        wait_until(lambda: figure(self.pooled, "host/0", "reachable_pool_nodes") == 2, "the host to reach its pool")
        self.assert_silent("TierswapPoolUnreachable")

    @known_bug("R7", 'alertname="TierswapRevocationMissed", cluster="standalone"')
    def test_nor_its_revocations(self) -> None:
        wait_until(lambda: self.pooled.command("keys", "revoke", "scheduler", "--force", check=False).returncode == 0, "the revocation")
        wait_until(lambda: figure(self.pooled, "host/0", "revoked_certificates"), "the host to count it")
        self.assert_silent("TierswapRevocationMissed")


if __name__ == "__main__":
    unittest.main()
