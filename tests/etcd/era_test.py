"""etcd's members begin a new era whenever they resume from disks that they cannot confirm, and only then."""

import http.client
import json
import os
import ssl
from contextlib import closing
from pathlib import Path
from typing import Any
from unittest import mock

from tests.etcd.etcd_member_test import MEMBERS, EtcdTest
from tests.harness.processes import wait_until


class EraTest(EtcdTest):
    def era(self, member: str = "etcd/0") -> dict[str, Any]:
        """Once none is pending."""
        data = [self.cluster.dir / node["data"] for name, node in self.cluster.nodes.items() if name.startswith("etcd/")]
        wait_until(lambda: self.etcdctl(member, "put", "key", "any").returncode == 0, self.cluster.logs)
        wait_until(lambda: not any((folder / "pending-era").exists() for folder in data), self.cluster.logs)
        keys = wait_until(lambda: self.etcdctl(member, "get", "--prefix", "/tierswap/").stdout, self.cluster.logs).splitlines()
        return json.loads(next(value for key, value in zip(keys, keys[1:]) if key.endswith("/era")))

    def reboot(self, *members: str) -> None:
        self.cluster.kill(*members)
        for member in members:
            self.cluster.forget_uptime(member)
        self.cluster.restart(*members)

    def assert_cold_start_since(self, before: dict[str, Any]) -> None:
        era = self.era()
        self.assertNotEqual(era["id"], before["id"])
        self.assertEqual(era["restore"], before["restore"])

    def assert_restore_since(self, before: dict[str, Any]) -> None:
        era = self.era()
        self.assertNotEqual(era["restore"], before["restore"])
        self.assertNotIn("is_new_cluster", era)


class ThreeMembers(EraTest):
    def test_a_new_cluster_says_so(self) -> None:
        self.assertTrue(self.era()["is_new_cluster"])

    def test_restarts_and_one_lost_disk_begin_none(self) -> None:
        before = self.era()
        self.cluster.kill(*MEMBERS)
        self.cluster.restart(*MEMBERS)
        self.cluster.wait_healthy()
        self.cluster.crash("etcd/1", self.cluster.wipe, self.cluster.forget_uptime)
        self.assertEqual(self.era(), before)

    def test_a_power_cut_is_a_cold_start(self) -> None:
        before = self.era()
        self.reboot(*MEMBERS)
        self.cluster.wait_healthy()
        self.assert_cold_start_since(before)

    def test_a_start_alone_is_a_restore(self) -> None:
        before = self.era()
        self.cluster.kill(*MEMBERS)
        self.cluster.restart("etcd/0", extra=["--alone"])
        self.assert_restore_since(before)

    def test_so_is_the_loss_of_all_disks(self) -> None:
        before = self.era()
        self.cluster.kill(*MEMBERS)
        for member in MEMBERS:
            self.cluster.wipe(member)
            self.cluster.forget_uptime(member)
            self.cluster.config(member).with_name("etcd-member.first-start").touch()
        self.cluster.restart(*MEMBERS)
        self.cluster.wait_healthy()
        self.assert_restore_since(before)


class SoleMember(EraTest):
    plan = {"hosts": 1, "pool_nodes": 0, "etcd_nodes": 1}

    def post(self, key: Path, method: str, body: str) -> str:
        context = ssl.create_default_context(cafile=self.cluster.dir / "keys/ca.crt")
        context.load_cert_chain(key.with_suffix(".crt"), key.with_suffix(".key"))
        with closing(http.client.HTTPSConnection(self.cluster.nodes["etcd/0"]["addresses"][0], context=context)) as member:
            member.request("POST", f"/v3/{method}", body)
            return member.getresponse().read().decode()

    def test_a_restart_begins_none_and_a_reboot_is_a_cold_start(self) -> None:
        before = self.era()
        self.cluster.crash("etcd/0")
        self.assertEqual(self.era(), before)
        self.reboot("etcd/0")
        self.assert_cold_start_since(before)

    def test_an_old_disk_is_a_restore_and_so_is_an_empty_one(self) -> None:
        snapshot = self.cluster.snapshot("etcd/0")
        for lose in (lambda name: self.cluster.roll_back(name, snapshot), self.cluster.wipe):
            before = self.era()
            self.cluster.kill("etcd/0")
            lose("etcd/0")
            self.cluster.restart("etcd/0")
            # The host has no pool to ask.
            wait_until(lambda: self.cluster.command("host", "trust-disk", 0, "--force", check=False).returncode == 0, self.cluster.logs)
            self.cluster.wait_healthy()
            self.assert_restore_since(before)

    def test_no_node_is_answered_until_the_era_has_begun(self) -> None:
        self.era()
        host = self.cluster.config("host/0").with_suffix("")
        for number in range(30):  # These keep etcd from taking any write, once its limit is lower.
            wait_until(lambda: self.etcdctl("etcd/0", "put", f"filler/{number}", "x" * 100_000).returncode == 0, self.cluster.logs)
        with mock.patch.dict(os.environ, ETCD_QUOTA_BACKEND_BYTES=str(2 << 20)):
            self.reboot("etcd/0")
        wait_until(lambda: "NOSPACE" in self.etcdctl("etcd/0", "alarm", "list").stdout, self.cluster.logs)
        self.assertIn("yet to begin a new era", self.post(host, "kv/range", "{}"))
        wait_until(lambda: self.etcdctl("etcd/0", "del", "--prefix", "filler/").returncode == 0, self.cluster.logs)
        self.era()
        self.assertIn("may only read", self.post(host, "kv/range", "{}"))
