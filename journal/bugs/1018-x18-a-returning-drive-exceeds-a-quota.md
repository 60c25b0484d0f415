# X18: A returning drive takes a VM over its quota

Found by an independent tester (a model) of the disks.

## How it showed

A swap disk at its quota trimmed pool pages and wrote new ones, just as its host was cut off and died. The host started without its drive, which then came back. Up to 8,416 pages read back, under a quota of 8,192.

## Cause

A freed page left the quota at its commit. But a disk that comes back undoes the frees that nobody had recorded, since the pool's copies may have been read meanwhile. It kept the writes that had taken their room.

## Fix

A freed pool page stays charged until its drop counts. The disk already lists those drops, so this holds after a restart too. A write that needs that room waits for the drop, and so does a lowering of the quota.

Refusing such a write at once was rejected: after a restart, the daemon does not know at first which drops had counted, and would refuse a write whose trim had been answered.

A batch of writes now also waits for the drops of all its pages, not only of the last. That gap was only read; a swap disk stores one page at a time.

## Test

`UnrecordedFree.GivesItsRoomToNoWrite` fails without the fix. `AWriteThatWaitsForItSucceeds` shows that the wait ends.

## Cost

A write that takes the room of a trim which is still in flight waits for one round to the witnesses.
