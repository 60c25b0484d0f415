# C8: A slow pool stops a host's start

Found by the outside review.

## How it showed

Two of three pool nodes take 2.2 s for each sync. A host that had rebooted or lost its disk never served.

## Cause

Each of its questions is answered after a sync, and was given up after a fixed 2 s.

## Fix

The first questions, about the disk, may take 32 s, since no node's answer waits for another's. A recovery waits for all answers of a round, so it still begins with 2 s.
It doubles that, up to 32 s, whenever a node that answers pings runs out of time. A request to record the commit counter, which fences the earlier runs, may take 30 s in place of 3.

## Test

`HostStart.APoolWhoseSyncsTakeSecondsOnlyDelaysARebootOrARecovery` failed without the fix. The review's `slow_pool_stops_reboot.py` passes in both modes.

## Cost

Beside a node whose disk hangs, a recovery that has to ask again takes up to 32 s for each round.

## What failed

Nothing.

## Attack

Simulated runs varied the case. With syncs of 3 s a reboot and a recovery end, and with 2.2 s they also end if the pool reboots too, each within three minutes.
With syncs of 4 s or more a host might never serve: [N623](623-n623-slower-syncs-still-stop-a-start.md), now fixed.
