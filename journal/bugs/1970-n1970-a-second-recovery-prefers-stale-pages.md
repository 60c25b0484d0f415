# N1970: A recovery that begins again prefers stale local pages

Found by an independent tester (a model) of the fix for [K11](1311-k11-an-old-disk-gives-up-current-pages.md), on real processes.

## How it showed

A host's daemon restarted during a recovery on an old disk. Its guest was then stopped, although the pool had its current pages. That fix had caused this.

## Cause

The first try had added the catalog's segments. The second took them for ones that the old disk had known, and so took its local pages for the newer ones.

## Fix

A disk whose recovery was cut short knows no segment.

## Test

`KeptPages.test_a_recovery_that_begins_again_keeps_the_current_pool_pages`.

## Cost

After such a restart, a dead pool copy from another run can displace a kept page.
