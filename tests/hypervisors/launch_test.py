"""`tierswap run` depends on its own host alone, and waits for it."""

import contextlib
import grp
import json
import os
import resource
import shlex
import shutil
import signal
import socket
import struct
import subprocess
import time
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.libvirt_host import NOBODY, open_to_nobody
from tests.harness.nbd_client import NbdClient
from tests.harness.processes import PATIENCE_S, TIERSWAP, is_running, run, wait_until
from tests.hypervisors.direct_io_test import build_fake_hypervisor


class LaunchTest(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.program = build_fake_hypervisor(cls)

    def start_cluster(self, **options):
        self.cluster = self.enterContext(Cluster(pool_nodes=2, etcd_nodes=1, host_dram="1MiB", pool_node_nvm="64MiB", **options))

    def require_userfaultfd(self):
        if "userfaultfd is not allowed" in (refusal := run(*self.launcher("vm0"), "true", check=False).stderr):
            self.skipTest(refusal)

    def launcher(self, name):
        return [TIERSWAP, "run", name, "--cluster", self.cluster.dir, "--resident", "1MiB", "--"]

    def launch(self, name, before=(), between=(), **options):
        argv = [*before, *self.launcher(name), *between, self.program, "boot", "-"]
        process = subprocess.Popen(list(map(str, argv)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options)
        self.addCleanup(process.__exit__, None, None, None)
        self.addCleanup(process.kill)
        return process

    def last_line(self, process):
        return process.communicate(timeout=5 * PATIENCE_S)[0].splitlines()[-1]


class BootStormTest(LaunchTest):
    def test_every_guest_of_a_storm_starts(self):
        vms, hosts = 600, 20
        resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
        self.start_cluster(hosts=hosts, overbook=100)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda n: self.cluster.add_vm(f"vm{n}", size="2MiB", host=n % hosts), range(vms)))
        self.require_userfaultfd()
        gate, opener = os.pipe()
        guests = [self.launch(f"vm{n}", before=["sh", "-c", 'read _; exec "$@"', "-"], stdin=gate) for n in range(vms)]
        os.close(gate)
        os.close(opener)
        self.assertEqual(Counter(map(self.last_line, guests)), {"up": vms})


class OwnHostTest(LaunchTest):
    def setUp(self):
        self.start_cluster(hosts=2)
        self.cluster.add_vm("vm0", size="2MiB", host=1)
        self.require_userfaultfd()

    def test_it_needs_no_key_no_etcd_and_no_other_host(self):
        self.assertIn("has no VM named vm1", self.last_line(self.launch("vm1")))
        shutil.rmtree(self.cluster.dir / "keys")
        self.cluster.kill("etcd/0")
        self.cluster.signal("host/0", signal.SIGSTOP)
        self.addCleanup(self.cluster.signal, "host/0", signal.SIGCONT)
        self.assertEqual(self.last_line(self.launch("vm0")), "up")

    def test_nor_does_it_wait_behind_domains_that_need_etcd(self):
        """Each of these requests for a new VM would take 15 s to fail, and the host works on 16 at a time."""
        self.cluster.signal("etcd/0", signal.SIGSTOP)
        self.addCleanup(self.cluster.signal, "etcd/0", signal.SIGCONT)
        for number in range(200):
            domain = self.enterContext(socket.socket(socket.AF_UNIX))
            domain.connect(str(self.cluster.dir / "run/host1/launch"))
            domain.sendall(struct.pack("8sQQBB510s", b"tswprun2", 1 << 20, 0, 0, 0, b"domain%d" % number))
        self.assertEqual(self.launch("vm0").communicate(timeout=PATIENCE_S / 2)[0].splitlines()[-1], "up")

    def test_it_waits_for_a_host_that_is_paused_down_or_recovering(self):
        self.cluster.signal("host/1", signal.SIGSTOP)
        guest = self.launch("vm0")
        self.assertIn("waiting for the host daemon", guest.stdout.readline())
        self.cluster.kill("host/1", "etcd/0")
        for file in (self.cluster.dir / "run" / "host1").iterdir():  # As after a reboot.
            file.unlink()
        self.cluster.restart("host/1")
        wait_until((self.cluster.dir / "run" / "host1" / "launch").exists, "the daemon to listen")
        time.sleep(2)
        self.assertIsNone(guest.poll())
        self.cluster.restart("etcd/0")
        self.assertEqual(self.last_line(guest), "up")

    def test_it_outlives_a_daemon_that_dies_before_the_ram_is_mapped(self):
        guest = self.launch("vm0", between=["sh", "-c", 'echo found; read _; exec "$@"', "-"], stdin=subprocess.PIPE)
        self.assertEqual(guest.stdout.readline(), "found\n")
        self.cluster.kill("host/1")
        print(file=guest.stdin, flush=True)
        time.sleep(1)
        self.cluster.restart("host/1")
        self.assertEqual(self.last_line(guest), "up")


