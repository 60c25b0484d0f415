# N694: A pool page is lost with its host's disk

## How it showed

Seed 20004286, one of 6,000. Both nodes of a pool of two had found bad bytes in a host's segments. The host's disk then went back or was emptied five times in three seconds. The recovery lacked a page of which a copy had survived.

## Cause

Not traced. It may be a mistake of the simulator's check, and it may come from the fixes of L4, L13 or L14.

## Fix

Open. No fix has been tried.

## Test

`sim_test.FailingSeeds.test_a_pool_page_outlasts_misreads_and_its_hosts_disk` is expected to fail. It replays the seed, so it needs a script before any code changes.

## Cost

None so far.

## What failed

Nothing.

## Attack

Not attacked yet.
