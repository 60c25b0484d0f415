"""A host daemon that cannot find pins refuses new paged guests, and neither freezes running ones nor loses their stores."""

import os
import shlex
import subprocess
import unittest
from pathlib import Path

from tests.harness.bare_guests import MIB, RESUMING, BareGuest, BareGuestTest
from tests.harness.debugger import Debugger
from tests.harness.idle_qemu import QEMU
from tests.harness.memory_guest import PAGE, MemoryGuest
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import ROOT, TIERSWAP, is_running, run, wait_until
from tests.harness.scratch import scratch_folder
from tests.lab.bench_test import SMALL
from tests.memory.pinned_store_test import WITHOUT_BTF, needs_btf, without

HOST, FLAG = "host/0", "--may-lose-pinned-stores"
NO_RIGHTS = without("sys_admin", "sys_nice", "bpf", "perfmon")
PAGES, LIMIT = 4096, 256


@unittest.skipUnless(os.geteuid() == 0, "only root can drop a capability")
class NoPinSearch(BareGuestTest):
    def restart_under(self, confinement: list[str]) -> None:
        self.cluster.kill(HOST)
        argv = self.cluster.nodes[HOST]["argv"]
        argv[:argv.index("host") - 1] = confinement
        self.cluster.restart(HOST)
        self.cluster.served_vms()

    def add_vm(self, name: str, host: int = 0) -> dict[str, str]:
        self.cluster.add_vm(name, PAGES * PAGE, host=host)
        return dict(self.cluster.vm(name))

    def attach(self) -> MemoryGuest:
        guest = MemoryGuest(self.add_vm("web")["memory_socket"], PAGES, LIMIT, is_patient=True)
        self.addCleanup(guest.close)
        wait_until(lambda: guest.admitted or guest.stopped, "an answer to the guest")
        return guest

    def fill(self, guest: MemoryGuest) -> list[bytes]:
        contents = [os.urandom(PAGE) for _ in range(PAGES)]
        for page, each in enumerate(contents):
            guest.write(page, each)
        return contents

    def count_wrong(self, guest: MemoryGuest, contents: list[bytes]) -> int:
        return sum(guest.read(page) != each for page, each in enumerate(contents))

    def wait_for_problem(self, code: str) -> None:
        wait_until(lambda: self.shows(code), lambda: f"{code}:\n{self.cluster.command('status').stdout}")

    def test_a_program_at_the_memory_socket_is_refused_and_a_swap_disk_works(self) -> None:
        self.start_cluster()
        self.restart_under(NO_RIGHTS)
        self.assertIn("CAP_BPF", self.attach().stopped or "it was admitted")
        self.wait_for_problem("NO_PAGING")
        self.cluster.wait_healthy()
        with NbdClient(self.add_vm("disk")["uri"]) as disk:
            self.assertEqual(disk.write(0, page := os.urandom(PAGE)), 0)
            self.assertEqual(disk.read(0, PAGE), page)

    def test_a_running_guest_goes_on_and_keeps_a_pinned_store(self) -> None:
        self.start_cluster(sharing="none")
        guest = self.attach()
        contents = self.fill(guest)
        self.restart_under(NO_RIGHTS)
        guest.write(0, contents[0])
        with Debugger(os.getpid(), guest.address).writing_zeros(0, PAGE):
            for page in 3 * list(range(1, PAGES)):
                self.assertEqual(guest.read(page), contents[page])
        contents[0] = bytes(PAGE)
        self.assertEqual(self.count_wrong(guest, contents), 0, "the store is lost")
        self.wait_for_problem("NO_PAGING")
        self.assertFalse(self.cluster.status()["healthy"])

        self.restart_under([])
        wait_until(lambda: guest.resident_pages() <= LIMIT, "the guest to be within its limit again")
        self.assertEqual(self.count_wrong(guest, contents), 0)

    def test_a_running_qemu_can_migrate_away(self) -> None:
        self.start_cluster(hosts=2)
        self.add_vm("here")
        self.add_vm("there", host=1)
        source = self.run_guest("here", 16, 4)
        source.write(contents := os.urandom(16 * MIB))
        self.restart_under(NO_RIGHTS)
        stream = f"unix:{self.cluster.scratch}/stream"
        launcher = TIERSWAP, "run", "there", "--sockets", self.cluster.dir / "run/host1", "--resident", "4MiB", "--"
        target = self.enterContext(BareGuest(self.cluster, [*launcher, QEMU, "-m", 16, *RESUMING]))
        target.monitor("migrate-incoming", uri=stream)
        source.monitor("migrate", uri=stream)
        wait_until(lambda: source.monitor("query-migrate")["status"] == "completed", "the migration")
        wait_until(lambda: target.monitor("query-status")["status"] != "inmigrate", "the guest to arrive")
        self.assertTrue(target.read(16 * MIB) == contents)

    def test_a_reload_without_the_rights_is_refused_only_beside_a_paged_guest(self) -> None:
        self.start_cluster(sharing="none")
        guest = self.attach()
        contents, old = self.fill(guest), self.cluster.nodes[HOST]["pid"]
        reload = [*NO_RIGHTS, *self.cluster.nodes[HOST]["argv"], "--replace", "--detach"]
        with open(self.cluster.scratch / "reload.log", "w+") as log:
            self.assertNotEqual(subprocess.call(reload, stdout=log, stderr=log), 0)
            self.assertRegex(Path(log.name).read_text(), "the running daemon stays.*CAP_BPF")
            self.assertEqual(self.count_wrong(guest, contents), 0)
            self.assertLessEqual(guest.resident_pages(), LIMIT)
            self.assertTrue(is_running(old))
            guest.close()
            self.assertEqual(subprocess.call(reload, stdout=log, stderr=log), 0)
        self.wait_for_problem("NO_PAGING")

    @needs_btf
    def test_status_tells_the_slow_search_from_the_count(self) -> None:
        self.start_cluster(words=[FLAG])
        self.assertFalse({"SLOW_EVICTIONS", "NO_PAGING", "PINS_IGNORED"} & {each["code"] for each in self.cluster.status()["problems"]})
        self.restart_under(WITHOUT_BTF)
        wait_until(lambda: "no BTF" in self.cluster.command("status").stdout, "the cause")
        self.wait_for_problem("SLOW_EVICTIONS")

    def test_up_pages_without_the_rights_only_while_it_has_the_flag(self) -> None:
        program = self.enterContext(scratch_folder()) / "tierswap"
        program.write_text(f'#!/bin/sh\nexec {shlex.join([*NO_RIGHTS, TIERSWAP])} "$@"\n')
        program.chmod(0o755)
        self.start_cluster(program=program, sharing="none", words=[FLAG])
        guest = self.attach()
        self.assertEqual(self.count_wrong(guest, self.fill(guest)), 0)
        self.assertLessEqual(guest.resident_pages(), LIMIT)
        self.wait_for_problem("PINS_IGNORED")
        self.cluster.stop()
        self.cluster.options.remove(FLAG)
        self.cluster.start()
        self.wait_for_problem("NO_PAGING")

    def test_bench_says_which_flag_it_needs(self) -> None:
        scratch = self.enterContext(scratch_folder())
        (scratch / "small.toml").write_text(SMALL.format(root=ROOT, duration_s=3))

        def bench(*flags: str) -> subprocess.CompletedProcess[str]:
            return run(*NO_RIGHTS, TIERSWAP, "bench", scratch / "small.toml", "--dir", scratch, *flags, check=False)

        refused = bench()
        self.assertNotEqual(refused.returncode, 0)
        self.assertIn(FLAG, refused.stderr)
        waived = bench(FLAG)
        self.assertEqual(waived.returncode, 0, waived.stderr)
        self.assertIn("memory guests", waived.stdout)

    def test_a_host_of_a_real_cluster_refuses_the_flag(self) -> None:
        folder = self.enterContext(scratch_folder()) / "cluster"
        run(TIERSWAP, "init", "--dir", folder, "--etcd", "127.0.0.1", "--hosts", "127.0.0.1")
        config = next(folder.rglob("host.toml"))
        self.assertIn("only for a cluster of `up`", run(TIERSWAP, "host", FLAG, "--config", config, check=False).stderr)


if __name__ == "__main__":
    unittest.main()