class WrappedQemuTest(unittest.TestCase):
    def test_the_limit_on_mapping_the_ram_ends_an_unpaged_qemu_and_no_paged_one(self):
        if run("unshare", "--pid", "--fork", "true", check=False).returncode != 0:
            self.skipTest("only root may make a PID namespace and become another user")
        cluster = self.enterContext(Cluster(etcd_nodes=1, guest_group=grp.getgrgid(NOBODY).gr_name))
        public = open_to_nobody(cluster)
        for folder in cluster.dir, cluster.dir / "run":
            folder.chmod(0o755)

        def start(name, *wrapper, options=()):
            cluster.add_vm(name, size="16MiB")
            argv = [public / "tierswap", "run", name, "--cluster", cluster.dir, "--resident", "16MiB", "--", *wrapper,
                    "qemu-system-x86_64", "-m", "16", "-S", "-nodefaults", "-display", "none", "-monitor", "stdio", *options]
            process = self.enterContext(subprocess.Popen(argv, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
            self.addCleanup(process.kill)
            return process

        if not os.path.exists("/dev/userfaultfd"):
            self.skipTest("an unprivileged QEMU needs /dev/userfaultfd, which came with Linux 6.1")
        nobody = "setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups", "--pdeathsig=keep"
        namespace = "unshare", "--pid", "--fork", "--kill-child"
        paged = [start("user", *nobody), start("namespace", *namespace), start("target", *nobody, options=("-incoming", "defer"))]
        refused = start("first", *namespace, options=("-incoming", "defer"))
        self.assertIn("its migration could not be checked", refused.communicate(timeout=PATIENCE_S)[0])

        unpaged = start("unpaged", "sh", "-c", 'env -u LD_PRELOAD "$@"; exit', "-", options=("-pidfile", cluster.scratch / "pid"))
        unpaged.wait(30 + PATIENCE_S)
        if is_running(qemu := int((cluster.scratch / "pid").read_text())):
            os.kill(qemu, signal.SIGKILL)
            self.fail("QEMU runs on, unpaged")
        self.assertIn("was stopped so that it would not run unpaged", unpaged.stdout.read())
        for process in paged:
            self.assertIn("VM status: paused", process.communicate("info status\nquit\n", PATIENCE_S)[0])
            self.assertEqual(process.returncode, 0)


class LookAtTheDiskTest(unittest.TestCase):
    def test_the_question_of_a_migrations_target_fails_once_the_disk_is_blank(self):
        """The target asks for a VM without a name. Any commit writes the superblocks again, so the disk is blanked for each try."""
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        file = Path(cluster.nodes["host/0"]["data"], "nvm0")

        def answer():
            return run(TIERSWAP, "run", "", "--cluster", cluster.dir, "--resident", "1MiB", "--", "true", check=False).stderr

        def answer_when(blank):
            with file.open("r+b") as disk:
                disk.write(blank(file.stat().st_size))
            return answer()

        self.assertIn("has no VM named", answer())
        for blank in bytes, os.urandom:
            wait_until(lambda: "lost all of its superblocks" in answer_when(blank), answer)

    def test_also_after_a_later_commit(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        file = Path(cluster.nodes["host/0"]["data"], "nvm0")
        with NbdClient(cluster.add_vm("vm")) as disk:
            self.assertEqual(disk.write(0, os.urandom(1 << 20)), 0)
            run("fallocate", "--punch-hole", "--length", file.stat().st_size, file)
            self.assertEqual(disk.write(1 << 20, os.urandom(4096)), 0)
        answer = run(TIERSWAP, "run", "", "--cluster", cluster.dir, "--resident", "1MiB", "--", "true", check=False)
        self.assertNotIn("has no VM named", answer.stderr, "it vouches for the disk")


class DetachedQemuTest(unittest.TestCase):
    UNPAGED = "env", "-u", "LD_PRELOAD"

    def setUp(self):
        self.cluster = self.enterContext(Cluster(etcd_nodes=1))

    def command(self, name, *options, wrapper=()):
        self.cluster.add_vm(name, size="16MiB")
        self.addCleanup(self.end, name)
        return [str(word) for word in (
            TIERSWAP, "run", name, "--cluster", self.cluster.dir, "--resident", "16MiB", "--", *wrapper, "qemu-system-x86_64",
            "-m", "16", "-S", "-nodefaults", "-display", "none", "-pidfile", self.cluster.scratch / name, *options)]

    def pid(self, name):
        file = self.cluster.scratch / name
        return int(wait_until(lambda: file.exists() and file.read_text(), "QEMU"))

    def end(self, name):
        with contextlib.suppress(OSError, ValueError):
            pid = int((self.cluster.scratch / name).read_text())
            if str(self.cluster.scratch) in Path(f"/proc/{pid}/cmdline").read_text():
                os.kill(pid, signal.SIGKILL)

    def test_one_that_daemonizes_runs_on_only_if_it_is_paged(self):
        run(*self.command("paged", "-daemonize"), timeout=PATIENCE_S)
        self.assertTrue(is_running(self.pid("paged")))
        self.assertIn("nothing was paged", run(*self.command("unpaged", "-daemonize", wrapper=self.UNPAGED), check=False).stderr)
        self.assertFalse(is_running(self.pid("unpaged")))

    def test_one_whose_wrapper_returns_first_runs_on_only_if_it_is_paged(self):
        """QEMU begins only once `tierswap run` has collected the wrapper."""
        detach = "sh", "-c", '(while kill -0 $$; do sleep 0.1; done; sleep 1; exec "$@") >/dev/null 2>&1 &', "-"
        unpaged = subprocess.Popen(self.command("unpaged", wrapper=(*detach, *self.UNPAGED)))
        self.addCleanup(unpaged.kill)
        run(*self.command("paged", wrapper=detach), timeout=PATIENCE_S)
        run("sh", "-c", 'sleep 1 & exec "$@"', "-", *self.command("beside", wrapper=detach), timeout=PATIENCE_S)
        self.assertEqual(unpaged.wait(30 + PATIENCE_S), 1)
        self.assertFalse(is_running(self.pid("unpaged")))
        for name in "paged", "beside":
            maps = Path(f"/proc/{self.pid(name)}/maps")
            wait_until(lambda: "tierswap-guest" in maps.read_text(), "paged RAM")

    def test_a_target_that_daemonizes_lets_go_of_its_output(self):
        run(*self.command("target", "-daemonize", "-incoming", "defer"), timeout=PATIENCE_S)
        self.assertTrue(is_running(self.pid("target")))

    def test_the_limit_spares_a_guest_that_was_started_before_the_command(self):
        paged, unpaged = self.command("paged"), self.command("unpaged", wrapper=self.UNPAGED)
        script = subprocess.Popen(["sh", "-c", f"{shlex.join(paged)} & exec {shlex.join(unpaged)}"])
        self.assertEqual(script.wait(30 + PATIENCE_S), 1)
        self.assertFalse(is_running(self.pid("unpaged")))
        self.assertTrue(is_running(self.pid("paged")))

    def test_a_failed_start_spares_the_guests_that_its_script_has_started(self):
        daemon, background = self.command("daemon", "-daemonize"), self.command("background")
        background[0] = str(self.cluster.scratch / "link")
        os.symlink(Path(TIERSWAP).absolute(), background[0])
        gate = self.cluster.scratch / "gate"
        os.mkfifo(gate)
        script = f"{shlex.join(daemon)}; env -u TIERSWAP_RUNNER {shlex.join(background)} & read go < {gate}; exit 1"
        failing = subprocess.Popen(self.command("failing", wrapper=("sh", "-c", script, "-")))
        self.addCleanup(failing.kill)
        guests = [self.pid("daemon"), self.pid("background")]
        nested = int(Path(f"/proc/{guests[1]}/stat").read_text().split()[3])
        gate.write_text("\n")
        self.assertEqual(failing.wait(PATIENCE_S), 1)
        self.assertTrue(all(map(is_running, [*guests, nested])))

    def test_a_wrapper_that_stops_with_a_target_ends_with_it(self):
        """runuser stops itself if it sees the check stop QEMU."""
        command = self.command("target", "-incoming", "defer", "-monitor", "stdio", wrapper=("sh", "-c", '"$@"; exit', "-"))
        target = self.enterContext(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL))
        self.addCleanup(target.kill)
        wrapper = int(Path(f"/proc/{self.pid('target')}/stat").read_text().split()[3])
        os.kill(wrapper, signal.SIGSTOP)
        wait_until(lambda: "\nState:\tT" in Path(f"/proc/{wrapper}/status").read_text(), "the wrapper to stop")
        target.communicate(b"quit\n", PATIENCE_S)
        self.assertEqual(target.returncode, 0)


class SwapDiskStartTest(unittest.TestCase):
    def start_beside_an_outage(self, seconds):
        """The daemon has answered, and ends before QEMU connects: that waits for a client of `gate` before it opens a disk."""
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        gate = cluster.scratch / "gate"
        disk = {"driver": "nbd", "node-name": "swap", "server": {"type": "unix", "path": "/elsewhere.nbd"},
                "export": "tierswap=swap,size=8388608,quota=8388608"}
        qemu = self.enterContext(subprocess.Popen(
            [Path(TIERSWAP).with_name("tierswap-qemu"), "-name", "web", "-m", "16", "-S", "-nodefaults", "-display", "none", "-monitor", "stdio",
             "-chardev", f"socket,id=gate,path={gate},server=on,wait=on", "-blockdev", json.dumps(disk)], text=True,
            env={**os.environ, "TIERSWAP_SOCKETS": str(cluster.dir / "run/host0")}, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL))
        self.addCleanup(qemu.kill)
        wait_until(gate.exists, "QEMU to start")
        cluster.kill("host/0")
        with socket.socket(socket.AF_UNIX) as client:
            wait_until(lambda: client.connect_ex(str(gate)) == 0, "the gate")
            time.sleep(seconds)
            cluster.restart("host/0")
            qemu.communicate("quit\n", PATIENCE_S)
        self.assertEqual(qemu.returncode, 0, "QEMU did not wait")

    def test_it_waits_for_a_daemon_that_restarts(self):
        self.start_beside_an_outage(2)

    def test_and_for_one_that_stays_away(self):
        self.start_beside_an_outage(35)

    def test_one_that_is_refused_its_disk_does_not_wait(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        uri = cluster.add_vm("swap", size="8MiB")
        disk = {"driver": "nbd", "node-name": "swap", "server": {"type": "unix", "path": uri.partition("socket=")[2]},
                "export": "tierswap=swap,size=8388608,quota=8388608"}

        def start(**options):
            return run(Path(TIERSWAP).with_name("tierswap-qemu"), "-name", "web", "-m", "16", "-S", "-nodefaults", "-display", "none",
                       "-monitor", "stdio", "-blockdev", json.dumps(disk), input="quit\n",
                       env={**os.environ, "TIERSWAP_SOCKETS": str(cluster.dir / "run/host0")}, **options)

        with NbdClient(uri):
            self.assertIn("tierswap: the swap disk is in use by process", start(check=False).stderr)
        start()


class TransientDiskTest(unittest.TestCase):
    def test_it_has_the_quota_that_was_last_set_and_not_that_of_the_xml(self):
        cluster = self.enterContext(Cluster(hosts=3, etcd_nodes=1))
        uri = cluster.add_vm("swap", size="8MiB", quota="2MiB")
        disk = {"driver": "nbd", "node-name": "swap", "server": {"type": "unix", "path": uri.partition("socket=")[2]},
                "export": "tierswap=swap,size=8388608,quota=2097152"}

        sources = []

        def quota_on(host, *options):
            qemu = self.enterContext(subprocess.Popen(
                [Path(TIERSWAP).with_name("tierswap-qemu"), "-name", "web", "-m", "16", "-S", "-nodefaults", "-display", "none",
                 "-uuid", "11111111-1111-1111-1111-111111111111", "-qmp", "stdio", "-blockdev", json.dumps(disk), *options],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                env={**os.environ, "TIERSWAP_SOCKETS": str(cluster.dir / f"run/host{host}")}))
            self.addCleanup(qemu.kill)
            qemu.stdin.write(b'{"execute": "qmp_capabilities"}\n')
            qemu.stdin.flush()
            self.assertIn(b"QMP", qemu.stdout.readline())
            self.assertIn(b"return", qemu.stdout.readline())
            for source in sources:  # As at the end of a migration.
                source.kill()
                source.wait()
            sources.append(qemu)
            return cluster.vm(f"swap@{host}" if host else "swap")["quota_bytes"]

        self.assertEqual(quota_on(0), 2 << 20)
        cluster.command("vm", "set", "swap", "--quota", "6MiB")
        self.assertEqual(quota_on(1, "-incoming", "defer"), 6 << 20)
        cluster.command("vm", "set", "swap@1", "--quota", "4MiB")
        self.assertEqual(quota_on(2, "-incoming", "defer"), 4 << 20)


if __name__ == "__main__":
    unittest.main()
