"""Shows that the simulator catches each bug in planted/bugs.toml.

One source file is changed and compiled as the build would, and the program is linked again with that
object ahead of the library. The real program and its sources are never touched.
"""

import json
import re
import shlex
import tempfile
import tomllib
import unittest
from pathlib import Path

from tests.harness.processes import ROOT, TIERSWAP, run

BUILD = Path(TIERSWAP).resolve().parent
BUGS = tomllib.loads((ROOT / "tests" / "planted" / "bugs.toml").read_text())
LAST_SEED = 5000


def with_bug(bug):
    pattern = r"\s*".join(map(re.escape, bug["replace"].split()))
    source, count = re.subn(pattern, lambda _: bug["with"], (ROOT / bug["file"]).read_text())
    if count != 1:
        raise AssertionError(f"{bug['file']} has changed: it has {count} of {bug['replace']!r}")
    return source


def changes_of(bug):
    also = bug.get("also", [])
    return [bug, *also] if isinstance(also, list) else [bug, also]


def writing_to(command, output):
    argv = shlex.split(command)
    argv[argv.index("-o") + 1] = str(output)
    return argv


def compile_change(change, source):
    changed = source.with_suffix(".o")
    source.write_text(with_bug(change))
    commands = json.loads((BUILD / "compile_commands.json").read_text())
    compiling = next(entry["command"] for entry in commands if entry["file"].endswith("/" + change["file"]))
    run(*writing_to(compiling, changed)[:-1], source, "-w", cwd=BUILD)
    return changed


def build(bug, folder, target):
    program = folder / target
    changed = [compile_change(change, folder / f"bug{n}.cc") for n, change in enumerate(changes_of(bug))]
    steps = run("ninja", "-t", "commands", "-s", target, cwd=BUILD).stdout.split("&&")
    linker, *arguments = writing_to(next(step for step in steps if " -o " in step), program)
    run(linker, *changed, *arguments, cwd=BUILD)
    return program


def complaints(program):
    """Yields each failing seed with its complaint, in order. A bug may show in more ways than one."""
    first = 1
    while first <= LAST_SEED:
        done = run(program, "sim", "--seeds", f"{first}..{LAST_SEED}", check=False, timeout=3600)
        found = sorted((int(seed), text) for seed, text in re.findall(r"(?m)^seed (\d+): *(.*)", done.stdout))
        if not found:
            return
        yield from found
        first = found[-1][0] + 1


class ListOfBugs(unittest.TestCase):
    def test_each_bug_still_fits_its_file(self):
        for bug in BUGS.values():
            for change in changes_of(bug):
                self.assertNotEqual(with_bug(change), (ROOT / change["file"]).read_text())


class PlantedBugs(unittest.TestCase):
    """These are slow, so only `make test-all` runs them."""

    def expect_caught(self, name):
        expected = BUGS[name]["caught_as"]
        others = []
        with tempfile.TemporaryDirectory() as folder:
            if script := BUGS[name].get("caught_by"):
                done = run(build(BUGS[name], Path(folder), "unit_tests"), f"--gtest_filter={script}", check=False)
                self.assertNotEqual(done.returncode, 0)
                self.assertRegex(done.stdout + done.stderr, expected)
                if not (expected := BUGS[name].get("seed_complains")):
                    return
            for seed, complaint in complaints(build(BUGS[name], Path(folder), "tierswap-lab")):
                if re.search(expected, complaint):
                    print(f"{name}: seed {seed}: {complaint}")
                    return
                others.append(complaint)
        self.fail(f"no seed complained of {expected!r}; other complaints: {others[:3]}")


for each in BUGS:
    setattr(PlantedBugs, "test_" + each.replace("-", "_"), lambda self, name=each: self.expect_caught(name))

if __name__ == "__main__":
    unittest.main()
