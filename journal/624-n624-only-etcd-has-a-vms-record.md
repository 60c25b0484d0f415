# N624: Only etcd has a VM's record

## How it showed

etcd is emptied, or restored from before a VM was added, and the VM's host loses its disk before it has written the record back. The host deletes nothing, and waits for a later backup. Without one, the only way on gives up that VM's pool pages, although they all survive.
A VM with no page in the pool is left out without a word.

## Cause

A recovery takes a VM's name, size and quota from etcd. The [manifest](512-w12-a-removed-vm-returns.md) has only its id, and only from the next start or removal on.

## Fix

Open. The manifest should carry each VM's record, and be published when a VM is added. A recovery would then take the records that etcd lacks and has no tombstone for.
The records of 8,000 VMs take about 1 MiB, and a manifest may have 64 KiB, so it needs parts or a lower limit. The tests that expect the wait for an operator must change with it.

## Test

`ForgetfulRegistry.ARecoveryBringsBackAVmThatNoBackupLists` is expected to fail.

## Cost

None yet.

## What failed

No fix was tried.

## Attack

Not attacked yet.
