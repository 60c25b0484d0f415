# N994: A late `POST` adds a name that was removed on another host

Found by an independent tester of the fix for [N851](851-n851-a-delayed-change-undoes-a-later-one.md).

## How it showed

A `POST` for one host was held up. Its VM was added on another host instead, and removed there. The request then arrived, and added a VM of that name.
That VM is new and empty, so no read is wrong. It holds the name and its quota until `vm rm`.

## Cause

A ticket is one host's clock, and each host knows only the changes that it has made itself.

## Fix

None was built. The hosts would need a common order for each name, such as a record of removed names in etcd, which changes the registry's format.

## Test

`api_test.DelayedAddition` is expected to fail.

## Cost

None.

## What failed

Nothing was tried.

## Attack

There is no fix to attack.
