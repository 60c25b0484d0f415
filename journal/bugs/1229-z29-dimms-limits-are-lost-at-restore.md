# Z29: A DIMM's limits are lost at a restore

Found by an independent tester (a model).

## How it showed

After a `vm set` on its DIMM's VM, a domain was entitled to 104 MiB in all. Its next QEMU resumed with 80. The tester saw the same at a migration.

## Cause

`LaunchServer::provide_ram` scales only the record of `web`, and a migration's source sends only that.

## Open

The fix left to try: add up the records of the guest's DIMMs.

## Test

`LimitsOfADimm.test_they_last_through_a_restore` in `tests/hypervisors/domain_limits_test.py` is expected to fail. It passes with its trigger left out.
