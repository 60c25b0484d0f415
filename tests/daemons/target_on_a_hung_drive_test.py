"""A migration's target that waits for its host's hung drive holds up no other guest's start."""

import time
import unittest

from tests.daemons import hung_drive_test
from tests.harness.bare_guests import RESUMING, Domain, finishes
from tests.harness.idle_qemu import EMULATOR

WAITS_S = 25  # A target asks once a second, and a host answers 16 requests at once.


class TargetOnAHungDrive(hung_drive_test.HungDrive):
    options: tuple[str, ...] = RESUMING

    def test_another_domain_gets_an_answer(self) -> None:
        self.start_guest("web", *self.options)
        self.hang()
        time.sleep(WAITS_S)
        domain = self.enterContext(Domain(self.cluster, [EMULATOR, "-name", "other", "-m", 16]))
        self.assertTrue(finishes(domain.failure), "it neither starts nor is refused")


def load_tests(*_: object) -> unittest.TestSuite:
    """Leaves out the inherited tests."""
    return unittest.TestSuite([TargetOnAHungDrive("test_another_domain_gets_an_answer")])


if __name__ == "__main__":
    unittest.main()
