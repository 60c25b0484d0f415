# N1840: A pool page whose drives are slow to fail gets no answer

Found by an independent tester (a model) of disks and recovery, on real processes.

## How it showed

Both copies of a pool page lay on bad blocks, and each drive took 0.3 s to report the error. The swap disk never answered, where it should have said EIO.

## Cause

A host gives a page up after 21 errors in a row from each holder. It counted them within one search, which it ended after 6 s and began anew.

## Fix

A swap-in's search now goes on for as long as a node's last answer was a bad copy. The searches of the compactor and of an eviction's check keep their deadlines.

A swap disk that cancels its reads still loses the count. The tester saw 256 reads of damaged pool pages at once take minutes to fail. That is not mended: the count would have to be kept outside the search, as it is for local pages.

## Test

`SlowlyFailingPoolPage.IsAnErrorInTheEnd` fails without the fix. `DamagedPoolPage.IsNotRetriedAfreshAfterACancelledRead` is expected to fail.

## Cost

None. The error still takes 21 of the drives' attempts.
