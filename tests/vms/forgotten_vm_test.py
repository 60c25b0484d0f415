"""What the commands say of a VM that etcd has forgotten, before its host has written the record again."""

import signal
import unittest

from tests.harness.cluster import Cluster
from tests.harness.processes import run, wait_until


def etcdctl(cluster: Cluster, *words: str) -> str:
    keys = cluster.dir / "keys"
    return run("etcdctl", f"--endpoints=https://{cluster.nodes['etcd/0']['addresses'][0]}", f"--cacert={keys}/ca.crt",
               f"--cert={keys}/admin.crt", f"--key={keys}/admin.key", "--dial-timeout=60s", "--command-timeout=60s", *words).stdout


def lose_the_record_of_a_stopped_hosts_vm(cluster: Cluster) -> None:
    cluster.add_vm("x", size="1MiB", host=0)
    cluster.signal("host/0", signal.SIGSTOP)
    for key in etcdctl(cluster, "get", "--prefix", "--keys-only", "/tierswap/").split():
        if key.endswith("/x"):
            etcdctl(cluster, "del", key)


class Namesakes(unittest.TestCase):
    def test_vm_show_describes_the_one_that_vm_rm_removes(self):
        cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))
        lose_the_record_of_a_stopped_hosts_vm(cluster)
        add = "vm", "add", "x", "--host=1", "--size=1MiB", "--quota=1MiB"
        wait_until(lambda: cluster.command(*add, check=False).returncode == 0, "the name to be given out again")
        cluster.signal("host/0", signal.SIGCONT)
        cluster.wait_healthy()
        self.assertEqual(cluster.vm("x")["host"], "host/1")
        cluster.command("vm", "rm", "x")
        self.assertEqual([vm["host"] for vm in cluster.served_vms()], ["host/0"])


class SilentNamesake(unittest.TestCase):
    def test_vm_show_does_not_describe_the_older_one_while_etcd_is_down(self):
        cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))
        lose_the_record_of_a_stopped_hosts_vm(cluster)
        add = "vm", "add", "x", "--host=1", "--size=1MiB", "--quota=1MiB"
        wait_until(lambda: cluster.command(*add, check=False).returncode == 0, "the name to be given out again")
        cluster.kill("host/1", "etcd/0")
        cluster.signal("host/0", signal.SIGCONT)
        wait_until(lambda: "host/0" in cluster.command("vm", "ls", check=False).stdout, "host/0 to answer")
        if '"host/0"' in cluster.command("vm", "show", "x", "--json", check=False).stdout:
            self.fail("vm show describes the older VM")


class ForgottenVm(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1))
        self.cluster.add_vm("vm")

    def empty_etcd(self):
        etcdctl(self.cluster, "del", "--prefix", "/tierswap/")

    def test_vm_rm_does_not_deny_the_vm_of_a_host_that_serves(self):
        self.empty_etcd()
        self.assertNotIn("there is no VM", self.cluster.command("vm", "rm", "vm", check=False).stderr, "vm rm denies the VM")

    def test_vm_ls_lists_the_vm_of_a_dead_host_or_fails(self):
        self.cluster.kill("host/0")
        self.empty_etcd()
        listing = self.cluster.command("vm", "ls", "--json", check=False)
        self.assertTrue(listing.returncode != 0 or '"vm"' in listing.stdout, "vm ls succeeds, and leaves out the VM")
