# N954: A migration succeeds although the target has lost the disk's copy

Found by an independent tester of the clients and connectors.

## How it showed

The target's host lost its disk during `virsh migrate`, and recovered while the guest still ran at the source. The migration succeeded, the source was ended, and the guest was paused on an I/O error for good.

## Cause

The guard and the copy's progress are in the socket folder, which outlives the disk. QEMU never copies a part twice, and the copy was checked only as the guest's state began to arrive.

## Fix

A daemon that begins a recovery forgets the progress of an unfinished copy, and marks a finished one as lost. That does not affect a guest that has arrived.
The process that [checks the copy](531-l11-a-moved-guest-never-runs.md) kills the target if a copy is marked so, and libvirt then keeps the source.

At first its last check came when the target had loaded the guest. That missed a later loss, and also an earlier one whose daemon was still down, and so had marked nothing. Now:

- Each check first waits until the daemon serves, with QEMU stopped.
- A running domain is checked once more at QEMU's `RESUME` event, before its first instruction on the target.
- Until then, a loaded domain is checked every 50 ms. For one that stays paused this ends when libvirt turns the capability `late-block-activate` off, which is its last step on the target before it tells the source to end.

### A loss after the last check

No fix can cover it, and it is not a fault of the migration.

A running guest has by then been resumed on the target, and may have written to its disks or to the network. The source's state is then an older one, and to go back to it would be a wrong answer. The loss is that of a running guest's host.

For a paused guest, the source must end on some last word from the target, which takes time to arrive. Take two runs that are the same until that word is sent. In one the disk is lost before the word arrives, and in the other it is never lost.
The source has heard the same in both. It must end in the second, so it ends in the first. Asking again only makes another word the last. The guest is then left exactly as if the disk had been lost a moment after the migration.

In both cases the cost is what the promises state for a host's disk: local pages are errors, and pool pages come back.

## Test

`libvirt_migration_test.TargetLosesItsDisk` and `TargetLosesItsDiskAtTheEnd`, each with a running and a paused domain, fail without the fix. The second has the case that the attack found, and a daemon that stays down, which another tester showed.
`PagedTargetAtTheEnd` also shows that the check ends for a domain that has arrived paused, so that a later loss does not end it.

## Cost

The target's QEMU stops for a moment at each of its events until the migration ends, and at least three times within the guest's downtime, for a call to the daemon. That was not measured.
If the target's daemon is down just then, the guest stands still until it is back, even if it has nothing swapped out.

## What failed

On paper: having QEMU reject a marked guard when it resumes the guest. A domain that arrived paused could then never run after a later loss, even with nothing swapped out.

## Attack

Run with real guests: the disk lost during the copy and at the switch-over, an older disk, and a daemon that stays down, with a running and a paused domain. Each kept the source. A retry, an abort, and parallel, compressed, throttled and suspended migrations worked. The test fails without the fix.
Found: the check ends when the target has loaded the guest. If the disk is lost after that, and before the source has heard so, the migration still succeeds and the guest is lost, although its copy is marked. That took a stream that was held up, and happened in every such run.

A second tester ran the tests of that fix three times, and judged the argument on a loss after the last check to be sound.
Found: the daemon answers a check without looking at its disk, so a loss before the last check can be missed too. With its data folder deleted just before the end, the daemon still answered, and libvirt ended the source, in all four runs.
With its files zeroed in mid-stream, a target that was started by hand also took the guest, which then waited for an unreadable page.
