# Y1: A migrated guest with a balloon aborts its host's daemon

Found by an independent tester (a model) of QEMU guests.

## How it showed

A guest migrated, and then inflated its balloon and was restored with `loadvm` a few times. When it passed its entitlement, the daemon aborted with "only a resident page is a victim", and another VM's connection broke.

## Cause

A streamed page that stays, and was cold on the guest's last host, joins a queue of first victims. A free left it there. So a page that was streamed in, freed and streamed in again was queued twice, and one batch chose it twice. The queue had no bound either.

## Fix

A flag for each page says whether it is in that queue, and it joins only if it is not. That also bounds the queue by the guest's size. The policy's own set cannot give the same page: a cold victim is erased from it, and it is asked only once the queue is empty.

The other `ensure`s of `src/host/pager` were read for the same mistake. They rest on states that only the loop changes, on records that have been authenticated, or on the daemon's own pipe.

## Test

`Streaming.ColdPagesThatAreFreedAndLoadedAgainAreEvictedOnce`, in the simulator. Without the fix it aborts with the same message.

## Cost

One bit for each page of a guest.

## What failed

On paper: dropping duplicates from each batch. The queue would still grow for as long as the guest evicts nothing.
