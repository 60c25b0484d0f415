"""An option always beats a variable. The verbs, their variables and their examples come from `--help`, so a new verb is covered."""

import os
import re
import shlex
import subprocess
import tempfile
import unittest
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from tests.harness.processes import TIERSWAP, run


@dataclass
class Verb:
    words: list[str]  # With the program.
    variables: dict[str, str]  # By option.
    arguments: list[str]  # Those of its example, without such options.

    def placements(self, option: list[str]) -> Iterator[tuple[list[str], bool]]:
        """Each command line with the option put in, and whether it stands where the verb takes options."""
        line = self.words + self.arguments
        for at in range(1, line.index("--") + 1 if "--" in line else len(line) + 1):
            if not line[at - 1].startswith("--") or at == len(line) or line[at].startswith("--"):
                yield [*line[:at], *option, *line[at:]], at >= len(self.words)


def verbs_of(*words: str) -> Iterator[Verb]:
    text, _, example = run(*words, "--help").stdout.partition("Example:")
    if variables := dict(re.findall(r"(?m)^  (--[\w-]+) .*\(Env:(\w+)\)", text)):
        example = re.sub(rf" ({'|'.join(variables)}) \S+", "", example.strip().splitlines()[0])
        yield Verb(list(words), variables, shlex.split(example, comments=True)[len(words):])
    for heading, rows in re.findall(r"(?m)^(\w.*):\n((?:  .*\n)+)", text):
        if heading != "Positionals":
            for name in re.findall(r"(?m)^  ([a-z][\w-]*)  ", rows):
                yield from verbs_of(*words, name)


class OptionOrVariable(unittest.TestCase):
    """Neither folder exists, so a command fails at once, and names the one in which it has looked."""

    verbs: list[Verb]

    @classmethod
    def setUpClass(cls) -> None:
        cls.verbs = [*verbs_of(TIERSWAP), *verbs_of(f"{TIERSWAP}-lab")]

    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="tierswap-")))
        self.typed, self.inherited = str(self.folder / "typed"), str(self.folder / "inherited")

    def fail_with(self, line: list[str], variables: list[str]) -> subprocess.CompletedProcess[str]:
        clean = {name: value for name, value in os.environ.items() if not name.startswith("TIERSWAP_")}
        done: subprocess.CompletedProcess[str] = run(*line, check=False, cwd=self.folder, env=clean | dict.fromkeys(variables, self.inherited))
        self.assertNotEqual(done.returncode, 0, line)
        return done

    def test_the_search_finds_verbs_at_each_depth(self) -> None:
        self.assertLessEqual({"status", "run", "vm rm", "keys revoke", "host rm", "etcd announce-restore"}, {" ".join(verb.words[1:]) for verb in self.verbs})

    def test_a_variable_counts_where_no_option_is_typed(self) -> None:
        for verb in self.verbs:
            for variable in verb.variables.values():
                with self.subTest(verb=verb.words[1:], variable=variable):
                    self.assertIn(self.inherited, self.fail_with(verb.words + verb.arguments, [variable]).stderr)

    def test_an_option_wins_or_is_refused_wherever_it_stands(self) -> None:
        for verb in self.verbs:
            for option in verb.variables:
                for line, is_in_place in [*verb.placements([option, self.typed]), *verb.placements([f"{option}={self.typed}"])]:
                    with self.subTest(line=line[1:]):
                        said = self.fail_with(line, list(verb.variables.values())).stderr
                        self.assertNotIn(self.inherited, said)
                        self.assertIn(self.typed if is_in_place else "--help", said)

    def test_an_empty_option_is_refused(self) -> None:
        for verb in self.verbs:
            for option in verb.variables:
                with self.subTest(verb=verb.words[1:], option=option):
                    said = self.fail_with([*verb.words, option, "", *verb.arguments], list(verb.variables.values())).stderr
                    self.assertIn(f"{option}: must not be empty", said)


if __name__ == "__main__":
    unittest.main()
