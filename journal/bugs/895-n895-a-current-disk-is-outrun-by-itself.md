# N895: A current disk is given up for its own last change

Found by a reviewer who attacked another fix.

## How it showed

In scripts, while attacking [N880](880-n880-an-old-disk-with-its-marker.md), whose fix caused it. A daemon restarts while it reaches neither etcd nor the pool, and takes a memory guest's swap-out. The host then reboots, and its start is killed just after it has written to etcd.
The next start takes the disk for an old one, and gives up every local page. So it does if the daemon was instead started once on an empty disk, without a reboot.

## Cause

The disk keeps the counter at which it restarted alone, and any later change that etcd or the pool knows of counts as one that it lacks. But a start that takes a new incarnation tells etcd the last change of the disk or of the rollback marker, while the disk still has the kept counter.

## Fix

A start does not count a change that the disk has made itself. The first fix went by the counter of the disk's last change. So an old disk passed if that was exactly the counter of the last change that it lacked, or if a start on an empty disk had repeated it.
A counter now names the run that made its change ([N880](880-n880-an-old-disk-with-its-marker.md)).

## Test

Both tests of `CurrentDiskThatRanAlone` fail without the fix. The first story lost pages with each of 10 seeds, and now with none.
`OldDiskOnABranch.IsFoundOutThoughItsOwnLastChangeHasTheCounterOfTheLostOne` and `IsFoundOutAfterARunOnAnEmptyDisk` fail with the first fix.

## Cost

None beyond that of N880.

## What failed

On paper: dropping the kept counter before etcd is told. That commit would write the rollback marker, and the next start would then pass over the checks of a reboot.

## Attack

The coincidence above was since closed, and attacked, as a part of [N880](880-n880-an-old-disk-with-its-marker.md).
