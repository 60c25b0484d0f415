"""Scenarios that are large enough for the work that is done in pieces: replay on several workers, checkpoints of segments, and catalogs in parts."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from tests.audit.fullness import OVERWRITES, add_disk, crash_at_random
from tests.audit.stages import during, expect_no_refusal, pool_pages

DISKS = "idle", "a", "b"


def many_segments(rig):
    """A host with 32 MiB of NVM makes segments of about 256 KiB, so 660 MiB are more than one part of a catalog."""
    rig.start(host_nvm="32MiB", pool_nvm="512MiB", options=["--overbook=4"])
    for name in DISKS:
        add_disk(rig, name, 0, 56000, "dense")
    with ThreadPoolExecutor(len(DISKS)) as threads:
        list(threads.map(lambda name: rig.each_page(name, "write", patience_s=300), DISKS))
    rig.load("a", "b", options=OVERWRITES)
    for do, partner in ("wipe", "pool/0"), ("rollback", "pool/1"), ("wipe", "pool/2"):
        rig.keep_disks(f"host/0 {partner}")
        crash_at_random(rig, 8)
        rig.heal()
        spares = pool_pages(rig, "idle")
        with rig.down(partner, "rollback"):
            during(rig.down("host/0", do, spares=spares), 0, 0)
        for _ in range(3):
            time.sleep(random.random())
            during(rig.down(random.choice(["host/0", "pool/3", "host/0 pool/*"])), 0, 0)
        rig.heal()
        rig.each_page("idle", "read", patience_s=300)
    expect_no_refusal(rig)
