# Z33: A domain that was unpaged is restored with its whole RAM reserved

Found by an independent tester (a model).

## How it showed

A domain of 64 MiB that was entitled to 24 was unpaged. Its next QEMU resumed paged, with an entitlement and a minimum of 64 MiB.

## Cause

`HostControl::set_vm` turns the order into limits, and then notes those in the guest's record.

## Fix

Only the limits that the operator named are noted.

## Test

`LimitsThatFollow.test_through_unpaging_and_a_restore` in `tests/hypervisors/domain_limits_test.py` fails without the fix. The tester's script passes.

## Cost

None. A record that 0.2.0 has already changed keeps its limits until a `vm set`, or the domain's next boot.
