# N951: `vm show` describes one VM, and `vm rm` removes another

Found by an independent tester of the operator's tools.

## How it showed

etcd lost its data while a host was paused, and a VM's name was given out again on a host with a higher number. `vm show` then described the older VM, and `vm rm` removed the newer.

## Cause

`vm show` took the first VM of that name in the hosts' lists. The other commands ask etcd.

## Fix

If two VMs have the name, `vm show` asks which one the other commands mean.

## Test

`forgotten_vm_test.Namesakes` fails without the fix. The tester's script passes.

## Cost

Such a `vm show` needs etcd.

## What failed

Nothing.

## Attack

Run: two VMs of one name, with the newer one's host down, with etcd down, and after each `vm rm`. The test fails without the fix.
With both that host and etcd down, `vm show` describes the older VM; `vm rm` needs etcd. That is [N995](995-n995-vm-show-misses-a-silent-namesake.md), which is open. Nothing else was found.
