# X3: A start writes a misread back

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

After a kill before a commit's seal, one sector was misread at the next start, and two of eight acknowledged pages were errors for good. With 4 KiB sectors, two misreads at any start destroyed the journal.

## Cause

What a killed process wrote can be read from the cache without being durable, so a start wrote the last commit's sectors again. The rest of each block came from an unchecked read.

## Fix

A start no longer writes the last commit at all. It reads past the cache, which makes Linux write out any dirty pages first, and shows only what the device has. The sync of the superblock then makes that durable, before the seal. The only other bytes that a start writes to the log are repairs, made of verified frames.

## Test

`test_misreads_cost_at_most_the_start_that_meets_them` in `tests/recovery/misreading_drive_test.py` fails at c7a19e5d, on a file and with 4 KiB sectors. `MisreadJournal` tries every read of a start. `UnsyncedCommit` shows that what a start keeps is durable. The first script passes with each of its options.

## Cost

A restart reads both copies of the log from the device, even if the cache has them. That was not timed. A reload reads nearly all of it while the old daemon serves.

## What failed

On paper: rewriting a data block once two reads agree. A drive that misreads for a while gives the same wrong bytes twice.
