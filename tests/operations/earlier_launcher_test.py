"""A launcher of the last release, as in libvirt's container, meets this build's daemon."""

import unittest
from pathlib import Path
from unittest import mock

from tests.harness.releases import program_of
from tests.hypervisors import unsaved_copy_test


class EarlierLauncher(unsaved_copy_test.MirroredDisk):
    target_options = unsaved_copy_test.UnsavedCopy.target_options
    migrate = unsaved_copy_test.UnsavedCopy.migrate
    assert_cannot_be_resumed = unsaved_copy_test.UnsavedCopy.assert_cannot_be_resumed
    test_a_guest_is_not_resumed_on_a_copy_that_has_missed_a_write = unsaved_copy_test.UnsavedCopy.test_a_guest_is_not_resumed_on_a_copy_that_has_missed_a_write

    def setUp(self) -> None:
        self.enterContext(mock.patch("tests.harness.bare_guests.EMULATOR", Path(program_of("0.4.0")).with_name("tierswap-qemu")))
        super().setUp()


if __name__ == "__main__":
    unittest.main()
