"""The mark of an expected failure lets nothing else through, and the manual lists each one."""

import re
import unittest

from tests.audit.run import KNOWN_BUGS
from tests.harness.known_bugs import known_bug
from tests.harness.processes import ROOT


class Mark(unittest.TestCase):
    def test_the_known_failure_is_a_skip(self) -> None:
        with self.assertRaisesRegex(unittest.SkipTest, "bug example"):
            self.marked("a write is refused")

    def test_another_failure_counts(self) -> None:
        with self.assertRaisesRegex(AssertionError, "stale"):
            self.marked("a stale page")

    def test_a_pass_counts_unless_the_bug_is_a_race(self) -> None:
        with self.assertRaisesRegex(AssertionError, "did not show"):
            self.marked(None)
        self.marked(None, is_race=True)

    def marked(self, failure: str | None, is_race: bool = False) -> None:
        mark = known_bug(name="example", shows_as="refused", is_race=is_race)
        mark(lambda test: test.assertIsNone(failure))(self)


class KnownIssues(unittest.TestCase):
    def test_they_are_the_marked_bugs_and_those_that_say_why_they_have_no_test(self) -> None:
        sources = [file for folder in ("src", "lab", "tests") for file in (ROOT / folder).rglob("*_test.[cp][cy]")]
        sources += [file for folder in ("kernels", "limits") for file in (ROOT / "tests" / folder).glob("*.py")]
        marked = {name.lower() for file in sources for name in re.findall(r'known_bug\(\s*"([^"]+)"', file.read_text())}
        marked |= {name.lower() for name, _ in KNOWN_BUGS.values()}
        issues = (ROOT / "docs/known-issues.md").read_text()
        self.assertEqual({name.lower() for name in re.findall(r"(?m)^\| ([\w ]+) \|.*\| `[^|]+\|$", issues)}, marked)


if __name__ == "__main__":
    unittest.main()
