# K98: A disk that reads only its first block has writes refused

Found by reading, in the attack on [N800](800-n800-a-host-that-cannot-read-refuses-writes.md).

## How it showed

In the simulator, a host's disk failed every read but that of its first block for 25 s. Writes were refused beside an empty pool, where they should have waited.

## Cause

To tell a failed disk from a damaged extent, the host read the disk's first block. That says nothing about its pages.

## Fix

It reads a block of each of eight extents with pages instead (`LocalLog::can_read_any_extent`).

## Test

`UnreadableDrive.RefusesNoWriteThoughItsFirstBlockReads` fails without the fix.

## Cost

Writes to a full host wait for as long as none of its pages can be read and the pool could take some.
