"""A paged QEMU may use those of the host's devices that pin nothing."""

import unittest

from tests.harness.processes import compile_c, run
from tests.hypervisors.direct_io_test import PagedTest


class HarmlessIoctls(PagedTest):
    def test_only_their_neighbours_that_pin_are_refused(self) -> None:
        self.start("8MiB", "2MiB", host_nvm="64MiB")
        program = compile_c("hypervisors/harmless_ioctls.c", self.cluster.scratch / "harmless_ioctls")
        self.assertEqual(run(*self.launcher, program, check=False).stdout.split(), ["CDROMREADAUDIO", "VDUSE_IOTLB_REG_UMEM"])


if __name__ == "__main__":
    unittest.main()
