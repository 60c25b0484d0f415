"""Marks a test that shows a bug of docs/known-issues.md, so that it is expected to fail."""

import functools
import re
import unittest
from collections.abc import Callable

Test = Callable[..., None]


def known_bug(name: str, shows_as: str, is_race: bool = False) -> Callable[[Test], Test]:
    """The test must fail with an AssertionError that matches `shows_as`. Any other failure still counts.

    So does a pass, unless the bug `is_race`. tools/run-tests lists those that failed as expected.
    """

    def mark(test: Test) -> Test:
        @functools.wraps(test)
        def marked(self: unittest.TestCase) -> None:
            try:
                test(self)
            except AssertionError as failure:
                if not re.search(shows_as, str(failure)):
                    raise
                self.skipTest(f"expected failure: bug {name}")
            self.assertTrue(is_race, f"bug {name} did not show: if it is fixed, remove this mark and its row in docs/known-issues.md")

        return marked

    return mark
