# Z29: A DIMM's limits are lost at a restore

Found by an independent tester (a model).

## How it showed

After a `vm set` on its DIMM's VM, a domain was entitled to 104 MiB in all. Its next QEMU resumed with 80. The tester saw the same at a migration.

## Cause

`LaunchServer::provide_ram` scales only the record of `web`, and a migration's source sends only that.

## Fix

A guest's record lists its DIMMs, and a restore or a handover adds their limits up. A restore takes those that its RAM has room for, the last to end first. The weight is the guest's own, if it has one.

## Test

`LimitsOfADimm.test_they_last_through_a_restore` was the expected failure. `TransientVm.test_the_limits_of_the_parts_add_up_at_a_migration` in `divided_ram_test` fails on 0.2.0.

## Cost

None. For a DIMM that was plugged in under 0.2.0, see [N2241](2241-n2241-a-domain-of-the-first-release-loses-its-limits.md).
