# K4: An old disk passes for current, although a drained witness knows better

Known from the ledger's specification, which counted it under the fault model's second exception.

## How it showed

In the simulator. Two witnesses of three record a write, and etcd has not heard of it yet. One of them and the host reboot on disks from just before it. The other witness drains, and runs on with the record. The host then serves the page's former contents.

## Cause

A start does not ask a node that has left. It counts that witness as lost, and one lost witness of three needs no order. A drain hands over catalogs and manifests, but no heads.

## Fix

Open. None was tried. Hand over heads in a drain, or ask a drained node while it answers. Where no machine keeps a record, the exception does apply.

## Test

`LedgerLimits.ADrainedWitnessStillExposesAnOldDisk` is expected to fail. In the simulator it failed with all of 12 seeds, and passed without the drain.
