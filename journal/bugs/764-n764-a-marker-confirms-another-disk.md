# N764: A rollback marker confirms a disk that it was not written for

Found by the simulator's random seeds.

## How it showed

Seed 37002525 with `--mixed`, on an earlier build, lost a pool page ([N914](914-n914-a-replaced-daemon-deletes-pool-pages.md) named it). The recovery had gone by a catalog that was six behind the last, so it could have served stale pages too, and a script does.
A pool node was started on an empty disk after etcd had been emptied. It was then killed, and started on an old copy of its first disk. It took that copy for current, and vouched for its partner, which had lost its disk.
Seed 38104621 with `--mixed` had the same steps, and the node stopped when it reached etcd.

## Cause

The marker confirmed any disk whose counter was not below its own. The start on the empty disk had been issued incarnation 1 again, and left a low counter there.
So the old disk passed for a plain restart, and no peer was asked whether it knew of a later commit.

No restore of etcd is needed if a node has run on another machine, and an old copy of that disk is brought to the first. A host then served stale pages for as long as it reached neither etcd nor the pool.

## Fix

The superblock has a nonce, which changes with each incarnation, and the marker repeats it. A marker with another nonce confirms nothing, so that start is checked like a reboot. It still exposes a disk that is behind it.

## Test

`ThirdRecord.AMarkerFromAnotherDiskHidesNone` reads a stale page without the fix. In `MarkerFromAnotherDisk.ConfirmsNoOldDiskOfALaterIncarnation` the host serves without it.

## Cost

One field in the superblock, and eight bytes in the marker. A daemon that is killed between the first commit of an incarnation and the marker's update now needs etcd for its next start, as it did for that one.

## What failed

On paper: comparing only the incarnations, since a restored etcd issues one twice.

## Attack

An independent tester ran real processes. An old copy of a disk from a second machine served on the first without the fix, and waits with it.
A host and a pool node each still restarted while cut off from all others: after a first start, after 25 kills around reboots, after lost disks, and after `trust-disk`. Both tests fail without the fix. Nothing was found.
