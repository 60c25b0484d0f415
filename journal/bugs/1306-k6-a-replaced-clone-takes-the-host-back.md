# K6: A replaced clone takes its host back

Known since [clones got the lease](../455-clones-and-the-lease.md).

## How it showed

Two machines agree in machine id, host name and runtime folder. The replaced one reboots with its service enabled, finds its disk old, and recovers without an order. That fences the machine which has the guests and their local pages.

## Cause

Its evidence is that of one machine which has rebooted onto an old copy of its disk. Only the other daemon knows better, and nobody asked it.

## Fix

A start in another boot whose disk is behind first writes its boot id into the root, without an epoch, and waits 5 s. A running daemon puts its own root back within a second, as it always has, and notes the caller's boot as the former one. The existing rule for a former boot then refuses the start, which needs `--take-over`. No format changes.

This is a fix in part. If the successor's daemon is down or cannot reach etcd in those 5 s, the clone still takes over.

## Test

`ReplacedClone` in `lab/sim/run/live_rival_test.cc`. Two cases fail without the fix, and `IsRefusedWhileItsSuccessorIsDown` is expected to fail.

## Cost

A host that reboots onto an old or empty disk serves 5 s later. A plain reboot does not.

## What failed

On paper: an order whenever the ledger has a later incarnation than the disk. Every host that reboots with a new drive would then need one, since a clone with an empty disk looks the same.

## Why the rest stays

Take one machine that runs for a while, and then reboots onto a copy of its disk, or onto a new drive. Take two clones, of which the second has made the same runs and is now silent. The disk, the root and the witnesses are the same in both, apart from random ids. So a rule that refuses the clone makes a lost drive need an order, although that is a single fault, and the fault model allows orders only for rare combinations.

Only an id that the clones do not share would tell them apart. Left to try: record the board's DMI id beside the machine id, where there is one. It would not help clones that share that too.
