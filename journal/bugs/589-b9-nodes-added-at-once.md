# B9: Nodes that are added at once get one number

Found by the outside review.

## How it showed

Eight `host add` at once were given the same numbers, and overwrote each other's keys and secrets.

## Cause

Each read `admin.toml`, and wrote it back later.

## Fix

`host add`, `pool add`, both `rm` commands and `keys` hold a lock on the cluster folder from their first read of it to their last write. Two copies of the folder can still give out one number; that is a separate suspicion.

## Test

`operator_test.Installing.test_nodes_that_are_added_at_once_get_numbers_of_their_own`. Without the fix, 16 commands made 5 nodes. The review's script `concurrent_host_add` no longer sees the bug.

## Cost

Such commands take turns.

## What failed

Nothing.

## Attack

Read only: the commands that change the folder, and where each takes the lock. No break was found.
