# W6: A refusal brings back a freed page

Found by the outside review.

## How it showed

A refill puts a page into the slot of a freed one. The page is overwritten at once, the host loses the pool, and the write is refused. Then the host loses its disk.
Its recovery read the slot from a copy that had missed the refill, and served the freed page.

## Cause

The refusal log adds a slot to whichever catalog the recovery finds. That catalog may be from before the refill, and so names the segment's earlier generation. The recovery therefore accepted a copy of that generation.

## Fix

Each entry of the log has the segment's generation, and a recovery raises the catalog's to it. The entry's layout is now in `format/refusal.h`, and has a fingerprint, so `Formats` notices a change to it.

## Test

`RefusalAfterRefill.*` is the review's own case. Without the fix 9 of its 60 runs read a freed page, and with it none does.

## Cost

An entry takes 56 bytes in place of 40, which is part of registry version 3. A record in etcd holds 96 entries in place of 128.

## What failed

Nothing.

## Attack

Only read, and the tests were rerun. A refill takes only slots that an acknowledged catalog omits, so raising the generation cannot put another page into a slot that the found catalog lists.
Since [L13](533-l13-pages-shown-in-the-pool-are-lost.md) a page also counts as in the pool only once a catalog lists it. 500 simulated runs that cut a host off during a refill, and then roll a pool disk back, passed. Nothing was found.
