# N680: Commands deny a VM that etcd has forgotten

Found by the independent check of the promises.

This is the same bug as [N671](671-n671-commands-deny-a-vm-that-etcd-has-forgotten.md), as the campaign saw it.

## How it showed

In [the campaign](../680-checking-the-promises-from-outside.md), under the fault `etcd-emptied`, with the fix for B8 in place (seeds 68119 and 68144).
Until a host has written its records again, which takes up to a minute:

- `vm rm` says "there is no VM named ..." of a VM whose host serves. A scheduler that repeats a removal until it finds nothing then takes a living VM for removed.
- `vm ls` succeeds without the VMs of a host that is down, and gives no warning.

No page is lost, and the hosts' API answers rightly. It breaks P71.

## Cause

`vm rm` finds the VM's host by `Registry::find_vm` alone. And `may_lack_vms`, in `admin/status_poll.cc`, is set only if etcd does not answer. Both take etcd's silence about a VM for proof.

## Fix

See N671.

## Test

`forgotten_vm_test.ForgottenVm`. Both of its tests failed before that fix.

## Cost

See N671.

## Attack

See N671.
