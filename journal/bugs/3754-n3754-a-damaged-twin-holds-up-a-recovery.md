# N3754: A damaged pool copy beside a dead node holds up a recovery

Suspected by an independent tester (a model) from reading, and repeated in the simulator.

## How it showed

A host restarted on an old disk, which had an intact record of a page that had since moved to the pool. One pool copy was damaged, and the other's node was dead. The host served nobody until that node returned.

## Cause

A recovery checks such a pool copy before it gives up the local one. It wanted a good copy or every holder's answer.

## Fix

One holder's answer is enough. If its copy is bad, the intact local one stays.

## Test

`GuestOnAnOldDisk.IsNotHeldUpByADamagedPoolCopyBesideADeadNode`.

## Cost

Such a page is local again, although the other holder may have had a good copy.
