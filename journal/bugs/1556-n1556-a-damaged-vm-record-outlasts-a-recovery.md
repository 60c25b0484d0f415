# N1556: A VM's damaged record in etcd outlasts the recovery that puts the VM right

Found by an independent tester (a model) of the fix for [X24](1024-x24-a-recovery-believes-a-damaged-vm-record.md).

## How it showed

One bit of a record's owner was changed, and the host lost its disk. The VM came back right, but each `vm rm --force` then asked to be repeated. Release 0.2.0 does the same. With a changed name, that name could not be added again. Without a pool, the wait named the damaged name instead of the key.

## Cause

A host never overwrites a record that names another owner, since that is how VMs' names stay unique. The cause for a damaged name was not traced.

## Fix

Open. None was tried. A host could replace a record that has the id of its own VM, if etcd's proxy can allow that safely.

## Test

`DamagedVmRecord.WithAWrongOwnerCanBeRemoved` is expected to fail. It first runs the same steps without the damage.
