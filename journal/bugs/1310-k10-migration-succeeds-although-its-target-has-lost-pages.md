# K10: A migration succeeds although its target has lost pages

Found by an independent tester (a model), as part of [N719](719-n719-a-live-daemon-vouches-for-a-lost-disk.md).

## How it showed

A third of the way through a migration between two QEMUs, the target's NVM file was overwritten with a copy from the same run of its daemon. The migration succeeded. The target then waited for a page, and `status` showed PAGE_UNREADABLE.

## Cause

The target's last check reads only superblocks and start marks, and each later commit writes the superblocks again. A drive that is lost in the 50 ms after that check is missed too; no test shows that half.

[An earlier decision](../420-what-is-left-beside-the-lease.md) took both for the fault model's first exception. But the source still holds the pages, and no exception applies while a surviving machine has a copy.

## Open

The fix left to try: read each stored page back during the migration, so that only the last ones fall into the downtime. That would still miss a loss after a page was read.

## Test

`OverwrittenTarget.test_a_copy_from_the_same_run_fails_the_migration` in `tests/hypervisors/overwritten_target_test.py` is expected to fail. It passes with its trigger left out.
