"""`tierswap plan`, against sums done by hand."""

import json
import unittest

from tests.harness.cluster import Cluster
from tests.harness.processes import tierswap

GIB, TIB = 1 << 30, 1 << 40
LEAN = ("--quota", "6328MiB")  # The 6 GiB that 1.6x needs, and 3% to spare.


def plan(*options):
    return json.loads(tierswap("plan", "--json", *options).stdout)


class Plan(unittest.TestCase):
    def test_kestrel_fits(self):
        found = plan(*LEAN)
        self.assertTrue(found["fits"] and found["rebuilds"] and found["backed_after_loss"])
        self.assertEqual(found["vm_quota_bytes"], 6328 << 20)
        self.assertEqual(found["host"]["swapped_bytes"], 180 * GIB)
        self.assertEqual(found["pool"]["grantable_bytes"], 45 * TIB)
        self.assertRegex(tierswap("plan", *LEAN).stdout, "^FITS")

    def test_a_vm_has_the_quota_that_a_host_gives_a_domain(self) -> None:
        found = plan()
        self.assertEqual(found["vm_quota_bytes"], 6 * GIB + 16 * GIB // 16)
        self.assertFalse(found["fits"])
        self.assertTrue(plan("--overbook", found["least_overbook"])["fits"])

    def test_a_quota_that_a_host_would_not_page_with_is_refused(self) -> None:
        self.assertIn("would not page", tierswap("plan", "--quota", "6GiB", check=False).stderr)

    def test_kestrel_survives_the_loss_of_a_pool_node_even_if_no_page_compresses(self):
        found = plan("--compression", 1, *LEAN)
        self.assertTrue(found["rebuilds"] and found["backed_after_loss"])
        self.assertLess(found["pool"]["used_bytes"], found["pool"]["grantable_bytes"] * 7 / 8)

    def test_pages_that_do_not_compress_cost_their_headers_and_two_copies(self):
        found = plan("--compression", 1, "--host-nvm", "200GiB")
        in_pool = (180 * 4144 / 4096 - 160) * 4184 / 4144 * GIB
        self.assertAlmostEqual(found["pool"]["used_bytes"] / (2 * 400 * in_pool), 1)
        self.assertAlmostEqual(found["pool"]["storm_written_bytes_per_second"] / GIB, 100 * 4184 / 4096)
        copying = found["pool"]["used_bytes"] / 8 / (7 * 310 << 20)
        self.assertAlmostEqual(found["pool"]["rebuild_seconds"], 10 + copying, delta=1)

    def test_what_does_not_fit_names_an_overbook_that_would(self):
        found = plan("--overcommit", 2)
        self.assertFalse(found["fits"])
        self.assertTrue(plan("--overcommit", 2, "--overbook", found["least_overbook"])["fits"])
        self.assertFalse(plan("--overcommit", 2, "--overbook", found["least_overbook"] - 0.02)["fits"])
        self.assertRegex(tierswap("plan", "--overcommit", 2, "--quota", "8438MiB").stdout, "^DOES NOT FIT.*--overbook 1.3")

    def test_overbooking_beyond_what_compression_gains_overflows(self):
        options = ("--overcommit", 2, "--overbook", 2, "--compression")
        self.assertTrue(plan(*options, 1)["overflows"])
        self.assertFalse(plan(*options, 2)["overflows"])

    def test_no_overbook_makes_up_for_an_index_that_does_not_fit(self):
        self.assertIn("cannot index", tierswap("plan", "--host-nvm", "4GiB", "--overbook", 100).stdout)

    def test_two_pool_nodes_cannot_rebuild(self):
        self.assertIn("add a pool node", tierswap("plan", "--hosts", 10, "--vms", 300, "--pool-nodes", 2).stdout)

    def test_nothing_swapped_costs_the_pool_nothing(self):
        found = plan("--overcommit", 1)
        self.assertTrue(found["fits"])
        self.assertEqual(found["pool"]["used_bytes"] + found["pool"]["read_bytes_per_second"], 0)

    def test_more_hosts_or_more_reads_need_more_pool_nodes(self) -> None:
        self.assertNotIn("too busy", tierswap("plan").stdout)
        grown = ("--hosts", 1000, "--vms", 30000)
        self.assertIn("use 20 pool nodes", tierswap("plan", *grown).stdout)
        self.assertAlmostEqual(plan(*grown, "--pool-nodes", 20)["pool"]["node_cores"], plan()["pool"]["node_cores"])
        self.assertGreater(plan(*grown, "--swaps", 50000)["pool"]["least_nodes"], 100)
        self.assertEqual(plan("--overcommit", 1)["pool"]["node_cores"], 0)

    def test_a_host_without_a_pool_admits_as_many_vms_as_are_said_to_fit(self) -> None:
        with Cluster(pool_nodes=0, etcd_nodes=1, host_nvm="128MiB") as cluster:
            admitted = 0
            while cluster.command("vm", "add", f"vm{admitted}", "--host=0", "--size=32MiB", "--quota=16MiB", check=False).returncode == 0:
                admitted += 1
        alone = ("--hosts=1", "--pool-nodes=0", "--host-nvm=128MiB", "--vm-memory=32MiB", "--quota=16MiB", "--vms")
        self.assertEqual([plan(*alone, vms)["fits"] for vms in (admitted, admitted + 1)], [True, False])
        self.assertIsNone(plan(*alone, admitted)["pool"])
        self.assertNotRegex(tierswap("plan", *alone, 2 * admitted).stdout, "[Pp]ool")

    def test_a_host_has_request_buffers_for_256_vms(self) -> None:
        small = ("--hosts=1", "--pool-nodes=0", "--vm-memory=1GiB", "--vms")
        self.assertTrue(plan(*small, 256)["fits"])
        self.assertRegex(tierswap("plan", *small, 257).stdout, "^DOES NOT FIT.*raise `request_memory`")
        self.assertTrue(plan(*small, 257, "--request-memory=5GiB")["fits"])

    def test_nonsense_is_refused(self):
        for options in (("--hosts", 0), ("--pool-nodes", 1), ("--overcommit", 0.5), ("--host-nvm", 0)):
            self.assertNotEqual(tierswap("plan", *options, check=False).returncode, 0)


if __name__ == "__main__":
    unittest.main()
