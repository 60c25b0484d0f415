"""What an operator sees and does after a restore of etcd."""

import re
import shutil
import subprocess
import time
from typing import Any

from tests.etcd.external_etcd_test import ClusterOnPlainEtcd
from tests.harness.processes import TIERSWAP, wait_until
from tests.recovery import host_start_test
from tests.recovery.host_start_test import HOST, LOST

POOL = ("pool/0", "pool/1", "pool/2")


class RestoreTest(host_start_test.HostStart):
    def power_off(self, *names: str) -> None:
        self.cluster.kill(*names)
        for name in names:
            self.cluster.forget_uptime(name)

    def restore_etcd(self, backup: str) -> None:
        """As the runbook says."""
        self.power_off("etcd/0")
        self.cluster.roll_back("etcd/0", backup)
        self.cluster.restart("etcd/0", extra=["--alone"])

    def empty_etcd(self) -> None:
        self.power_off("etcd/0")
        self.cluster.wipe("etcd/0")
        self.cluster.restart("etcd/0")

    def order(self, verb: str, risk: str) -> None:
        refused = self.cluster.command("host", verb, 0, check=False)
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn(risk, refused.stderr)
        self.assertIsNone(self.try_connect())
        self.cluster.command("host", verb, 0, "--force")

    def outlast_forgotten_lease(self) -> None:
        """A restored etcd may have forgotten that another machine holds one."""
        self.cluster.served_vms()


class Orders(RestoreTest):
    def test_a_host_that_reboots_waits_for_trust_disk(self) -> None:
        self.start(256)
        backup = self.cluster.snapshot("etcd/0")
        self.write_all(2)
        self.power_off(HOST)
        self.restore_etcd(backup)
        self.cluster.restart(HOST)
        self.assertIn("tierswap host trust-disk 0", self.waits_for("an operator: etcd was restored")["advice"])
        self.order("trust-disk", "stale pages")
        self.assertEqual(set(self.versions()), {2})
        self.cluster.wait_healthy()
        self.cluster.crash(HOST, self.cluster.forget_uptime)

    def test_trust_catalog_returns_the_pool_pages_of_a_lost_disk(self) -> None:
        self.start(8192, host_nvm="8MiB")
        in_pool = self.settle()
        backup = self.cluster.snapshot("etcd/0")
        self.power_off(HOST, *POOL)
        self.cluster.wipe(HOST)
        self.restore_etcd(backup)
        self.cluster.restart(HOST, *POOL)
        self.assertRegex(self.waits_for("an operator")["advice"], "discard-pages 0.*trust-catalog 0")
        self.order("trust-catalog", "stale pages")
        self.outlast_forgotten_lease()
        versions = self.versions()
        self.assertEqual(set(versions), {1, LOST})
        self.assertGreaterEqual(versions.count(1), in_pool)

    def test_status_names_the_node_that_holds_up_the_roll_call(self) -> None:
        self.start(256)
        backup = self.cluster.snapshot("etcd/0")
        self.cluster.kill("pool/1", "pool/2")
        self.restore_etcd(backup)

        def waiting() -> dict[str, Any]:
            problems = self.cluster.status()["problems"]
            return {it["node"]: it for it in problems if it["code"] == "ETCD_RESTORED" and it["detail"].endswith("pool/1 and pool/2")}

        wait_until(lambda: set(waiting()) == {HOST}, self.cluster.logs)
        self.assertIn("tierswap pool rm", waiting()[HOST]["advice"])
        self.cluster.restart("pool/1")
        self.write_all(2)
        self.cluster.restart("pool/2")
        self.cluster.wait_healthy()
        self.assertEqual(set(self.versions()), {2})


class DeniedPool(RestoreTest):
    def test_a_host_that_is_told_that_it_has_no_pool_does_not_start_afresh(self) -> None:
        self.start(8192, host_nvm="8MiB")
        in_pool = self.settle()
        self.cluster.kill(*POOL)
        self.power_off(HOST)
        self.cluster.wipe(HOST)
        config = self.cluster.config(HOST)
        config.write_text("has_pool = false\n" + re.sub(r"(?m)^has_pool = .*$", "", config.read_text()))
        self.empty_etcd()
        self.cluster.restart(HOST)
        self.waits_for("only its config says that it has no pool")
        self.cluster.restart(*POOL)
        self.waits_for("trust-catalog")
        self.order("trust-catalog", "stale pages")
        self.outlast_forgotten_lease()
        self.assertGreaterEqual(self.versions().count(1), in_pool)

    def test_one_that_really_has_none_does_on_an_order(self) -> None:
        self.start(256, pool_nodes=0)
        self.power_off(HOST)
        self.cluster.wipe(HOST)
        self.empty_etcd()
        self.cluster.restart(HOST)
        self.waits_for("only its config says that it has no pool")
        self.order("trust-disk", "has_pool")
        self.cluster.wait_healthy()
        self.cluster.add_vm("new", "1MiB")

    def test_one_that_is_added_after_the_restore_needs_none(self) -> None:
        self.start(256, pool_nodes=0)
        self.cluster.command("etcd", "announce-restore")
        config = self.cluster.command("host", "add").stdout.strip()
        daemon = self.enterContext(subprocess.Popen([TIERSWAP, "host", "--config", config], stderr=subprocess.DEVNULL))
        self.addCleanup(daemon.kill)
        add = "vm", "add", "new", "--host=1", "--size=1MiB", "--quota=1MiB"
        # Only the first host knows which names it has.
        wait_until(lambda: "host/0 may have a VM named 'new'" in self.cluster.command(*add, check=False).stderr, self.cluster.logs)
        self.cluster.command("host", "trust-disk", 0, "--force")
        wait_until(lambda: self.cluster.command(*add, check=False).returncode == 0, lambda: self.cluster.command("status", check=False).stdout)


class ExternalEtcd(RestoreTest):
    def setUp(self) -> None:
        self.cluster = self.enterContext(ClusterOnPlainEtcd(hosts=1))
        self.uri, self.pages = self.cluster.add_vm("vm", "1MiB"), range(256)
        self.write_all(1)

    def assert_the_host_needs_an_order(self, was_emptied: bool = False) -> None:
        self.cluster.restart(HOST)
        self.waits_for("an operator: etcd was restored")
        self.order("trust-disk", "stale pages")
        if was_emptied:
            self.outlast_forgotten_lease()
        self.assertEqual(set(self.versions()), {1})

    def test_the_operator_announces_a_restore(self) -> None:
        self.power_off(HOST)
        self.cluster.command("etcd", "announce-restore")
        self.assert_the_host_needs_an_order()

    def test_a_running_node_notices_one(self) -> None:
        """Each node that notices begins an era, and a later era would void the order. So only one runs meanwhile."""
        etcd, others = self.cluster.etcd, ("pool/1", "pool/2")
        self.power_off(HOST)
        self.cluster.kill(*others)
        time.sleep(2)
        self.assertFalse(any(key.endswith("/era") for key in etcd.keys()))
        etcd.kill()
        shutil.rmtree(etcd.folder / "default.etcd")
        etcd.start()
        wait_until(lambda: any(key.endswith("/era") for key in etcd.keys()), self.cluster.logs)
        self.cluster.restart(*others)
        self.assert_the_host_needs_an_order(was_emptied=True)
