# N831: One key's requests pile up in etcd

Found by a reviewer who attacked another fix.

This is what was left of [N710](710-n710-any-key-fills-or-floods-etcd.md).

## How it showed

With a host's key, 200 reads of 4 MB at once made etcd take over 3 GB of memory. And 2,000 requests that were sent and abandoned held hundreds of connections to etcd, far beyond the time that any client waits.
Their debt outlasted the key's revocation, so the rightful host's new key had to wait for it.

## Cause

An answer was charged only once it had arrived. A request was charged at once, and then slept until its turn, even if its connection had been closed to keep the limit.

## Fix

A request is charged when its turn comes, and waits for that at most 10 s. Each member fetches or sends at most 16 answers for one caller at a time.

## Test

Both cases of `stolen_key_test.Backlog` fail without the fix.

## Cost

A node that is over its share waits in steps of 10 ms. Sixteen large answers can still take some hundred MB for each stolen key.

## What failed

Nothing.

## Attack

Read only. The count of answers is given back on every way out, and a revocation is checked after the wait. Nothing new was found.
A thief that does not read its 16 answers keeps the rightful node of that name waiting, until the revocation and for up to 10 s more. That was not shown.
