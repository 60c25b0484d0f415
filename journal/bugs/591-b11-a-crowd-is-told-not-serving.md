# B11: A serving host tells a crowd that it does not serve

Found by the outside review.

## How it showed

Of 200 requests at once, many were told that the host did not serve and had no VMs.

## Cause

Each request asked the shard for its status, and beyond 64 open ones the answer was made up.

## Fix

One request to the shard at a time serves all who asked before it. Only a shard that really takes a second to answer is shown as busy.

## Test

`api_test.Crowd`, which fails without the fix. The review's script `many_gets_say_not_serving` no longer sees the bug.

## Cost

None.

## What failed

Nothing.

## Attack

Read: a status that arrives after its callers' time is over, and callers that come while one is being made. Run: the test above. No break was found.
