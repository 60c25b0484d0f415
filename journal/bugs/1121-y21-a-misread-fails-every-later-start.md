# Y21: Misreads at one start fail every later start

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

Five blocks were misread once each during a restart. The next five starts said that no superblock was left, and offered to empty the data folder.

## Cause

A start read through the cache, which kept the misreads.

## Fix

A start reads past the cache. It reads a bad superblock, frame or last commit's data a second time. It then looks for a missing superblock or frame in the cache, which may have the last good copy.

## Test

`test_misreads_cost_at_most_the_start_that_meets_them` in `tests/recovery/misreading_drive_test.py` fails at c7a19e5d. `MisreadJournal` begins misreads at every read of a start. The first script passes.

## Cost

That of [X3](1003-x3-a-start-writes-a-misread-back.md). A start during which the drive keeps misreading still refuses the disk as damaged. It changes nothing, and the next start works.
