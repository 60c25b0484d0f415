# Z24: A later VM gets a removed namesake's limits

Found by an independent tester (a model).

## How it showed

A QEMU with `-incoming` on a new VM got a removed namesake's swap rate, maximum and weight, and 16 MiB despite `--resident 48MiB`.

## Cause

Guests' records are kept by name, and `GuestSettings::recall` takes two empty UUIDs for one guest.

## Fix

A record has its VM's id. A guest without a UUID gets it only on that very VM, and a `vm set` changes only the record of its own VM.

## Test

`LimitsAtAStart.test_a_removed_vm_leaves_none_to_its_namesake` was the expected failure.

## Cost

A guest on a transient VM needs a UUID to keep its limits. libvirt always gives one.
