"""Marks a test that shows a bug of docs/known-bugs.md, so that it is expected to fail."""

import functools
import re


def known_bug(name, shows_as):
    """The test may fail only with an AssertionError that matches `shows_as`. Any other failure still counts.

    It may also pass, since some bugs are races. tools/run-tests lists those that failed as expected.
    """

    def mark(test):
        @functools.wraps(test)
        def marked(self):
            try:
                test(self)
            except AssertionError as failure:
                if not re.search(shows_as, str(failure)):
                    raise
                self.skipTest(f"expected failure: bug {name}")

        return marked

    return mark
