# K21: A cold start of etcd stops swap disks in a small pool with a node down

Known from [an attack on eras and the lease](../438-an-attack-on-eras-and-the-lease.md).

## How it showed

In a pool of two with one node down, writes go on through etcd. After a cold start of etcd, none is saved.

## Cause

In a new era, etcd counts only once the host has heard a majority of its witnesses (rule 11). Of two, that is both. [Z15](1215-z15-a-reboot-of-etcd-and-a-witness-stops-writes.md) is the case of three.

## Fix

Open. None was tried. As for [K16](1316-k16-one-dead-node-after-a-power-cut.md), it needs a proof that etcd has lost nothing. That a new host waits for every pool node in a cluster that was ever restored was not staged.

## Test

`LedgerLimits.ASwapDiskOutlastsAColdStartOfEtcdBesideHalfAPoolOfTwo` is expected to fail. In the simulator it failed with all of 12 seeds, and passed without the cold start.
