# N995: `vm show` describes an older namesake while the newer one's host and etcd are down

Found by an independent tester of the fix for [N951](951-n951-vm-show-describes-a-namesake.md).

## How it showed

etcd lost its data while a host was paused, and a VM's name was given out again on another host. That host and etcd then went down. `vm show` described the older VM, with no warning.
The description is true of that VM. `vm rm` and `vm set` need etcd, and mean the newer one when it is back.

## Cause

Only the silent host and etcd know of the newer VM. To the command, this looks like any outage of etcd and one host.

## Fix

None was built. The command could only refuse whenever etcd and any other host are silent. It would then describe no VM in such an outage, nor print the options that attach one.

## Test

`forgotten_vm_test.SilentNamesake` is expected to fail.

## Cost

None.

## What failed

Nothing was tried.

## Attack

There is no fix to attack.
