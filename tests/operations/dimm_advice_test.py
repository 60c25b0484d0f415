"""`host advise` moves a guest together with its hot-plugged DIMM."""

import json
import unittest
from typing import Any

from tests.harness.bare_guests import UUID, BareGuestTest
from tests.harness.known_bugs import known_bug
from tests.harness.processes import wait_until


class DimmAdvice(BareGuestTest):
    def steps(self) -> Any:
        return json.loads(self.cluster.command("host", "advise", "--json", check=False).stdout or "{}").get("steps")

    @known_bug("R9", "^2 != 1 : its DIMM moves by itself")
    def test_also_if_the_name_is_too_long_for_the_dimms_vm(self) -> None:
        self.start_cluster(hosts=2, host_nvm="256MiB")
        self.assertTrue(self.boot("w" * 60, *UUID).plug_dimm(64))
        self.cluster.command("host", "drain", 0)
        steps = wait_until(self.steps, "advice for the draining host")
        self.assertEqual(len(steps), 1, f"its DIMM moves by itself: {steps}")


if __name__ == "__main__":
    unittest.main()
