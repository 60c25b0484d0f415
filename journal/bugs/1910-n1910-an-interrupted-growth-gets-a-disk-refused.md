# N1910: An interrupted growth gets an intact disk refused

Found by an independent tester (a model) of the operators' tools.

## How it showed

`nvm` was raised. The host was killed while it wrote the zeros, and at its next start between two superblocks. From then on it refused the file at any size, and advised emptying the data folder. After only the first kill, or a sparse copy, a hole in the last block did the same. Release 0.2.0 served every page.

## Cause

The check for [X5](1005-x5-the-runbooks-copy-pads-an-unfinished-copy.md) assumes that a node leaves no hole at its file's end. But `fallocate` gave the file its full length before the zeros, so the next start never finished them. Linux reports such unwritten blocks as a hole.

## Fix

- The space is allocated without changing the length, so the next start goes on with the zeros.
- Before its first write, a node fills the block before the last, if that is a hole. This covers sparse copies, and files that 0.2.0 left after one kill.
- 0.2.0 may have left a file after both kills. Before it refuses, a start therefore looks for the last bytes that are not zeros. If they are the former end's superblock, and that has every commit, the file is whole.

## Test

Two tests of `interrupted_growth_test` fail without the fix. The third shows that an unfinished copy of a grown file is still refused. Both of the tester's scripts pass, also with `--sparse`.

## Cost

One more sync at the first start on such a file. A sparse copy that loses its last block before any node has started on it looks like an unfinished copy, and is still refused.

## What failed

On paper: telling unwritten blocks from unallocated ones. A copier that preallocates leaves unwritten blocks too.
