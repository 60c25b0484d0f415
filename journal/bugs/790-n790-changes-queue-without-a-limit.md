# N790: Changes wait for their turn without a limit

Found by a developer who followed up a suspicion of the outside review.

## How it showed

The outside review saw it once. With etcd paused, the last of twelve calls of the API was answered after 102 s, where docs/api.md says 30 s.

## Cause

A host makes one change at a time, and each took 8.5 s to fail.

## Fix

A change whose turn has not come in 15 s is answered with `unavailable`, and is never begun. A starting guest asks again by itself.

## Test

`api_test.PausedEtcd`. Without the fix it measures the same 102 s.

## Cost

A scheduler that sends one host more changes at once than it makes in 15 s must repeat the rest.

## What failed

Nothing.

## Attack

Its test was run again, and the rest was read. A starting guest and the removal of a transient VM both try again after that answer. Nothing was found.
