# K2: A pool node that restarts forgets what it has seen in etcd

Known since [a restore that nobody announces](../489-a-restore-that-nobody-announces.md).

## How it showed

In the simulator. Only an external etcd recorded a write, and one pool node saw that root. etcd and the host's disk went back, unannounced, and that node restarted. The host then served a stale page.

## Cause

Pool nodes kept the heads of the ledger's rule 14 only in memory.

## Fix

A node saves each host's highest head in its journal, unless its own head as a witness has got as far. The two are kept apart, since the node cannot check what etcd shows. This is disk format 8.

With an external etcd, a start that takes an epoch also hears every pool node (`START_HEARS_EVERY_NODE`). At first it gave a node that was no witness only 300 ms, and served the stale page if that one was cut off. No running guest waits for this, since a restart takes no epoch.

A head whose number was damaged upwards in etcd keeps later ones out of the journal, though not out of memory. A root that no node has read before etcd goes back is the fault model's second exception.

## Test

`RootThatOneNodeSaw.ExposesTheDiskThoughThatNodeHasRestarted` failed before the fix. So did `ExposesTheDiskThoughThatNodeIsCutOff`.

## Cost

With an external etcd, any dead pool node now holds up a host's reboot, and not only one of its witnesses: [K19](1319-k19-one-dead-witness-beside-an-external-etcd.md). Release 0.2.0 refuses any disk that this release has opened. A pool node makes at most one more commit a second, with up to 256 bytes for each busy host whose witness it is not.

## U2: A write that no node has seen

The simulator repeats it. The whole pool is down, so only an external etcd records a write. The host then reboots onto an old disk, etcd is restored unannounced, and a swap disk reads the old page. Without the reboot, the rollback marker exposes the disk.

Every machine then has just the bytes that it would have without that write, so no start can tell. The only remedy is that an external etcd never stands in for the pool, which would refuse every write while the pool is away. It stays the fault model's second exception.
