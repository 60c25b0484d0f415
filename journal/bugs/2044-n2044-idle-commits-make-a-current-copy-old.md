# N2044: Idle commits make a current copy of a disk old

Found by an independent tester (a model) of the fix for K8, on real processes.

## How it showed

An idle host without a pool had its drive copied, and put back 12 s later. All 32 pages of its swap disk were lost (2 runs of 2). Release 0.2.0 keeps them.

## Cause

The fix for K8 made a commit every 10 s. Once a run has made a change, each later commit counts as one.

## Fix

After its first change, a run saves the set's number only just before it answers a further change.

## Test

`IdleHostWithoutAPool.LeavesACopyOfItsDiskCurrent` fails without the fix.

## Cost

A part of K8 is open again: a daemon that restarts no longer notices a copy of etcd from its idle time.
