# Z16: Lost pool pages stay charged to their VM's quota

Found by an independent tester (a model), on real processes.

## How it showed

Both disks of a pool of two are lost. About 400 pages had read as EIO, and yet as many new pages were refused with OUT_OF_QUOTA.

## Cause

Only a host's recovery marks a page as lost. A read that every node denies leaves the entry, and `VmState::used_pages` counts it.

## Fix

Open. None was tried. Stop charging for a segment that every node has denied, but keep its entries, in case a disk returns.

## Test

`RefusalBesideRoom.NoneForTheQuotaOfPagesThatThePoolHasLost` is expected to fail. In the simulator it failed with all of 24 seeds, and passed when the host lost its own disk instead.
