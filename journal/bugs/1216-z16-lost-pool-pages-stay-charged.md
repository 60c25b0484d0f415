# Z16: Lost pool pages stay charged to their VM's quota

Found by an independent tester (a model), on real processes.

## How it showed

Both disks of a pool of two are lost. About 400 pages had read as EIO, and yet as many new pages were refused with OUT_OF_QUOTA.

## Cause

Only a host's recovery marks a page as lost. A read that every node denies leaves the entry, and `VmState::used_pages` counts it.

## Fix

Open, since no fix keeps the four promises. A host cannot tell two wiped disks from two that were left unmounted and will return.

- If it stops charging for their pages, and takes as many new ones, then the VM holds more than its quota once the disks are back. Its index and journal, which are reserved by quota, outgrow their bounds at once.
- If it forgets the pages instead, it loses them although their copies survive.

So a pool page stays charged until its guest overwrites or frees it. Neither needs any quota. A model that did not write this argument agrees with it.

Pages whose holders have all been retired cannot return. But a host's list of a segment's holders is only a hint, which it does not keep, so it cannot know that either.

## Test

`RefusalBesideRoom.NoneForTheQuotaOfPagesThatThePoolHasLost` is expected to fail. In the simulator it failed with all of 24 seeds, and passed when the host lost its own disk instead.
