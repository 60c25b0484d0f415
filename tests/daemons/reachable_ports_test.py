"""A daemon's ports answer those whom they are for."""

import os
import socket
import subprocess
import tempfile
import tomllib
import unittest
import urllib.request
from pathlib import Path

from tests.harness.bare_guests import finishes
from tests.harness.cluster import Cluster
from tests.harness.processes import PATIENCE_S, TIERSWAP, run, tierswap, wait_until

ADDRESS = "192.0.2.1"  # The machine's own, in a network namespace.


class ReachablePorts(unittest.TestCase):
    def test_metrics_are_served_beside_silent_callers(self) -> None:
        """Each sixteen of them hold the port for 5 s."""
        address = self.enterContext(Cluster(etcd_nodes=1)).nodes["host/0"]["metrics"]
        for _ in range(8 * 16):
            self.enterContext(socket.create_connection(address.split(":"), PATIENCE_S))
        self.assertTrue(finishes(lambda: urllib.request.urlopen(f"http://{address}/metrics").close(), 10), "silent callers keep a scrape waiting")

    def test_a_name_that_is_loopback_on_its_own_machine(self) -> None:
        """Debian's installer writes such a line into /etc/hosts."""
        if os.geteuid() or run("unshare", "--mount", "--net", "true", check=False).returncode:
            self.skipTest("needs root and namespaces")
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (folder / "hosts").write_text("127.0.1.1 one.test\n")
        tierswap("init", "--dir", folder / "cluster", "--data", folder / "data", "--runtime", folder / "run", "--etcd=127.0.0.2", "--hosts=127.0.0.2",
                 "--pool-nodes=one.test,127.0.0.2", "--pool-node-nvm=32MiB")
        [config] = (file for file in folder.glob("cluster/config/pool*/*.toml") if "one.test" in file.read_text())
        ports = [tomllib.loads(config.read_text())[key].rpartition(":")[2] for key in ("listen", "metrics")]
        machine = f'ip link set lo up && ip address add {ADDRESS}/32 dev lo && mount --bind {folder}/hosts /etc/hosts && echo && exec "$@"'
        node = self.enterContext(subprocess.Popen(["unshare", "--mount", "--net", "sh", "-c", machine, "sh", TIERSWAP, "pool-node", "--config", config],
                                                  stdout=subprocess.PIPE))
        self.addCleanup(node.kill)
        assert node.stdout
        self.assertTrue(node.stdout.readline(), "the namespaces were not made")
        beside_it = "nsenter", "--net", "--target", node.pid
        for port in ports:
            wait_until(lambda: f":{port} " in run(*beside_it, "ss", "-ltn").stdout, f"port {port} to open")
            call = run(*beside_it, "bash", "-c", f": </dev/tcp/{ADDRESS}/{port}", check=False)
            self.assertEqual(call.returncode, 0, "it listens only on loopback")


if __name__ == "__main__":
    unittest.main()
