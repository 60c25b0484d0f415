# N4103: The count of bytes written leaves out the rest of each block

Found by reading, during [the work on gaps](../4100-filling-gaps-off-the-loop.md). **It is open,** and release 0.4.0 has it too.

## How it shows

A node's count of bytes written to NVM is too low. So are the figures for wear, and a host may write more than its `write_budget`.
In storms that filled gaps, the commits' blocks came to 1.1 to 2.1 times the records' bytes, on the stand-in drive. Batches in free extents are counted in full. The error in a steady state was not measured.

## Cause

The journal counts the 512-byte sectors that a commit changes. It then completes each to a block of 4 KiB, so that no write rests on an unchecked read. That concerns the edges of gaps, both copies of the log, and the superblocks.

## The fix that is left to make

Count in `Journal::persist` after `in_whole_blocks`, and drop `Batch::padding_bytes`, which only keeps the count as it was. Every figure for wear would rise, and the write budget would bind sooner, so the targets and the tests of both must be judged again with it.

## Test

`WrittenBytes` is expected to fail.
