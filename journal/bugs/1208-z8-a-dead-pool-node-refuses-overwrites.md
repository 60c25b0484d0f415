# Z8: Overwrites are refused beside room just after a pool node has died

Found by an independent tester (a model), on real processes.

## How it showed

One node of three is killed in a fully reserved pool with 850 MiB to repair. An overwrite got ENOSPC 13 s later, although two copies of everything fit. Writes went on at 16 s.

## Cause

By the tester's reading: a host borrows only while its segments, garbage included, are within its reservation (`Uploader::needs_last_resort`). Garbage with a dead holder is not reclaimed until repair reaches it, and repair begins after 10 s.

## Fix

That sum now leaves out the garbage of segments that have fewer than two writable holders. The nodes' own check is unchanged, and already allows for one member that cannot tell.

## Test

`AwaitingRepair.RefusesNoOverwrite`, with 40 seeds. Without the fix, its script failed with 20 of 24 seeds.

## Cost

Until repair has ended, a host can hold that much more of other hosts' unused reservations. While it has no room of its own and is over its reservation, each upload looks through its segments.
