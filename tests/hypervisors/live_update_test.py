"""QEMU's live updates never cost a guest that has a swap disk, or one that is not paged.

QEMU 7.2 has none, so each is also played in a way that any QEMU can. Put QEMU 10.2 or later first in PATH for the real ones.
"""

import json
import os
import shlex
import shutil
import sys
import unittest
from pathlib import Path

from tests.harness.bare_guests import BareGuestTest
from tests.harness.idle_qemu import QEMU, IdleQemu
from tests.harness.linux_guest import LinuxGuest
from tests.harness.processes import ROOT, run, wait_until
from tests.harness.switched_root import switched_root
from tests.hypervisors.migration_test import TwoHostsTest

SHARED_RAM = "-object", "memory-backend-memfd,id=ram,size=160M,share=on", "-machine", "memory-backend=ram,aux-ram-share=on"
# Opens the export argv[2] at the URI argv[1], and then becomes the QEMU that follows, as a target.
CONNECT_AND_EXEC = f"""
import os, sys
sys.path.insert(0, {str(ROOT)!r})
from tests.harness.nbd_client import NbdClient
disk = NbdClient(sys.argv[1], export=sys.argv[2].encode())
os.execvp(sys.argv[3], [*sys.argv[3:], "-incoming", "defer"])
"""


def modes_of_qemu() -> set[str]:
    commands = "".join(json.dumps({"execute": name}) for name in ("qmp_capabilities", "query-qmp-schema", "quit"))
    said = run(QEMU, "-M", "none", "-display", "none", "-qmp", "stdio", input=commands).stdout
    return {mode for mode in ("cpr-reboot", "cpr-exec") if f'"{mode}"' in said}


def command_line_of(guest: LinuxGuest | IdleQemu) -> list[str]:
    return Path(f"/proc/{guest.pid()}/cmdline").read_text().split("\0")[:-1]


class SwappingGuest(TwoHostsTest):
    def printed_options(self) -> list[str]:
        return shlex.split(self.cluster.command("vm", "show", "source", "--qemu").stdout)

    def boot(self, *options: str) -> LinuxGuest:
        guest: LinuxGuest = self.start("source", 160, options)
        guest.expect("is up")
        guest.shell("mkswap /dev/vda && swapon /dev/vda")
        self.fill(guest, 160)
        return guest

    def test_it_is_not_saved_in_a_mode_that_ignores_the_blocker(self) -> None:
        root, state = self.cluster.scratch / "root", self.cluster.scratch / "state"
        run("qemu-img", "create", "-f", "qcow2", root, "16M")
        modes = modes_of_qemu()
        guest = self.boot(*self.printed_options(), "-blockdev", f"driver=qcow2,node-name=root,file.driver=file,file.filename={root}",
                          *(SHARED_RAM if "cpr-exec" in modes else ()))
        if "cpr-exec" in modes:
            guest.monitor("migrate-set-parameters", **{"cpr-exec-command": ["false"]})
        if not modes:
            guest.monitor("blockdev-del", **{"node-name": "tierswap-no-migration"})
        for mode in sorted(modes) or ["none"]:
            if modes:
                guest.monitor("migrate-set-parameters", mode=mode)
            guest.ask(("migrate", {"uri": f"file:{state}" if modes else "exec:cat >/dev/null"}))
            wait_until(lambda: guest.monitor("query-migrate")["status"] in ("failed", "completed"), "the migration to end")
            self.assertEqual(guest.monitor("query-migrate")["status"], "failed")

            guest.monitor("snapshot-save", tag=mode, vmstate="root", devices=["root"], **{"job-id": mode})
            job = wait_until(lambda: next((each for each in guest.monitor("query-jobs") if each["status"] == "concluded"), None), "the snapshot to end")
            self.assertIn("error", job)
            guest.monitor("job-dismiss", id=mode)
            self.check_memory(guest)
        if not modes:  # Only the cache was in the way.
            guest.monitor("migrate-set-capabilities", capabilities=[{"capability": "xbzrle", "state": False}])
            guest.monitor("migrate", uri="exec:cat >/dev/null")
            wait_until(lambda: guest.monitor("query-migrate")["status"] == "completed", "a save without the cache")

    def test_one_without_those_options_lives_through_a_real_update_and_then_a_restart(self) -> None:
        if "cpr-exec" not in modes_of_qemu():
            self.skipTest("this QEMU has no cpr-exec")
        options, state = self.printed_options(), f"file:{self.cluster.scratch}/state"
        guest = self.boot(*options[:6], *SHARED_RAM)  # As release 0.4.0 printed them.
        guest.monitor("migrate-set-parameters", mode="cpr-exec", **{"cpr-exec-command": [*command_line_of(guest), "-incoming", state]})
        guest.monitor("migrate", uri=state)
        wait_until(lambda: "-incoming" in command_line_of(guest), "QEMU to replace itself")
        wait_until(lambda: guest.monitor("query-status")["running"], "the guest to be loaded")
        self.check_memory(guest)
        self.cluster.crash("host/0")
        self.check_memory(guest)


