# Z10: A pool page that is misread is an error at once

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

One pool disk was lost, and the other misread for a second. Six or seven of ten reads failed after 0.3 s, though the pages were intact.

## Cause

Only a node with read errors was asked for at least 2 s.

## Fix

So is one that gives wrong bytes.

## Test

`Misreads.AlsoThoseOfEveryPoolCopy`, which fails with the planted bug `wrong-pool-bytes-are-final`. The first script passes.

## Cost

A read of a page that is damaged in both copies fails after 2 s. `corrupt_reads` now counts each copy once for each read, and not once for each attempt.
