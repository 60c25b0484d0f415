"""Input as people type it works, or is refused with its cause and changes nothing."""

import re
import subprocess
import sys
import tempfile
import tomllib
import unittest
from pathlib import Path
from typing import Any

from tests.harness.cluster import Cluster
from tests.harness.processes import TIERSWAP, tierswap, wait_until


class Machines(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="tierswap-"))) / "cluster"

    def init(self, **changes: str) -> Any:
        options = {"etcd": "127.0.0.1", "pool_nodes": "127.0.0.1,127.0.0.2", "hosts": "127.0.1.1", **changes}
        return tierswap("init", "--dir", self.folder, *(f"--{name.replace('_', '-')}={text}" for name, text in options.items()), check=False)

    def add(self, role: str, *words: str) -> Any:
        return tierswap(role, "add", "--cluster", self.folder, *words, check=False)

    def admin(self) -> dict[str, Any]:
        return tomllib.loads((self.folder / "admin.toml").read_text())

    def test_folders_that_were_named_by_hand_are_not_inherited(self) -> None:
        self.init()
        config = self.folder / "config/host0/host.toml"
        config.write_text(re.sub(r"(?m)^(data|runtime) = .*", r"\1 = '/srv/host0-\1'", config.read_text()))
        added = self.add("host", "--machine=127.0.1.2")
        self.assertEqual(added.returncode, 0, added.stderr)
        self.assertNotIn("/srv", (self.folder / "config/host1/host.toml").read_text())

    def test_a_list_may_have_spaces(self) -> None:
        self.init(etcd="127.0.0.1, 127.0.0.2 , 127.0.0.3", hosts="rack-1.example, b_2:7500")
        self.assertEqual(self.admin()["etcd"], [f"127.0.0.{n}:7420" for n in (1, 2, 3)])
        self.assertEqual(self.admin()["hosts"], ["rack-1.example:7400", "b_2:7500"])

    def test_what_is_no_machine_is_refused(self) -> None:
        for machine in "https://127.0.0.9:2379", "root@a", "127.0.0.9/24", "127.0.0.256", "a:70000", "a:http", "a b", "a;b":
            for option in "etcd", "pool_nodes", "hosts":
                self.assertIn(f"'{machine}' is not a machine", self.init(**{option: f"127.0.0.1,{machine}"}).stderr)
        self.assertFalse(self.folder.exists())

    def test_two_nodes_cannot_have_one_address(self) -> None:
        self.assertIn("named twice", self.init(hosts="127.0.1.1,127.0.1.1:7400").stderr)
        self.assertEqual(self.init(hosts="127.0.1.1,127.0.1.1:7500").returncode, 0)

    def test_a_node_that_could_never_start_is_not_added(self) -> None:
        self.init()
        before = self.admin()
        self.assertIn("pool/1 is already at", self.add("pool", "--machine=127.0.0.2").stderr)
        self.assertIn("host/0 is already at", self.add("host", "--machine=127.0.1.1").stderr)
        self.assertIn("is not a machine", self.add("host", "--machine=ssh://a").stderr)
        self.assertIn("with --machine", self.add("host").stderr)
        self.assertEqual(self.admin(), before)

    def test_up_kills_no_daemon_of_a_cluster_that_init_made(self) -> None:
        """A process that holds the host's lock stands in for its daemon."""
        self.init(data=str(self.folder), runtime=str(self.folder / "run"), host_nvm="32MiB", pool_node_nvm="32MiB")
        (self.folder / "run/host").mkdir(parents=True)
        holds_lock = "import fcntl, sys; fcntl.lockf(lock := open(sys.argv[1], 'w'), fcntl.LOCK_EX); print(flush=True); sys.stdin.read()"
        daemon = self.enterContext(subprocess.Popen([sys.executable, "-c", holds_lock, self.folder / "run/host/lock"], stdin=subprocess.PIPE,
                                                    stdout=subprocess.PIPE))
        assert daemon.stdout
        daemon.stdout.readline()
        up = self.enterContext(subprocess.Popen([TIERSWAP, "up", "--dir", self.folder], stderr=subprocess.PIPE, text=True))
        self.addCleanup(up.terminate)
        wait_until(lambda: up.poll() is not None or daemon.poll() is not None, "one of them to end")
        self.assertIsNone(daemon.poll())
        self.assertIn("give `up` a folder of its own", up.communicate()[1])

    def test_no_machine_gets_two_pool_nodes(self) -> None:
        for pair in "127.0.0.2,127.0.0.2:7510", "pool.test,POOL.test.:7510", "fd00::2,[FD00:0::2]:7510", "localhost,127.0.0.1:7510":
            self.assertIn("could then hold both copies", self.init(pool_nodes=pair).stderr)
            self.assertFalse(self.folder.exists())
        self.init()
        before = self.admin()
        self.assertIn("127.0.0.2:7410 and 127.0.0.2:7510 are one machine", self.add("pool", "--machine=127.0.0.2:7510").stderr)
        self.assertEqual(self.admin(), before)
        self.assertEqual(self.add("pool", "--machine=127.0.1.1").returncode, 0, "a host's machine will do")

    def test_no_added_node_gets_a_trials_settings(self) -> None:
        tierswap("init", "--dir", self.folder, "--etcd=127.0.0.1", "--hosts=127.0.1.1", "--nvm-read-us=0", "--nvm-write-us=0")
        self.assertIn("so give --nvm", self.add("pool", "--machine=127.0.0.2").stderr)
        for words in ["--machine=127.0.0.2", "--nvm=6TiB"], ["--machine=127.0.0.3"]:
            config = tomllib.loads(Path(self.add("pool", *words).stdout.strip()).read_text())
            self.assertEqual([config[key] for key in ("nvm", "nvm_read_us", "nvm_write_us", "nvm_direct")], ["6144GiB", 0, 0, True])
        (self.folder / "config/host0/host.toml").write_text("[")
        self.assertIn("host0/host.toml", self.add("host", "--machine=127.0.1.2").stderr)
        self.assertEqual(len(self.admin()["hosts"]), 1)

    def test_an_added_node_keeps_its_files_where_the_first_ones_do(self) -> None:
        self.init(data="/srv/swap", runtime="/run/swap")
        for role, words, folders in [
            ("pool", ["--machine=127.0.0.3"], ("/srv/swap/pool-node", "/run/swap/pool-node")),
            ("pool", ["--machine=127.0.0.4:7500"], ("/srv/swap/pool-node-7500", "/run/swap/pool-node-7500")),
            ("host", ["--machine=127.0.0.3", "--data=/var/lib/tierswap"], ("/var/lib/tierswap/host", "/run/swap/host")),
        ]:
            config = tomllib.loads(Path(self.add(role, *words).stdout.strip()).read_text())
            self.assertEqual((config["data"], config["runtime"]), folders)


class Arguments(unittest.TestCase):
    def test_a_node_may_be_named_as_status_prints_it(self) -> None:
        cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1))
        cluster.add_vm("a", host="host/1")
        self.assertEqual(cluster.vm("a")["host"], "host/1")
        self.assertIn("host/1 admits no more", cluster.command("host", "drain", "host1").stderr)
        self.assertIn("pool/2 is running", cluster.command("pool", "rm", "pool/2", check=False).stderr)
        for name in "pool/0", "host", "host/", "host/00":
            self.assertIn("is not a whole number", cluster.command("host", "drain", name, check=False).stderr)

    def test_a_number_that_is_none_gets_a_short_refusal(self) -> None:
        for words in ["vm", "set", "a", "--weight=0"], ["vm", "set", "a", "--weight=nan"], ["plan", "--overcommit=nan"]:
            self.assertRegex(tierswap(*words, check=False).stderr, r"^--\w+: .{0,20}number.{0,20}\n")


if __name__ == "__main__":
    unittest.main()
