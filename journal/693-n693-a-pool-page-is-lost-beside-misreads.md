# N693: A pool page is lost beside misreads and a retirement

## How it showed

Seed 20002214, one of 6,000. In a pool of five, a node was retired, and sectors read wrong for a while on five nodes. Then no pool node had a page of which a copy had survived.

## Cause

Not traced. It may be a mistake of the simulator's check, and it may come from the fixes of L14 or L19, which drop and rewrite damaged copies.

## Fix

Open. No fix has been tried.

## Test

`sim_test.FailingSeeds.test_a_pool_page_outlasts_misreads_beside_a_retirement` is expected to fail. It replays the seed, so it needs a script before any code changes.

## Cost

None so far.

## What failed

Nothing.

## Attack

Not attacked yet.
