# L8: `host rm` deletes a VM that was added while it ran

Found by the outside review.

## How it showed

`host rm` found no VM, and waited for a paused pool node. A scheduler added a VM meanwhile, and its guest swapped out. The command then retired the host.

## Cause

Nothing tied the retirement to the list of VMs that the command had read.

## Fix

The command writes a random number to `checks/host/N`, or takes the one that is there, before it lists the VMs, and its retirement demands that number. A host records a new VM, erases that key, reads whether it is retired, and only then serves the VM. So the command sees the VM, or its retirement fails, or the admission does. The host is now asked last, so that its answer about guests is fresh.

The command made a second guess of the same kind. It removed a silent host if neither etcd nor the pool knew of a VM, although a restored etcd forgets VMs whose pages are all local. A host that does not serve now needs `--force`.

## Test

`retirement_test.CommandsAtOnce`, in which both commands succeeded without the fix. `Retirement.OfAHostAndItsAdmissionOfAVmExcludeEachOther` and `Retirement.OfASilentHostWithOnlyLocalPagesThatEtcdHasForgottenNeedsForce` script the two cases. The review's script `host_rm_takes_new_vm` no longer sees the bug.

## Cost

Two more reads of etcd for each `vm add`. Removing a host that has been shut down needs `--force`.

## What failed

At first the key stayed after a retirement. The simulator demands that nothing of a retired host is left in etcd, so it is erased now, and the host reads the retirement too.

## Attack

Read: each order of the command and an admission, two commands that share a check, an admission that fails halfway, and an etcd that is emptied in between. Transient VMs are admitted by the same code. Run: the tests above. No break was found.

Read, not shown: a host that is starting or busy lists no VM in use, so `--force` then retires it although guests wait for it. [N996](996-n996-host-rm-retires-a-starting-host.md) shows and mends that.
