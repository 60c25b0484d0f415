# N617: A pool disk that is a moment old, beside an empty one

## How it showed

In a script, while attacking [W5](505-w5-a-pool-disk-that-is-a-moment-old.md). One node of a pair reboots on a disk that lacks only the last catalog, and its partner and the host lose their disks at the same time. The recovery serves a stale page. etcd was not restored.

## Cause

No evidence survives: that commit was known only to the three harmed disks, since etcd and the other nodes hear of it up to a second later. Every surviving byte is the same as if the overwrite had never been sent, and the node had merely rebooted.
In that history only one pool disk is lost, and the host must recover by itself.

## Fix

Open. Only more evidence can tell the two apart. etcd, or a third node, would have to record each catalog's number before it is acknowledged, and an overwrite of a pool page would be refused while neither answers.

## Test

`PoolWitnessInTurn.ANodeThatWentBackByAMomentDoesNotVouchForItsEmptiedPartner` is expected to fail.

## Cost

None yet.

## What failed

On paper: counting a reboot beside an emptied partner as a joint loss. A power cut that destroys one pool disk and a host's would then cost that host all of its pool pages.

## Attack

Not attacked yet.
