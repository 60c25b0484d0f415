"""A running guest that uses SVM never arrives paged. It needs a KVM that offers SVM."""

import os
import shutil
import unittest
from contextlib import ExitStack
from pathlib import Path

from tests.harness.bare_guests import RESUMING, UUID, BareGuestTest, Domain
from tests.harness.idle_qemu import QEMU
from tests.harness.processes import run, wait_until
from tests.harness.switched_root import switched_root

AS_LIBVIRT = "-chardev", "null,id=charmonitor"
AS_NOBODY = "setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"


class NestingArrivals(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster(hosts=2, pool_nodes=0, host_nvm="128MiB", guest_group="nogroup")
        self.scratch = scratch = self.cluster.scratch
        scratch.chmod(0o777)
        run("as", "-o", scratch / "bios.o", Path(__file__).with_name("nesting_bios.s"))
        run("objcopy", "-Obinary", "--only-section=.text", scratch / "bios.o", scratch / "bios")
        (scratch / "bios").chmod(0o644)
        os.chmod("/dev/kvm", 0o666)
        self.switched = switched_root(scratch / "root", Path(str(shutil.which(QEMU)))) / "bin" / QEMU

    def start(self, program: list[object], *options: object, name: str = "web", cpu: str = "host", host: int = 0) -> Domain:
        machine = "-accel", "kvm", "-cpu", cpu, "-m", 16, "-bios", self.scratch / "bios", "-L", "/usr/share/qemu"
        return self.enterContext(Domain(self.cluster, [*program, "-name", name, *UUID, *AS_LIBVIRT, *machine, *options], host))

    def report(self, guest: Domain) -> tuple[int, bool]:
        """Lets it run. Returns how often it has booted, and whether it has SVM."""

        def words() -> list[int]:
            return [int(word, 16) for word in guest.monitor("human-monitor-command", **{"command-line": "xp /3wx 0x500"}).split()[1:]]

        earlier = words()[1]
        guest.monitor("cont")
        wait_until(lambda: words()[1] > earlier + 1, "the guest to run")
        return words()[0], bool(words()[2])

    def migrate(self, source: Domain, target: Domain) -> str:
        stream = self.scratch / f"stream{target.process.pid}"
        for end in source, target:
            end.monitor("migrate-set-capabilities", capabilities=[{"capability": name, "state": True} for name in ("return-path", "events")])
        target.monitor("migrate-incoming", uri=f"unix:{stream}")
        stream.chmod(0o777)
        source.monitor("migrate", uri=f"unix:{stream}")
        wait_until(lambda: source.monitor("query-migrate")["status"] in ("completed", "failed"), "the migration to end")
        return str(source.monitor("query-migrate")["status"])

    def assert_arrives_unpaged(self, source: Domain, cpu: str = "host") -> None:
        self.assertEqual(self.report(source), (1, True))
        target = self.start([self.switched], *RESUMING, cpu=cpu, host=1)
        self.assertEqual(self.migrate(source, target), "completed")
        self.assertEqual(self.report(target), (1, True))
        self.assertEqual(target.paged_bytes(), 0)

    def test_one_that_has_been_paged_since_its_boot_stays_paged(self) -> None:
        source = self.start([self.switched])
        self.assertEqual(self.report(source), (1, False))
        target = self.start([self.switched], *RESUMING, host=1)
        self.assertEqual(self.migrate(source, target), "completed")
        self.assertEqual(self.report(target), (1, False))
        self.assertGreater(target.paged_bytes(), 0)

    def test_from_a_launcher_that_got_a_vm_and_could_not_page(self) -> None:
        with ExitStack() as without_device:
            os.rename("/dev/userfaultfd", "/dev/hidden")
            without_device.callback(os.rename, "/dev/hidden", "/dev/userfaultfd")
            source = self.start([*AS_NOBODY, self.switched])
            self.assertEqual(source.paged_bytes(), 0)
        self.assertIn("userfaultfd", Path(f"/proc/{source.pid()}/environ").read_text().partition("WHY_UNPAGED=")[2].partition("\0")[0])
        self.assert_arrives_unpaged(source)

    def test_with_a_processor_that_declines_only_vmx(self) -> None:
        self.assert_arrives_unpaged(self.start([QEMU], cpu="host,vmx=off"), cpu="host,vmx=off")

    def test_beside_a_paged_copy_of_another_name(self) -> None:
        self.assertGreater(self.start([self.switched], name="copy").paged_bytes(), 0)
        self.assert_arrives_unpaged(self.start([QEMU]))

    def test_beside_a_paged_copy_of_the_same_name(self) -> None:
        self.assertGreater(self.start([self.switched]).paged_bytes(), 0)
        self.assert_arrives_unpaged(self.start([QEMU]))

    def test_run_refuses_it_and_a_snapshot(self) -> None:
        self.cluster.add_vm("mine", host=1)
        for resuming in RESUMING, ("-loadvm", "snapshot"):
            self.assertIn("may have nested virtualization", self.start([*self.launcher("mine", 12), QEMU], *resuming, host=1).refusal())

    def test_it_stays_at_its_source_if_it_is_sent_to_a_paged_qemu_all_the_same(self) -> None:
        self.cluster.add_vm("mine", host=1)
        source = self.start([QEMU])
        self.assertEqual(self.report(source), (1, True))
        target = self.start([*self.launcher("mine", 12), QEMU], *RESUMING, cpu="host,-svm", host=1)
        self.assertEqual(self.migrate(source, target), "failed")
        self.assertIn("it uses nested virtualization", target.process.communicate()[1])
        self.assertEqual(self.report(source), (1, True))


if __name__ == "__main__":
    unittest.main()
