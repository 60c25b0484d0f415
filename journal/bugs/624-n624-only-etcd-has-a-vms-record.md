# N624: Only etcd has a VM's record

Found by a reviewer who attacked another fix.

## How it showed

etcd is emptied, or restored from before a VM was added, and the VM's host loses its disk before it has written the record back. The host deletes nothing, and waits for a later backup. Without one, the only way on gives up that VM's pool pages, although they all survive.
A VM with no page in the pool is left out without a word.

## Cause

A recovery takes a VM's name, size and quota from etcd. The [manifest](512-w12-a-removed-vm-returns.md) has only its id, and only from the next start or removal on.

## Fix

The manifest carries each VM's whole record. It is published when a VM is added, gets another quota or becomes memory, and the first two commands wait for a majority of the pool to store it, if one answers.
A recovery adds the records that etcd lacks, unless etcd has a tombstone for one, or a later VM of its name. A record counts its changes of quota, so the later quota wins, whichever of the two has it.

The wait for an operator stays for pages of a VM that neither knows. That takes a host which could store catalogs but no manifest.

## Test

`ForgetfulRegistry.ARecoveryBringsBackAVmThatNoBackupLists` and `ARecoveryBringsBackAnEmptyVmAndAQuotaThatAreNewerThanTheBackup` fail without the fix.
The four tests of the wait now also replace the pool's manifest with one that lacks the VM.

## Cost

A manifest may have 256 KiB instead of 64, and a host may have about 2,000 VMs instead of 8,000, or 1,400 with names of 64 characters. Each `vm add` and each change of a quota writes the manifest on every pool node,
and takes 3 s longer while no majority of them answers. A VM's record has one more field, and counts for 48 bytes more in a checkpoint.

## What failed

Nothing.

## Attack

Run: [the random swaps of disks](524-l4-a-disk-that-comes-back.md#attack), with VMs that are added, removed and given other quotas, beside restores of etcd and one lost pool disk. No VM vanished or came back, and no quota went back. An emptied etcd was not among the faults.
