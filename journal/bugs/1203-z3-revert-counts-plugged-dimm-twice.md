# Z3: A revert counts a plugged DIMM twice

Found by an independent tester (a model).

## How it showed

A domain with a plugged DIMM ran under a cap of 48 MiB. Its next QEMU was refused the 54 MiB that it had a moment before. The tester also saw its quota refused on a nearly full host, which is a race, and has no test.

## Cause

The new QEMU asks for one VM for all its RAM. `Reservation::check` credits only what `web` had, without `web.mem0`, and `TransientVms::try_admit` removes only `web@0`.

## Open

The fix left to try: add the minimums of the guest's DIMMs, and remove their abandoned VMs too.

## Test

`DomainRestart.test_with_a_dimm_under_a_low_cap` in `tests/hypervisors/domain_restart_test.py` is expected to fail. It passes with its trigger left out.
