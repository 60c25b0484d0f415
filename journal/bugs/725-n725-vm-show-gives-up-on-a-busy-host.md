# N725: `vm show` gives up on a host that is busy for a moment

Found by running the process tests again and again on a crowded machine.

## How it showed

`real_vm_test.PagedRamTest` failed once, just after its guest had ended. `vm show` said that host/0 "does not serve", although it did.

## Cause

`vm show` polled the nodes once, for 1.5 s. `vm ls`, `vm set` and `vm rm` give a slow or restarting host a few seconds more.

## Fix

If the first poll lacks a host, and no host has shown the VM, `vm show` waits as those commands do.

## Test

`operator_test.Doubt.test_vm_show_waits_for_a_host_that_is_silent_for_two_seconds` fails without the fix.

## Cost

While a host is down, `vm show` takes 3 to 6 s longer to say so of its VMs, or of a name that it does not find. The VMs of other hosts are shown as quickly as before.

## What failed

Nothing.

## Attack

The test passes, and fails on the earlier build. Beside a paused host, another host's VM was shown in 1.6 s, and an unknown name got "cannot tell" after 6.4 s. Without etcd a VM was shown at once. Nothing was found.
