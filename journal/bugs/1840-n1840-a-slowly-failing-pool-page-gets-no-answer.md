# N1840: A pool page whose drives are slow to fail gets no answer

Found by an independent tester (a model) of disks and recovery, on real processes.

## How it showed

Both copies of a pool page lay on bad blocks, and each drive took 0.3 s to report the error. The swap disk never answered, where it should have said EIO.

## Cause

A host gives a page up after 21 errors in a row from each holder. It counted them within one search, which it ended after 6 s and began anew.

## Fix

A swap-in's search now goes on for as long as a node's last answer was a bad copy. The searches of the compactor and of an eviction's check keep their deadlines.

A swap disk that cancelled its reads lost the count too, so 256 reads of damaged pool pages at once took minutes to fail. `PageReader` now keeps each node's count for 10 s, as it does for local pages. It counts only once that node's device has failed the next read as well.

**What is left:** on a saturated machine those 256 reads still took 18 s and 42 s, where the tester's script allows 15. A third run had not ended after 150 s, its set-up included. The last reads fail 16 at a time, 2 s apart. Probably their counts had expired, or they had been parked before any attempt.

## Test

`SlowlyFailingPoolPage.IsAnErrorInTheEnd` and `DamagedPoolPage.IsNotRetriedAfreshAfterACancelledRead` fail without the fix.

## Cost

None. The error still takes 21 of the drives' attempts.

## What failed

Starting reads that were parked before any attempt under the large budget, and not that of retries. Two runs took 24 s and 26 s, so it was left out.
