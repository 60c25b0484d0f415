# N995: `vm show` describes an older namesake while the newer one's host and etcd are down

Found by an independent tester of the fix for [N951](951-n951-vm-show-describes-a-namesake.md).

## How it showed

etcd lost its data while a host was paused, and a VM's name was given out again on another host. That host and etcd then went down. `vm show` described the older VM, with no warning.
The description is true of that VM. `vm rm` and `vm set` need etcd, and mean the newer one when it is back.

## Cause

Neither the silent host nor etcd could tell the command of the newer VM.

## Fix

While etcd is silent, `vm show` asks the pool which hosts' manifests have that name. If one of those hosts does not serve, it fails and names it.

## Test

`forgotten_vm_test.SilentNamesake` fails without the fix.

## Cost

One more call to each pool node, in such an outage only. A host's own key cannot ask, and shows only that host's VM. Without a pool, nothing that answers knows of the newer VM.

## What failed

On paper, refusing whenever etcd and any other host are silent. The command would then describe no VM in such an outage, nor print the options that attach one.
