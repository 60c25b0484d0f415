"""The two Debian packages: what each holds, and that the product carries none of the laboratory."""

import os
import re
import subprocess
import tempfile
import unittest
from pathlib import Path

from tests.harness.processes import ROOT, TIERSWAP, run, wait_until

BUILD = Path(TIERSWAP).resolve().parent


def symbols(*files):
    """Those that the files define for good. Inline functions and templates are weak, and any file may repeat them."""
    return set(re.findall(r"(?m)^\w+ [TDBR] (\S+)$", run("nm", "--defined-only", *files).stdout))


def completions(root, typed):
    script = (f". {root}/usr/share/bash-completion/completions/tierswap; COMP_WORDS=(tierswap {typed});"
              f"COMP_CWORD={len(typed.split())}; _tierswap {root}/usr/bin/tierswap; echo ${{COMPREPLY[*]}}")
    return run("bash", "-c", script).stdout.split()


def manual(root, name):
    return run("zcat", root / f"usr/share/man/man1/{name}.1.gz").stdout


def host_daemons_of(parent):
    """The executable of each child that runs the command `host`."""
    children = run("ps", "--ppid", parent.pid, "-ww", "-o", "pid=,args=", check=False).stdout
    return [Path(f"/proc/{pid}/exe").resolve() for pid in re.findall(r"(?m)^ *(\d+) \S+ host --config", children)]


class Packages(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.scratch = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="tierswap-", dir="/var/tmp")))
        run(ROOT / "packaging/make-deb", BUILD, cls.scratch)
        cls.debs = {deb.name.split("_")[0]: deb for deb in cls.scratch.glob("*.deb")}
        cls.product, cls.both = cls.scratch / "product", cls.scratch / "both"
        for package, root in (("tierswap", cls.product), ("tierswap", cls.both), ("tierswap-lab", cls.both)):
            run("dpkg-deb", "--extract", cls.debs[package], root)

    def field(self, package, name):
        return run("dpkg-deb", "--field", self.debs[package], name).stdout.strip()

    def files(self, package):
        return set(re.findall(r"(?m)^[^d].*? \./(\S+)", run("dpkg-deb", "--contents", self.debs[package]).stdout))

    def test_the_product_holds_what_an_operator_needs(self):
        root = self.product
        for role in ("host", "pool-node", "etcd-member"):
            self.assertTrue((root / f"lib/systemd/system/tierswap-{role}.service").exists())
            self.assertTrue((root / f"usr/share/doc/tierswap/examples/{role}.toml").exists())
        self.assertTrue((root / "usr/lib/tierswap/libtierswap-preload.so").exists())
        self.assertTrue((root / "usr/bin/tierswap-qemu").exists())
        self.assertIn('.SS "tierswap vm add"', manual(root, "tierswap"))
        self.assertCountEqual(completions(root, "po"), ["pool", "pool-node"])
        self.assertEqual(completions(root, "vm add --q"), ["--quota"])

    def test_the_product_carries_none_of_the_laboratory(self):
        laboratory = symbols(*(BUILD / "lab").rglob("*.o")) - {"main"}
        self.assertGreater(len(laboratory), 100)
        self.assertIn("main", product := symbols(TIERSWAP))
        self.assertEqual(product & laboratory, set())
        self.assertNotIn("libnbd", run("ldd", self.product / "usr/bin/tierswap").stdout)
        self.assertNotIn("libnbd", self.field("tierswap", "Depends"))
        self.assertEqual([file for file in self.files("tierswap") if re.search("-lab|recorder|workloads", file)], [])
        self.assertNotIn('.SS "tierswap bench"', manual(self.product, "tierswap"))

    def test_the_product_alone_says_which_package_to_install(self):
        for command in ("bench", "sim", "evaluate", "trace"):
            refusal = run(self.product / "usr/bin/tierswap", command, check=False)
            self.assertNotEqual(refusal.returncode, 0)
            self.assertIn("Install the package tierswap-lab", refusal.stderr)

    def test_the_laboratory_installs_beside_the_product_of_its_own_version(self):
        depends = self.field("tierswap-lab", "Depends")
        self.assertIn(f"tierswap (= {self.field('tierswap', 'Version')})", depends)
        self.assertIn("libnbd", depends)
        self.assertEqual(self.files("tierswap") & self.files("tierswap-lab"), set())
        self.assertIn('.SS "tierswap bench init"', manual(self.both, "tierswap-lab"))
        self.assertEqual(completions(self.both, "bench --pe"), ["--peer"])
        self.assertEqual(completions(self.both, "bench sc"), [])  # The argument `scenario` is not a word to type.

    @unittest.skipIf(os.geteuid() != 0, "only root may look into a process that leaves no core dump")
    def test_the_installed_laboratory_simulates_and_runs_its_own_workloads(self):
        program = self.both / "usr/bin/tierswap"
        self.assertIn("1 seeds passed", run(program, "sim", "--seeds", 1).stdout)
        scenario = self.both / "usr/share/tierswap/workloads/smoke.toml"
        with subprocess.Popen([program, "bench", scenario, "--dir", self.scratch], stdout=subprocess.DEVNULL) as bench:
            hosts = wait_until(lambda: host_daemons_of(bench), "the benchmark to start its hosts")
        self.assertEqual(bench.returncode, 0)
        self.assertEqual(set(hosts), {program})

    @unittest.skipUnless((BUILD / "tierswap-recorder").exists(), "the recorder was not built")
    def test_the_installed_laboratory_finds_its_recorder(self):
        run(self.both / "usr/bin/tierswap", "trace", "record", "--output", self.scratch / "true", "--", "true")
        self.assertTrue((self.scratch / "true.csv.zst").exists())

    def test_both_programs_give_the_allocator_one_arena(self):
        for name in ("tierswap", "tierswap-lab"):
            done = run(self.both / "usr/bin" / name, "--version", env={**os.environ, "MALLOC_CONF": "stats_print:true"})
            self.assertRegex(done.stderr, r"opt\.narenas: 1\n", name)


if __name__ == "__main__":
    unittest.main()
