# K2: A pool node that restarts forgets what it has seen in etcd

Known since [a restore that nobody announces](../489-a-restore-that-nobody-announces.md).

## How it showed

In the simulator. Only an external etcd recorded a write, and one pool node saw that root. etcd and the host's disk went back, unannounced, and that node restarted. The host then served a stale page.

## Cause

Pool nodes kept the heads of the ledger's rule 14 only in memory.

## Fix

A node saves each host's highest head in its journal, unless its own head as a witness has got as far. The two are kept apart, since the node cannot check what etcd shows. This is disk format 8.

This is a fix in part. A node that is no witness, and does not answer within 300 ms, is not heard: waiting for it would let any dead pool node stop every reboot. A head whose number was damaged upwards in etcd keeps later ones out of the journal, though not out of memory. A root that no node has read before etcd goes back is the fault model's second exception.

## Test

`RootThatOneNodeSaw.ExposesTheDiskThoughThatNodeHasRestarted` failed before the fix. `ExposesTheDiskThoughThatNodeIsCutOff` is expected to fail.

## Cost

Release 0.2.0 refuses any disk that this release has opened. A pool node makes at most one more commit a second, with up to 256 bytes for each busy host whose witness it is not.
