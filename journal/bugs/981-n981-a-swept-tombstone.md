# N981: A removed VM returns once its tombstone is swept

Found by the simulator's random seeds.

## How it showed

Seeds 34002499 and 32001375. A VM was removed. Over a minute later the pool disks that knew of it went back to before the removal, and the host lost its disk. The host served the VM again.

## Cause

A recovery takes a VM that only the [manifest](512-w12-a-removed-vm-returns.md) lists for one that etcd [has forgotten](624-n624-only-etcd-has-a-vms-record.md), unless etcd has a tombstone for it.
The host erased a tombstone within a minute, once the pool had a later catalog. From then on, only the pool and the host's own disk knew of the removal.

## Fix

A host keeps 256 tombstones in etcd, and sweeps only a surplus. It sweeps none of the last 64 removals, which its index remembers. It writes those again if a restore of etcd has lost them, and a recovery takes their list over from the manifest.

Before each sweep, the host writes a *sweep record* to etcd: its last admission, and the ids of the VMs that it has. That stands in for any number of tombstones.
A recovery uses it only for a VM that etcd does not list, and only if the manifest that lists that VM is no later than the sweep. A VM that lived at the sweep is in the record, and a later one is in a later manifest, so neither is taken for removed.

## What no fix can cover

A VM returns if etcd is restored while its host is down, and the host's disk is lost, and the pool's disks go back to before the removal.

1. Take two runs with the same backups of etcd and of the pool's disks. In one the VM is then removed, and in the other it is not.
2. In both the machines lose power, the backups are put back, and the host gets an empty disk. Every byte that survives is the same in both.
3. In the second run the host must bring the VM back with its pool pages (P5, and [N624](624-n624-only-etcd-has-a-vms-record.md)). So it does in the first too.

A removal cannot be recorded anywhere else: those are all the disks that the cluster has, apart from those of other hosts, which may go back as well.

## Test

The first four of `RemovalThatThePoolForgets.*` fail without the fix. They take every pool disk back. The seeds themselves run differently since, and pass.
`ItStaysRemovedAfter64LaterRemovals` fails without the sweep record, and `ASweepRemovesNoVmThatWasThereOrCameLater` checks that it costs no living VM. `ItStaysRemovedIfEtcdIsRestoredWhileItsHostIsDown` shows the case that no fix can cover, and is expected to fail.

## Cost

Up to about 90 KiB of etcd for each host, which the host lists twice in 30 s. `host rm` erases up to 256 more keys. The sweep record is one more key, with 23 bytes for each VM.

## What failed

On paper: keeping a tombstone until every pool node has the removal does not help if all of their disks go back.
A record that only says up to which admission etcd's list is complete would delete a live VM if etcd were restored just before it is written. So the sweep record has its own list.

## Attack

On real processes, an independent tester added and removed 340 VMs under three names, beside a live VM and with kills of the host, and gave one of those names to a second live VM. The sweep left 256 of 341 tombstones.
The host then lost its disk four times, and etcd was twice restored from when that name's first VM lived. Both live VMs kept their pool pages, no removed one returned, and the running host wrote its tombstones again within 30 s. `host rm` with 265 tombstones took 3 s.

One flaw was found, by reading and in the simulator only. A recovery notes removals in the order in which it meets the VMs, and not in that of their removal. If the manifest lists 64 already, the one that only etcd knew of is forgotten at once, although it is the latest.
Its tombstone can then be swept, and the VM returns if the same disks fail again. `RemovalThatThePoolForgets.TheLatestOfManyStaysRemovedIfThatHappensTwice` showed that. It is mended: a recovery notes the manifest's removals first.

The sweep record was attacked with real processes. After 340 removals and a sweep, the pool's disks went back and the host lost its disk, and the removed VM stayed away. Two sweeps beside 230 living VMs worked.
**Found: the proof did not cover all that was left.** etcd was restored while the host ran, after 70 or 340 later removals. The host wrote its last 64 tombstones again, but no sweep record, and the VM returned after the same faults. With ten later removals it did not. The proof is sound for a host that is down.
Only read: a swap carries both the old record and the new, so with more than about 260 VMs it would exceed what etcd's proxy takes, and the host would sweep no more.

The host now writes the sweep record after such a restore, and the case with 70 removals passes on real processes. Its test fails without that.
Another tester had that record written, added VMs before and after it and after a restart, and then took the host's disk four times, with etcd restored from just after the record or from before all VMs. No living VM was removed.
Only read: if the record cannot be written, as with too many VMs, the last 64 tombstones are now not written again either.
Both limits are [N918](918-n918-the-record-of-a-sweep-is-too-large.md), which is fixed.
