# Z33: A domain that was unpaged is restored with its whole RAM reserved

Found by an independent tester (a model).

## How it showed

A domain of 64 MiB that was entitled to 24 was unpaged. Its next QEMU resumed paged, with an entitlement and a minimum of 64 MiB.

## Cause

`HostControl::set_vm` turns the order into limits, and then notes those in the guest's record.

## Open

The fix left to try: note nothing for that order.

## Test

`LimitsThatFollow.test_through_unpaging_and_a_restore` in `tests/hypervisors/domain_limits_test.py` is expected to fail. It passes with its trigger left out.
