# N680: Commands deny a VM that etcd has forgotten

Open.

## How it showed

In [the campaign](680-checking-the-promises-from-outside.md), under the fault `etcd-emptied`, with the fix for B8 in place (seeds 68119 and 68144).
Until a host has written its records again, which takes up to a minute:

- `vm rm` says "there is no VM named ..." of a VM whose host serves. A scheduler that repeats a removal until it finds nothing then takes a living VM for removed.
- `vm ls` succeeds without the VMs of a host that is down, and gives no warning.

No page is lost, and the hosts' API answers rightly. It breaks P71.

## Cause

`vm rm` finds the VM's host by `Registry::find_vm` alone. And `may_lack_vms`, in `admin/status_poll.cc`, is set only if etcd does not answer. Both take etcd's silence about a VM for proof.

## Fix

None yet. When etcd has no record, `vm rm` and `vm set` should ask the hosts, as `vm show` does. While a host does not serve and has no record of its own in etcd, the commands should say that they cannot tell.
That would still miss a VM that is newer than a restored backup, while its host is down; the host's manifest in the pool could show it.

## Test

`forgotten_vm_test.ForgottenVm`, whose two tests are expected to fail.

## Cost

None.

## What failed

Nothing was tried: it was found late.

## Attack

There is no fix to attack.
