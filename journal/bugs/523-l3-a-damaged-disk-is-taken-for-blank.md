# L3: A damaged disk is taken for a blank one

Found by the outside review.

## How it showed

A host whose superblocks and journal had become zeros took its disk for empty, recovered, and wrote over it. One such disk had over 1,400 intact blocks.

## Cause

A disk without a superblock counted as blank if a sample of it was zeros, but for one block.

## Fix

The contents no longer decide. The daemon makes its own file, so it knows when that is new: it puts an empty file, `nvm0.blank`, beside it, and removes that once the first superblock is durable.
A file without that mark and without a superblock is damaged, even if it is all zeros. The node refuses it, and writes nothing. An emptied folder still recovers by itself.
A sparse file with no blocks at all, which someone has made beforehand, counts as new too. The exception "a disk of nothing but zeros is an empty one" is gone, and so is the simulator's excuse for it.

## Test

`DamagedJournal.AUsedDiskIsNotBlankHoweverLittleIsLeftOfIt` and `wrong_disk_test.WipedFile` fail without the fix. Both cases of the review's script pass. Seed 11020480 runs differently now.

## Cost

A file that has become all zeros needs an operator, who empties the folder. The data folder has a second file until the first start has written.

## What failed

Reading the whole file was considered. It takes minutes at each first start, and still cannot tell a young disk's one block of records from a new disk's one bad block.

## Attack

The review's two cases were run again. Only read: a crash at each step of making the file and removing its mark, and a mark that is left beside a used file, which still needs a blank sample. Nothing was found.
