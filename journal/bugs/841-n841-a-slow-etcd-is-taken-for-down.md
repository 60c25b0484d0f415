# N841: A slow etcd is taken for one that is down

Found by a reviewer who attacked another fix.

## How it showed

In a script, while attacking [N617](617-n617-a-moment-old-disk-beside-an-empty-one.md). In a pool of two, each call to etcd takes over a second. One node loses its disk, the other goes back by a moment, and the host loses its disk. It served a stale page.

## Cause

A node went on without a third record once etcd had not taken it for a second, although its calls were being answered.

## Fix

That second counts only once an attempt has failed.

## Test

`ThirdRecord.ASlowEtcdIsAwaitedToo` reads a stale page without the fix.

## Cost

Where the record needs etcd, overwrites of pool pages are as slow as etcd is. If it falls silent they stall once, until a call has timed out. By the timeouts that is about 3 s, where it was 1 s.

## What failed

Nothing.

## Attack

Run, in a pool of two: overwrites one at a time, with a write timeout of 10 s, while etcd was down or its calls took from about 1 s to 4 s. None was refused.
But the first overwrite waits far longer than the rest, probably while the catalog's timeout grows. With calls of about 0.9 s it took 7 s and the rest 2 s. With calls of about 1.8 s it took 18 s and the rest under 4 s.
