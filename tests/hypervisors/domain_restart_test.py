"""A domain that ran a moment ago can start again, as it must for a revert or a restore."""

import json
import time
import unittest

from tests.harness.bare_guests import RESUMING, UUID, BareGuestTest, Domain, dimm
from tests.harness.processes import wait_until

RETURN_TIME_S = 30  # For this long after its end, a domain may restart on a draining host.


class DomainRestart(BareGuestTest):
    def setUp(self) -> None:
        self.start_cluster()

    def end(self, domain: Domain) -> None:
        domain.quit()
        wait_until(lambda: json.loads(self.cluster.command("host", "ls", "--json").stdout)[0].get("memory_promised_bytes") == 0, "the host to notice")

    def assert_resumes(self, name: str, *options: object) -> None:
        failure = self.launch(name, *RESUMING, *options).failure()
        self.assertFalse(failure, f"it cannot resume: {' '.join(failure.split())}")

    def test_with_a_dimm_and_a_vm_of_its_own(self) -> None:
        self.cluster.add_vm("web", size="64MiB")
        domain = self.boot("web", *UUID)
        self.assertTrue(domain.plug_dimm(32))
        self.end(domain)
        self.assert_resumes("web", *UUID, *dimm(32))

    def test_with_a_dimm_under_a_low_cap(self) -> None:
        domain = self.boot("web", *UUID)
        self.assertTrue(domain.plug_dimm(32))
        self.cap_memory(48)
        self.end(domain)
        self.assert_resumes("web", *UUID, *dimm(32))

    def test_unpaged_on_a_draining_host(self) -> None:
        domain = self.boot("web", *UUID)
        self.cluster.command("vm", "unpage", "web@0")
        wait_until(lambda: not self.cluster.served_vms(), "its VM to be removed")
        self.cluster.command("host", "drain", 0)
        time.sleep(RETURN_TIME_S + 5)
        self.end(domain)
        self.assert_resumes("web", *UUID)


if __name__ == "__main__":
    unittest.main()
