# N4300: A second read of a failing page is given up early

Found by [the campaign](../680-checking-the-promises-from-outside.md), seed 7, under the fault `failing-reads`.

## How it showed

Four reads of a swap disk were errors after 1.39 to 1.97 s. The promises say that a read is tried for 2 s (P90).

## Cause

Since [N1514](1514-n1514-damaged-pages-fail-slowly.md), a read goes on with the retries of the last read of its page, which is meant for one that was cancelled. It also took those of a read that was still under way, so both failed when the first one's time was up. The seed's `sharing`, which we suspected first, has no part in that.

## Fix

`PageReader` hands on only the retries of a read that has ended, for local and for pool pages.

## Test

`DamagedLocalPage.IsRetriedAfreshBesideAReadThatIsStillUnderWay` fails without the fix.

## Cost

One allocation for each read that has failed an attempt.

## What is left

A new read that comes between another's cancellation and its next try cannot be told from that try. It is an error once the page has failed for 2 s in all.
