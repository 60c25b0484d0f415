"""The metrics lead to a tenant, and count the guests that are not paged."""

import json
import re
import unittest

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import EMULATOR, QEMU, IdleQemu
from tests.harness.processes import wait_until
from tests.operations.operator_test import fetch

UUID = "3dd750ce-0910-44d0-9493-525c0be4e600"
UUID_PREFIX = "3dd750ce-0910"
MIB = 1 << 20


class TenantMetrics(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(Cluster(hosts=2, pool_nodes=0, etcd_nodes=1))

    def series(self, host: int) -> dict[str, float]:
        text = fetch(self.cluster.nodes[f"host/{host}"]["metrics"], "/metrics")[1]
        return {name: float(value) for name, value in re.findall(r"(?m)^tierswap_(\S+) (\S+)$", text)}

    def test_a_guest_has_the_same_domain_and_uuid_on_each_host(self) -> None:
        for host in 0, 1:
            with IdleQemu(self.cluster, [EMULATOR, "-name", "guest=web", "-uuid", UUID, "-m", "32"], host) as qemu:
                self.assertEqual(qemu.paged_bytes(), 32 * MIB)
                own = [name for name in self.series(host) if name.startswith("vm_")]
                self.assertIn(f'vm_stall_cause{{domain="web",uuid_prefix="{UUID_PREFIX}",vm="web@{host}",cause="none"}}', own)
                self.assertEqual([name for name in own if f'domain="web",uuid_prefix="{UUID_PREFIX}"' not in name], [])
                self.assertLessEqual(len(own), 14)

    def test_nothing_in_them_lets_a_stranger_pass_for_the_guest(self) -> None:
        def weight_on_arrival(name: str, uuid: str) -> object:
            with IdleQemu(self.cluster, [EMULATOR, "-name", name, "-uuid", uuid, "-m", "32", "-incoming", "defer"], host=1) as qemu:
                qemu.paged_bytes()
                return self.cluster.vm(f"{name}@1")["weight"]

        self.enterContext(IdleQemu(self.cluster, [EMULATOR, "-name", "web", "-uuid", UUID, "-m", "32"], WEIGHT="4")).paged_bytes()
        shown = max(re.findall(rf"{UUID[:8]}[-0-9a-f]*", " ".join(self.series(0))), key=len)
        guess = shown + "00000000-0000-4000-8000-000000000000"[len(shown):]
        self.assertEqual(weight_on_arrival("stranger", guess), 1)
        self.assertEqual(weight_on_arrival("renamed", UUID), 4)

    def test_an_unpaged_guests_memory_is_counted_on_its_host(self) -> None:
        with IdleQemu(self.cluster, [QEMU, "-name", "plain", "-m", "64", "-mem-prealloc"]) as qemu:
            qemu.monitor("query-status")
            wait_until(lambda: self.series(0).get("memory_unpaged_bytes", 0) >= 64 * MIB, "its RAM in the metrics")
            self.assertEqual(self.series(0)["unpaged_guests"], 1)

            def listed() -> list[int] | None:
                hosts = json.loads(self.cluster.command("host", "ls", "--json").stdout)
                return [host["unpaged_bytes"] for host in hosts] if all("unpaged_bytes" in host for host in hosts) else None

            own, other = wait_until(listed, "both hosts to list their guests")
            self.assertGreaterEqual(own, 64 * MIB)
            self.assertEqual(other, 0)


if __name__ == "__main__":
    unittest.main()
