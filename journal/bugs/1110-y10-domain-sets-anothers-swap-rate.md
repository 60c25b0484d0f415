# Y10: A domain sets the swap rate of another user's VM

Found by an independent tester (a model) of tenants' isolation.

## How it showed

A copied domain had its own socket, but the old disk's name. Its `TIERSWAP_SWAP_RATE` lowered the rate of the other user's VM from 100 to 1 MiB/s. So did a domain that was then refused the disk.

## Cause

The daemon applied the limits to whichever VM the request named.

## Fix

The daemon applies them only if that disk is locked, and would admit the caller as its hypervisor, by the rules that its NBD socket uses. A domain that has a rate to set is refused otherwise.

A VM whose own QEMU has locked it, but has never connected, still admits any process of `guest_group`, and so takes its rate.

## Test

`swap_disk_holder_test.SwapDiskHolder.test_it_sets_the_swap_rate_of_its_own_vm_only`, with the other VM unused, used by a tool, and held. It fails on 0.2.0.

## Cost

One small file is read at each start of such a domain.
