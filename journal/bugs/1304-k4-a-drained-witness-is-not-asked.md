# K4: An old disk passes for current, although a drained witness knows better

Known from the ledger's specification, which counted it under the fault model's second exception.

## How it showed

In the simulator. Two witnesses of three record a write, and etcd has not heard of it yet. One of them and the host reboot on disks from just before it. The other witness drains, and runs on with the record. The host then serves the page's former contents.

## Cause

A start did not ask a node that had left. It counted that witness as lost, and one lost witness of three needs no order. A drain hands over catalogs and manifests, but no heads.

## Fix

A start also asks each node that has drained and is not retired, and takes its heads into account. Such a node counts in no quorum. Every start that takes an epoch now gives all nodes 300 ms to answer, as [one with an external etcd](1551-n1551-a-start-outruns-the-node-that-knows.md) did.

This is a fix in part. A drained node that is retired, switched off or slower than that is not heard. Handing its heads over in the drain would close that. It needs a new message between pool nodes, and was not built. Where no machine keeps a record, the second exception applies.

## Test

`LedgerLimits.ADrainedWitnessStillExposesAnOldDisk` failed before the fix. `NorIsItsRecordLostIfItIsSwitchedOff` is expected to fail.

## Cost

A reboot takes up to 300 ms longer while any pool node that is not retired is down.
