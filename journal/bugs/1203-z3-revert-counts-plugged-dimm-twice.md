# Z3: A revert counts a plugged DIMM twice

Found by an independent tester (a model).

## How it showed

A domain with a plugged DIMM ran under a cap of 48 MiB. Its next QEMU was refused the 54 MiB that it had a moment before. The tester also saw its quota refused on a nearly full host, which is a race, and has no test.

## Cause

The new QEMU asks for one VM for all its RAM. `Reservation::check` credits only what `web` had, without `web.mem0`, and `TransientVms::try_admit` removes only `web@0`.

## Fix

A guest's record lists its DIMMs. Its next QEMU may take the DRAM that they have just had. If its quota is refused, the host first removes every transient VM whose guest has ended, and tries again.

The 10 s in which a guest may take its DRAM back now end at the start of its launcher, and not at its attach, which may wait for etcd.

## Test

`DomainRestart.test_with_a_dimm_under_a_low_cap` was the expected failure. `TransientVm.test_it_gets_the_quota_of_its_dimm_on_a_full_host` in `divided_ram_test` fails on 0.2.0.

## Cost

None. For a DIMM that was plugged in under 0.2.0, see [N2241](2241-n2241-a-domain-of-the-first-release-loses-its-limits.md).
