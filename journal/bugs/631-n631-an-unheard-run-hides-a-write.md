# N631: A run that nobody heard of hides a later write

Found by a reviewer who attacked another fix.

## How it showed

In the simulator, against the fix of [L4](524-l4-a-disk-that-comes-back.md). A host starts on an empty disk, and is killed between its first commit and the rollback marker.
Its own disk comes back, restarts without etcd under the earlier incarnation, and takes a write. The other disk is started once more. Then a copy of the real disk from before the write was taken back, and served a stale page.

## Cause

The last change was read from the highest counter alone. The interrupted run had the highest, and its "unchanged since" was older than the write.

## Fix

Two counters are now combined by `furthest_of`: the higher one, with the later of their last changes. A starting host does that with all of its sources, and a pool node with what it has stored.
A recovery that is resumed looks at the evidence again, and names no last change unless etcd and a majority of the pool have answered.

The pool's part is for a daemon on a clone of the machine, with the same machine id, that acknowledges a write between a recovery's asking and its fencing. That story was only read, not played.

## Test

`ReturningDisk.AnEarlierCopyOfItIsOldThoughAnInterruptedRunNamesIt` fails without the fix, with stale data. `ReturningDiskOnAClone.APoolNodeKeepsAChangeThatALaterCounterDenies` checks the pool's part alone.

## Cost

None that we know of.

## What failed

Nothing.

## Attack

Run: [the random swaps of disks](524-l4-a-disk-that-comes-back.md#attack), which cut starts short and restore etcd. No acknowledged write was hidden. The clone was not played.
