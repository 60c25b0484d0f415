# N1514: Reads of damaged local pages take 20 s to fail

Found by an independent tester (a model) of the fixes for misreading drives, on real processes. The fix for Z9 caused it.

## How it showed

One damaged page was an error after 4.3 s, and 128 at once after 20 s. The manual says 2 s.

## Cause

A swap disk cancels a read after 2 s, just before its retries end, and starts it again under a small budget. The retries then began anew, and a long read paid for them twice. All 66 attempts had to be made, however slow each was.

## Fix

`PageReader` keeps the time for which a record has failed, and the next read goes on from there. It forgets that after a right read, a reported error, or 10 s. It adds up the attempts' time in place of counting them, at most 250 ms for each, so that a pause uses up little.

## Test

`DamagedLocalPage`. In one run of the tester's script, one read failed after 2.1 s and 128 after 2.8 s.

## Cost

A map entry for each record that has lately failed. A page that is in doubt after a crash has a retry loop of its own, which still begins anew.
