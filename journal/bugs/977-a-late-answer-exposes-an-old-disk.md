# A host stops once when a late answer exposes its old disk

Found by the simulator. The host was right, and the simulator's check was not.

## How it showed

In two seeds a starting host "stopped without cause: another daemon has taken over". Both had been given an old disk, and had lost their rollback marker.

## Cause

The disk lacked a change that only one pool node had recorded. etcd and a majority of the pool confirmed the disk. That node answered later, while the host was fencing the pool, and showed it the change.
The change may be a memory guest's acknowledged swap-out, which waits for no majority. So the host must give up its local pages, as it would have if the node had answered first. It does so by stopping, before it has served, and recovers at its next start.

## Fix

None in the host. The simulator allows that stop once, between a host's getting an old disk and its next serving. The runbook names the case.

It does not allow the stop after a host's own disk has come back. Seed 38700997 with `--mixed` failed so on one build: guests had written on the empty disk for 70 ms, which made the returning disk old, and the host stopped before it served.
A trace on that build showed that it is the same stop. The returning disk had been confirmed, with its last change in incarnation 2. Before the host served, a pool node showed it a change of incarnation 3, the run on the empty disk.
The host recovered at its next start, and with that one stop allowed the seed passed every check. The seed runs differently since, and passes. The check was left as it is, so another seed can fail in this way.

## Test

`OldDisk.ThatALateAnswerExposesStopsOnceBeforeItServes`.

## Cost

None.

## What failed

Nothing.

## Attack

Only read: the excuse is set by a fault that gives a host an old disk, is used up by one stop, and ends when the host serves. It cannot tell why that host stopped, but touches no check of pages. The packaged unit starts the daemon again.
