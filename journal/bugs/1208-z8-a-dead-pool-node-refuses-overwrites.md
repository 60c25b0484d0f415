# Z8: Overwrites are refused beside room just after a pool node has died

Found by an independent tester (a model), on real processes.

## How it showed

One node of three is killed in a fully reserved pool with 850 MiB to repair. An overwrite got ENOSPC 13 s later, although two copies of everything fit. Writes went on at 16 s.

## Cause

By the tester's reading: a host borrows only while its segments, garbage included, are within its reservation (`Uploader::needs_last_resort`). Garbage with a dead holder is not reclaimed until repair reaches it, and repair begins after 10 s.

## Fix

Open. None was tried. Leave such garbage out of the sum.

## Test

`RefusalBesideRoom.NoneWhileADeadPoolNodeAwaitsRepair` is expected to fail. Its script failed with 20 of 24 seeds, so the test plays up to 40. It passed without the kill.
