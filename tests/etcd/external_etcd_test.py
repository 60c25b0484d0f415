"""A cluster on an etcd that the operator runs: a plain `etcd`, under a certificate authority of its own."""

import errno
import random
import shutil
import subprocess
import tomllib
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import TIERSWAP, run, tierswap, wait_until
from tests.recovery.retirement_test import FILLED, RUN, RetirementTest, contents


def free_address():
    """A loopback address of its own, so that fixed ports collide with no other test's."""
    return "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))


class PlainEtcd:
    """One member, with keys from openssl. Nothing of tierswap's has a part in it."""

    def __init__(self, folder):
        self.folder, self.ip, self.process = folder, free_address(), None
        self.endpoint = f"https://{self.ip}:12379"
        folder.mkdir()
        self.certify("ca")
        # etcd's JSON gateway calls the member itself with the server's certificate.
        self.certify("server", "extendedKeyUsage=serverAuth,clientAuth", f"subjectAltName=IP:{self.ip}")
        self.certify("client", "extendedKeyUsage=clientAuth")
        self.client = {name: folder / file for name, file in [("ca", "ca.crt"), ("certificate", "client.crt"), ("key", "client.key")]}

    def certify(self, name, *extensions):
        issuer = [] if name == "ca" else ["-CA", "ca.crt", "-CAkey", "ca.key", "-addext", "basicConstraints=CA:FALSE"]
        run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", f"/CN={name}",
            "-keyout", f"{name}.key", "-out", f"{name}.crt", *issuer, *(word for it in extensions for word in ["-addext", it]), cwd=self.folder)

    def start(self):
        peer = f"http://{self.ip}:12380"
        with (self.folder / "log").open("a") as log:
            self.process = subprocess.Popen(
                ["etcd", f"--listen-client-urls={self.endpoint}", f"--advertise-client-urls={self.endpoint}",
                 f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}", f"--initial-cluster=default={peer}",
                 "--client-cert-auth", "--trusted-ca-file=ca.crt", "--cert-file=server.crt", "--key-file=server.key",
                 "--auto-compaction-retention=5m"], cwd=self.folder, stderr=log)
        wait_until(lambda: self.ctl("endpoint", "health", check=False).returncode == 0, (self.folder / "log").read_text)

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def ctl(self, *arguments, **options):
        return run("etcdctl", "--endpoints", self.endpoint, "--cacert", self.client["ca"], "--cert", self.client["certificate"],
                   "--key", self.client["key"], *arguments, **options)

    def keys(self):
        return self.ctl("get", "", "--prefix", "--keys-only").stdout.split()

    def init_options(self):
        return ["--external-etcd", self.endpoint, *(f"--etcd-{name}={file}" for name, file in self.client.items())]


class ClusterOnPlainEtcd(Cluster):
    """Made by `tierswap init`. Each node runs from a copy of its own folder, as on a machine of its own."""

    def __init__(self, hosts):
        super().__init__()
        self.hosts = hosts
        self.etcd = PlainEtcd(self.scratch / "etcd")
        self.folders = ["--data", self.dir, "--runtime", self.dir / "run"]
        self.next_port = 17400

    def machine(self):
        self.next_port += 2
        return f"{free_address()}:{self.next_port}"

    def start(self):
        self.etcd.start()

        def machines(count):
            return ",".join(self.machine() for _ in range(count))

        self.said = tierswap("init", "--dir", self.dir, *self.etcd.init_options(), *self.folders, "--hosts", machines(self.hosts),
                             "--pool-nodes", machines(3), "--host-dram=1MiB", "--host-nvm=8MiB", "--pool-node-nvm=64MiB", "--sharing=all").stderr
        (self.dir / "logs").mkdir()
        (self.scratch / "up.log").touch()  # logs() reads it.
        for config in self.dir.glob("config/*/*.toml"):
            self.install(config)
        self.wait_healthy()

    def stop(self):
        super().stop()
        self.etcd.kill()

    def install(self, config):
        copy = Path(shutil.copytree(config.parent, self.scratch / config.parent.name)) / config.name
        copy.write_text(copy.read_text().replace("shield = true", "shield = false"))
        settings = tomllib.loads(copy.read_text())
        name = f"{config.stem.removesuffix('-node')}/{settings['id']}"
        self.nodes[name] = {"argv": [TIERSWAP, config.stem, "--config", copy], "data": settings["data"], "runtime": settings["runtime"],
                            "log": self.dir / "logs" / f"{config.parent.name}.log"}
        self.restart(name)

    def grow(self, role):
        self.install(Path(self.command(role, "add", "--machine", self.machine(), *self.folders).stdout.strip()))
        self.wait_healthy()

    def forget_uptime(self, name):
        shutil.rmtree(self.nodes[name]["runtime"])


class ExternalEtcdTest(RetirementTest):
    def start(self, hosts=1):
        self.cluster = self.enterContext(ClusterOnPlainEtcd(hosts))
        return self.cluster