class ClientThatReplacesItself(BareGuestTest):
    def test_it_gets_its_disk_back_and_a_stranger_does_not(self) -> None:
        self.start_cluster()
        for vm, prefix in ("held", "hypervisor:"), ("plain", ""):
            with self.subTest(vm):
                self.cluster.add_vm(vm, size="16MiB")
                uri = self.cluster.vm(vm)["uri"]
                path = uri.partition("socket=")[2]
                qemu = [QEMU, "-blockdev", f"driver=nbd,node-name=swap,server.type=unix,server.path={path},export={prefix}{vm}"]
                with IdleQemu(self.cluster, [sys.executable, "-c", CONNECT_AND_EXEC, uri, prefix + vm, *qemu]) as updated:
                    self.assertEqual(updated.monitor("query-named-block-nodes")[0]["image"]["virtual-size"], 16 << 20)
                with IdleQemu(self.cluster, [*qemu, "-incoming", "defer"]) as stranger:
                    self.assertIn("would not find its pages", stranger.refusal())


class UnpagedGuest(BareGuestTest):
    def test_one_from_before_the_switch_stays_unpaged_through_it(self) -> None:
        self.start_cluster()
        stock = shutil.which(QEMU)
        assert stock
        switched = switched_root(self.cluster.scratch / "root", Path("/bin/true")) / "bin" / QEMU
        Path(f"{switched}.stock").unlink()
        Path(f"{switched}.stock").symlink_to(stock)  # A copy would not find its modules.
        machine = ["-name", "guest=web", "-chardev", "null,id=charmonitor", "-accel", "tcg", "-m", "32",
                   "-object", "memory-backend-memfd,id=ram,size=32M", "-machine", "memory-backend=ram"]
        with IdleQemu(self.cluster, [switched, *machine]) as booted:
            self.assertEqual(booted.paged_bytes(), 32 << 20)
        if "cpr-exec" not in modes_of_qemu():
            updated = self.enterContext(IdleQemu(self.cluster, ["env", "QEMU_CPR_EXEC_STATE=9", switched, *machine, "-incoming", "defer"]))
            return self.assertEqual(updated.paged_bytes(), 0)
        options = [*machine, "-machine", "aux-ram-share=on"]
        qemu = self.enterContext(IdleQemu(self.cluster, [stock, *options]))
        qemu.monitor("query-status")
        state, dump = f"file:{self.cluster.scratch}/state", self.cluster.scratch / "dump"
        ram = next(fd for fd in Path(f"/proc/{qemu.pid()}/fd").iterdir() if "memory-backend-memfd" in str(fd.readlink()))
        with ram.open("r+b") as file:
            file.write(contents := os.urandom(4096))
        qemu.monitor("migrate-set-parameters", mode="cpr-exec", **{"cpr-exec-command": [str(switched), *command_line_of(qemu)[1:], "-incoming", state]})
        qemu.monitor("migrate", uri=state)
        assert qemu.process.stdout
        self.assertTrue(any('"QMP"' in line for line in qemu.process.stdout), "the next QEMU has ended")
        qemu.monitor("qmp_capabilities")
        wait_until(lambda: qemu.monitor("query-status")["status"] != "inmigrate", "the guest to be loaded")
        qemu.monitor("pmemsave", val=0, size=len(contents), filename=str(dump))
        self.assertEqual((dump.read_bytes(), qemu.paged_bytes()), (contents, 0))


if __name__ == "__main__":
    unittest.main()
