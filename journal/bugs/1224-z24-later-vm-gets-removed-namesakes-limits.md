# Z24: A later VM gets a removed namesake's limits

Found by an independent tester (a model).

## How it showed

A QEMU with `-incoming` on a new VM got a removed namesake's swap rate, maximum and weight, and 16 MiB despite `--resident 48MiB`.

## Cause

Guests' records are kept by name, and `GuestSettings::recall` takes two empty UUIDs for one guest.

## Open

The fix left to try: record the VM's id, and require it where there is no UUID.

## Test

`LimitsAtAStart.test_a_removed_vm_leaves_none_to_its_namesake` in `tests/hypervisors/domain_limits_test.py` is expected to fail. It passes with its trigger left out.