class LifeOfAVm(ExternalEtcdTest):
    def test_its_pages_survive_restarts_and_an_outage_of_etcd(self):
        cluster = self.start()
        self.assertEqual(sorted(folder.name for folder in cluster.dir.glob("config/*")), ["host0", "pool0", "pool1", "pool2"])
        cluster.etcd.ctl("put", "/neighbour/key", "value")
        uri = cluster.add_vm("vm", "36MiB", quota="32MiB")
        self.fill(uri)
        cluster.command("vm", "set", "vm", "--quota", "36MiB")
        cluster.crash("host/0")
        cluster.crash("host/0", cluster.forget_uptime)
        cluster.crash("pool/0", cluster.forget_uptime)

        cluster.etcd.kill()
        self.assertIn("ETCD_DOWN", [problem["code"] for problem in cluster.status()["problems"]])
        self.assert_intact(uri)
        cluster.etcd.start()
        cluster.wait_healthy()

        prefix = f"/tierswap/{tomllib.loads((cluster.dir / 'admin.toml').read_text())['cluster']}/"
        self.assertIn(prefix, cluster.said)
        self.assertIn(prefix + "vms/vm", cluster.etcd.keys())
        cluster.command("vm", "rm", "vm")
        self.assertNotIn(prefix + "vms/vm", cluster.etcd.keys())
        self.assertEqual([key for key in cluster.etcd.keys() if not key.startswith(prefix)], ["/neighbour/key"])


class LostDisks(ExternalEtcdTest):
    def test_a_pool_node_is_refilled_and_a_host_takes_back_its_pool_pages(self):
        cluster = self.start()
        uri = cluster.add_vm("vm", "32MiB")
        self.fill(uri)
        cluster.crash("pool/0", cluster.wipe, cluster.forget_uptime)
        self.wait_for_second_copies()
        self.assert_intact(uri)

        cluster.crash("host/0", cluster.wipe, cluster.forget_uptime)
        recovered = 0
        with NbdClient(uri) as disk:
            for offset in range(0, FILLED, RUN):
                try:
                    self.assertTrue(disk.read(offset, PAGE) == contents(offset)[:PAGE], f"wrong bytes at {offset}")
                    recovered += RUN
                except OSError as error:
                    self.assertEqual(error.errno, errno.EIO)
        self.assertGreaterEqual(recovered, FILLED // 2)


class Retirement(ExternalEtcdTest):
    def test_nodes_are_replaced_and_retired_ones_change_nothing_when_they_return(self):
        cluster = self.start()
        self.fill(cluster.add_vm("vm", "32MiB"))
        cluster.grow("host")
        cluster.grow("pool")
        cluster.kill("host/0")
        cluster.command("host", "rm", 0, "--force")
        uri = cluster.add_vm("vm", "32MiB", host=1)
        self.fill(uri)
        cluster.kill("pool/0")
        cluster.command("pool", "rm", 0, "--force")
        self.wait_for_second_copies()

        def records_of_retired_nodes():
            keys = [key for key in cluster.etcd.keys() if any(name in key for name in ["host/0", "hosts/0", "pool/0"])]
            return {key: cluster.etcd.ctl("get", key).stdout for key in keys}

        before = records_of_retired_nodes()
        for name in ["host/0", "pool/0"]:
            cluster.restart(name)
            self.assert_stops_as_retired(name)
        self.assertEqual(records_of_retired_nodes(), before)
        self.assertFalse([key for key in cluster.etcd.keys() if key.endswith("/era")], "a node has announced a restore")
        status = cluster.status()
        self.assertTrue(status["healthy"], status["problems"])
        self.assert_intact(uri)


class ExpiringCertificates(ExternalEtcdTest):
    def test_status_and_the_nodes_warn_a_month_ahead(self):
        """openssl's certificates last 30 days."""
        self.start()

        def expiring():
            return {it["node"] for it in self.cluster.status()["problems"] if it["code"] == "CERTIFICATE_EXPIRING"}

        wait_until(lambda: expiring() == {"etcd/0", "etcd-ca", "etcd-client"}, expiring, 25)
        for node in "host/0", "pool/0":
            self.assertIn(f"a certificate of {node} expires in 29 days", Path(self.cluster.nodes[node]["log"]).read_text())


class BadOptions(unittest.TestCase):
    def test_they_are_explained_and_nothing_is_written(self):
        cluster = ClusterOnPlainEtcd(hosts=0)
        self.addCleanup(shutil.rmtree, cluster.scratch)
        good = cluster.etcd.init_options()
        for options, saying in [([], "--etcd or --external-etcd"),
                                (good[:-1], "requires --etcd-key"),
                                ([*good, "--etcd", "10.0.0.1"], "excludes"),
                                (["--external-etcd", "http://10.0.0.1:2379", *good[2:]], "over TLS"),
                                ([*good[:-1], "--etcd-key", cluster.etcd.folder / "server.key"], "cannot use .*client.crt")]:
            done = tierswap("init", "--dir", cluster.dir, *options, check=False)
            self.assertNotEqual(done.returncode, 0)
            self.assertRegex(done.stderr, saying)
            self.assertFalse(cluster.dir.exists())


if __name__ == "__main__":
    unittest.main()
