# N1556: A VM's damaged record in etcd outlasts the recovery that puts the VM right

Found by an independent tester (a model) of the fix for [X24](1024-x24-a-recovery-believes-a-damaged-vm-record.md).

## How it showed

One bit of a record's owner was changed, and the host lost its disk. The VM came back right, but each `vm rm --force` then asked to be repeated. Release 0.2.0 does the same. With a changed name, that name could not be added again. Without a pool, the wait named the damaged name instead of the key.

## Cause

A host never overwrites a record that names another owner, since that is how VMs' names stay unique.
A record with a damaged name was not the host's own in the eyes of etcd's proxy, which refused each attempt to mend it.

## Fix

The proxy lets a host replace any record that names it as the owner.
A host that finds its own VM's id under another owner reports that key as damaged. `status` shows NOT_UNDERSTOOD, whose remedy deletes the key, and the host writes it anew.

## Test

`Rights.AHostMayMendTheNameInItsOwnVmsRecord` and `DamagedVmRecord.WithAWrongOwnerIsReportedAndTheRunbookClearsIt` fail without the fix.

## Cost

A damaged owner still needs the operator's `etcdctl del`, so that part stays among the known issues. `DamagedVmRecord.WithAWrongOwnerCanBeRemoved` shows it, as an expected failure.

## What failed

On paper, letting a host take a record that has its own VM's id. Every key can read the ids, and a host writes its own index, so a thief could take any VM's name.
