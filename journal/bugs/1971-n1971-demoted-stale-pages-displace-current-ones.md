# N1971: An old disk's stale pages displace the right disk's

Found by an independent tester (a model) of the fix for [K11](1311-k11-an-old-disk-gives-up-current-pages.md), on real processes.

## How it showed

A host ran on an old disk, where a neighbour's writes pushed the kept, stale pages into the pool. The right disk came back and recovered. It took those copies in place of its current local pages, and the guest was stopped. Release 0.2.0 gives up those local pages too.

## Cause

A copy in a segment that the disk did not know passed for the newer one.

## Fix

Versions count up within a run. So a local page stays if its version closely follows the pool copy's.

This is a fix in part, since versions of different runs have no order. Left to try: free a kept page as soon as its guest names another version, and demote none before that.

## Test

`KeptPages.test_the_right_disk_keeps_its_pages_after_a_neighbour_wrote_on_the_old_one`. `test_also_if_another_run_of_the_daemon_has_saved_them` is expected to fail.

## Cost

None.
