# N692: Garbage stays in the pool after a recovery

## How it showed

Four of the 6,000 seeds from 20000001 on: 20000585, 20002406, 20003083 and 20004167. All VMs had been removed, and the pool still stored segments. In the two that were looked at, a host had recovered from a lost disk earlier.

## Cause

Not traced. Since N632, a recovered host deletes nothing in the pool until its first change, so that fix is the first suspect.

## Fix

Open. No fix has been tried.

## Test

`sim_test.FailingSeeds.test_the_pool_is_empty_once_every_vm_is_removed` is expected to fail. It replays the seed, so it needs a script before any code changes.

## Cost

None so far.

## What failed

Nothing.

## Attack

Not attacked yet.
