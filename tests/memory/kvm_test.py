"""Guests whose every load and store goes through KVM's MMU, with `tierswap bench --guests kvm`."""

import random
import re

from tests.lab.bench_test import BenchTest

ONE_GUEST = """
duration_s = {duration_s}
warmup_s = {warmup_s}
[cluster]
hosts = 1
pool_nodes = 2
etcd_nodes = 1
host_dram = 0
host_nvm = "128MiB"
pool_node_nvm = "128MiB"
[[guests]]
trace = "trace.csv"
memory = {memory}
resident = {resident}
loop = true
warm = true
warm_by_recency = true
"""
PAGE = 4096


class KvmTest(BenchTest):
    def bench_kvm(self, scenario):
        try:
            result = self.bench(scenario, "--guests=kvm")
        except AssertionError as failure:
            if refusal := re.search("(KVM is not usable|userfaultfd is not allowed).*", str(failure)):
                self.skipTest(refusal[0])
            raise
        self.assert_right(result)
        return result

    def replay(self, accesses, step_us, pages, resident_pages, **times):
        """Returns the result, and the swap-ins that the guest waited for."""
        lines = (f"{number * step_us},{op},{page}\n" for number, (op, page) in enumerate(accesses))
        (self.scratch / "trace.csv").write_text("time_us,op,page\n" + "".join(lines))
        scenario = self.scratch / "one.toml"
        scenario.write_text(ONE_GUEST.format(memory=pages * PAGE, resident=resident_pages * PAGE, **times))
        result = self.bench_kvm(scenario)
        return result, sum(tier["demand_swap_ins"] for tier in result["tiers"].values())

    def test_nothing_is_wrong_or_lost_while_nodes_fail(self):
        result = self.bench_kvm(self.scenario(7, [(2, "kill", "pool/0", 1), (3, "kill", "host/0", 0.5), (4, "pause", "host/1", 1)]))
        self.assertGreater(result["swap_ins_judged"], 0)
        self.assertGreater(result["tiers"]["pool"]["swap_ins"], 0)
        self.assertGreater(result["stall"]["mean"], 0)

    def test_pages_that_are_only_read_are_not_written_again(self):
        """KVM asks for a writable page even when its guest only reads. Only what the warming left resident is dirty."""
        draw = random.Random(1)
        result, swap_ins = self.replay([("R", draw.randrange(2048)) for _ in range(20_000)], 200, 2048, 256, duration_s=5, warmup_s=1)
        self.assertGreater(swap_ins, 3 * 256)
        self.assertLessEqual(result["swap_out_us"]["count"], 256)

    def test_pages_that_the_guest_keeps_reading_stay_resident(self):
        """Most accesses read one of 3,072 hot pages. One in 32 writes a cold page, so each cold miss makes one dirty page.

        A pager that saw only faults would evict in order of arrival. Three quarters of the resident pages are hot, so it would
        make about three swap-ins for each dirty page.
        """
        draw = random.Random(1)
        accesses = [("W", draw.randrange(3072, 16384)) if number % 32 == 0 else ("R", draw.randrange(3072)) for number in range(300_000)]
        result, swap_ins = self.replay(accesses, 100, 16384, 4096, duration_s=20, warmup_s=10)
        self.assertLess(swap_ins, 2 * result["bytes"]["dirty"] / PAGE)
