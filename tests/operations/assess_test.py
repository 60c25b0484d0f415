"""`tierswap assess` watches an ordinary QEMU, with no daemon. It is given only the pids of these tests' own."""

import json
import os
import re
import signal
import subprocess
import unittest
from pathlib import Path

from tests.harness.idle_qemu import QEMU
from tests.harness.processes import PATIENCE_S, TIERSWAP, run, tierswap, wait_until

MIB = 1 << 20
ROOM = "-m", "slots=2,maxmem=4G"


@unittest.skipUnless(os.geteuid() == 0, "it takes root")
class Assess(unittest.TestCase):
    def start(self, *options: str) -> str:
        """Returns the pid of a paused guest of 64 MiB."""
        command = [QEMU, "-name", "guest=paused", "-m", "64", "-S", "-nodefaults", "-display", "none", "-qmp", "stdio", *options]
        qemu = self.enterContext(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        self.addCleanup(qemu.kill)
        self.newest = qemu
        self.monitor("qmp_capabilities")
        return str(qemu.pid)

    def monitor(self, command: str, arguments: object = None) -> None:
        """Of the newest guest."""
        assert self.newest.stdout
        print(json.dumps({"execute": command, "arguments": arguments or {}}), file=self.newest.stdin, flush=True)
        self.assertIn('"return"', next(line for line in self.newest.stdout if re.match('{"(return|error)"', line)))

    def test_a_guest_that_touches_nothing_is_safe_at_any_ratio(self) -> None:
        assessment = json.loads(tierswap("assess", "--for", "4s", "--json", self.start()).stdout)
        (guest,) = assessment["guests"]
        self.assertEqual((guest["name"], guest["ram_bytes"], guest["safe_ratio"], assessment["safe_ratio"]), ("paused", 64 * MIB, 4, 4))
        self.assertEqual(guest["touched"][-1]["seconds"], 4)

    def test_a_second_watcher_is_refused_and_a_signal_ends_the_first_with_a_report(self) -> None:
        pid = self.start()
        first = self.enterContext(subprocess.Popen([TIERSWAP, "assess", "--for", "1d", pid], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True))
        self.addCleanup(first.kill)
        wait_until(lambda: re.search(rf"FLOCK +ADVISORY +WRITE {first.pid} ", Path("/proc/locks").read_text()), "the first to watch")
        self.assertIn("another `tierswap assess` is watching it", tierswap("assess", "--for", "4s", pid, check=False).stdout)
        first.send_signal(signal.SIGINT)
        self.assertRegex(first.communicate(timeout=PATIENCE_S)[0], r"(?m)^paused +64 MiB")

    def watching(self, pid: str, *prefix: str) -> subprocess.Popen[str]:
        watcher = self.enterContext(subprocess.Popen([*prefix, TIERSWAP, "assess", "--for", "1d", "--json", pid], stdout=subprocess.PIPE, text=True))
        self.addCleanup(watcher.kill)
        wait_until(lambda: re.search(rf"FLOCK +ADVISORY +WRITE {watcher.pid} ", Path("/proc/locks").read_text()), "it to watch")
        return watcher

    def let_pass_a_whole_watch(self) -> None:
        """Of another guest. A watch that began before it has then seen enough for an estimate."""
        tierswap("assess", "--for", "8s", self.start())

    def test_a_logout_under_nohup_ends_no_watch_and_one_that_is_cut_short_calls_nothing_safe(self) -> None:
        watcher = self.watching(self.start(), "nohup")
        watcher.send_signal(signal.SIGHUP)
        self.let_pass_a_whole_watch()
        self.assertIsNone(watcher.poll())
        watcher.terminate()
        assessment = json.loads(watcher.communicate(timeout=PATIENCE_S)[0])
        (guest,) = assessment["guests"]
        self.assertEqual((guest["safe_ratio"], assessment["safe_ratio"], watcher.returncode), (None, None, 1))
        self.assertGreaterEqual(guest["watched_seconds"], 8)

    def test_unplugged_memory_does_not_count(self) -> None:
        pid = self.start(*ROOM, "-object", "memory-backend-ram,id=more,size=1G", "-device", "pc-dimm,memdev=more")
        for write in "/w 0xa00 0", "/b 0xa14 8":  # As a guest ejects the DIMM of slot 0: see QEMU's docs/specs/acpi_mem_hotplug.rst.
            self.monitor("human-monitor-command", {"command-line": f"o {write}"})
        self.monitor("object-del", {"id": "more"})
        wait_until(lambda: not re.search(r"Size: +1048576 kB\n(.*\n){1,30}?VmFlags:.* dc", Path(f"/proc/{pid}/smaps").read_text()), "QEMU to unmap it")
        self.assertEqual(json.loads(tierswap("assess", "--for", "4s", "--json", pid).stdout)["guests"][0]["ram_bytes"], 64 * MIB)

    def test_a_hot_plug_ends_the_watch(self) -> None:
        watcher = self.watching(self.start(*ROOM))
        plugged = self.newest
        self.let_pass_a_whole_watch()
        self.newest = plugged
        self.monitor("object-add", {"qom-type": "memory-backend-ram", "id": "more", "size": 64 * MIB})
        self.monitor("device_add", {"driver": "pc-dimm", "memdev": "more"})
        (guest,) = json.loads(watcher.communicate(timeout=PATIENCE_S)[0])["guests"]
        self.assertEqual((guest["safe_ratio"], guest["obstacle"]), (None, "memory was plugged in or unplugged; watch it again"))

    def test_a_devices_memory_is_left_out(self) -> None:
        pids = [self.start(*ROOM, "-machine", "nvdimm=on", "-object", f"memory-backend-{back_end},id=own", "-device", f"{device},memdev=own")
                for back_end, device in (("memfd,size=64M,share=on", "ivshmem-plain"), ("memfd,size=128M", "nvdimm"),
                                         ("ram,size=128M", "virtio-mem-pci"), ("ram,size=64M,reserve=off", "virtio-mem-pci"))]
        guests = json.loads(tierswap("assess", "--for", "4s", "--json", *pids, check=False).stdout)["guests"]
        self.assertEqual([(guest["ram_bytes"], guest["why_no_estimate"]) for guest in guests], [(64 * MIB, "")] * 4)

    def test_a_name_beyond_ascii_is_found(self) -> None:
        self.start("-name", name := f"guest=Büro-{os.getpid()}")
        self.assertIn(name[6:], tierswap("assess", "--for", "4s", name[6:]).stdout)

    def test_many_guests_need_no_higher_limit_on_open_files(self) -> None:
        done = run("prlimit", "--nofile=12:", TIERSWAP, "assess", "--for", "4s", "--json", *(self.start() for _ in range(4)), check=False)
        self.assertEqual([guest["why_no_estimate"] for guest in json.loads(done.stdout)["guests"]], [""] * 4)

    def test_ram_that_it_cannot_watch_gets_a_reason_and_no_figure(self) -> None:
        pid = self.start("-object", "memory-backend-memfd,id=ram,size=64M", "-machine", "memory-backend=ram")
        done = tierswap("assess", pid, check=False)
        self.assertEqual(done.returncode, 1)
        self.assertIn("paused has no estimate: its RAM is in a file, a memfd", done.stdout)
        self.assertNotIn("%", done.stdout)

    def test_bad_input_is_named(self) -> None:
        pid = self.start()
        self.assertIn("with its unit", tierswap("assess", "--for", "10", pid, check=False).stderr)
        self.assertIn("no QEMU on this machine has the name, UUID or pid 'no such'", tierswap("assess", pid, "no such", check=False).stderr)


if __name__ == "__main__":
    unittest.main()
