"""By default, the metrics port tells another machine nothing of any one VM."""

import subprocess
import sys
import unittest

from tests.harness.cluster import Cluster
from tests.harness.own_network import own_network
from tests.harness.processes import run

OWN, STRANGER, PORT = "192.0.2.1", "192.0.2.2", 7401
FETCH = "import sys, urllib.request as web; print(web.build_opener(web.ProxyHandler({})).open(sys.argv[1]).read().decode())"


class TwoMachines(unittest.TestCase):
    """Each is a network namespace. The test itself moves into the host's."""

    def setUp(self) -> None:
        self.enterContext(own_network())
        other = self.enterContext(subprocess.Popen(["unshare", "--net", "sh", "-c", "echo && exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        assert other.stdout
        other.stdout.readline()
        self.elsewhere = "nsenter", "--net", f"--target={other.pid}"
        run("ip", "-batch", "-", input=f"link add near up type veth peer far netns {other.pid}\naddress add {OWN}/24 dev near\n")
        run(*self.elsewhere, "ip", "-batch", "-", input=f"link set far up\naddress add {STRANGER}/24 dev far\n")
        self.cluster = self.enterContext(Cluster(pool_nodes=0, etcd_nodes=1))
        self.cluster.add_vm("tenant")

    def restart_with(self, **settings: object) -> None:
        self.cluster.crash("host/0", lambda name: self.cluster.node(name).configure(**settings))

    def names_the_vm(self, address: str, *place: str) -> bool:
        text = run(*place, sys.executable, "-c", FETCH, f"http://{address}:{PORT}/metrics").stdout
        self.assertIn("\ntierswap_vms 1\n", text)
        self.assertEqual("tenant" in text, "tierswap_vm_" in text)
        return "tenant" in text

    def test_only_the_operator_can_show_its_series_to_another_machine(self) -> None:
        for everywhere in "0.0.0.0", "[::]":
            self.restart_with(metrics=f"{everywhere}:{PORT}")
            self.assertFalse(self.names_the_vm(OWN, *self.elsewhere))
            for address in OWN, "127.0.0.1", "127.0.1.1":
                self.assertTrue(self.names_the_vm(address), address)
        self.restart_with(public_vm_metrics=True)
        self.assertTrue(self.names_the_vm(OWN, *self.elsewhere))


if __name__ == "__main__":
    unittest.main()
