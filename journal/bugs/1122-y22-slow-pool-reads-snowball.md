# Y22: A burst of reads from slow pool disks is never answered

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

Each read of both pool disks took 200 ms. Of 512 swap-ins, 116 were answered and then none for 20 s. Both disks were reported as failed.

## Cause

A read that had queued for 2 s was queued again on the loop, and the host's retries added more. None was cancelled. A read that had queued for 10 s counted as a hung disk.

## Fix

`SegmentReadQueue` lets a repeated request join the read that is still queued. Both limits now count from a read's turn, when all earlier reads have ended.

## Test

`SlowPoolReads`, which fails with the planted bug `pool-read-is-queued-again`. The first script had all 512 answers after 24 s, in one run.

## Cost

A list and a map entry for each read, not timed. A read that ends between two requests is still made again: the simulated burst took 2.3 reads a page.

## What failed

Timing each thread's queue alone. The loop's probe then waited behind the other threads' reads, and still called the disk failed.
