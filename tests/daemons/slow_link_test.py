"""A host's link to the pool is very slow, on real TCP and TLS. The campaign's scene has the cluster and the link."""

import unittest

from tests.harness.processes import module_command, run

SHAPING = "ip link set lo up && tc qdisc add dev lo root handle 1: htb && nft 'table ip t { chain c { ct mark set 1; }; }'"


def can_shape_links():
    return run("unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child", "sh", "-c", SHAPING, check=False).returncode == 0


@unittest.skipUnless(can_shape_links(), "needs root, and the kernel's traffic control")
class CrawlingLink(unittest.TestCase):
    def test_no_write_is_refused(self):
        played = run(*module_command("tests.campaign.run"), "--scenes", "crawling-link",
                     "--keep", "/dev/shm", check=False)
        broken = [line.partition(": {")[0] for line in played.stdout.splitlines() if line.startswith("BROKEN")]
        if played.returncode:
            self.fail(f"{broken} {played.stdout}")


if __name__ == "__main__":
    unittest.main()
