# X2: Two misreads during a write destroy both copies of the journal

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

The drive misread the journal's last block once for each copy, during one write. Nothing showed until the next start, which refused the disk for good, with some 1,000 pages on it.

## Cause

As in [X1](1001-x1-a-misread-is-written-over-other-pages.md): a commit appended sectors, and the block's earlier frames came from an unchecked read.

## Fix

The same. The earlier frames come from memory.

## Test

`test_a_host_writes_no_misread_back` and `test_nor_does_a_pool_node` in `tests/recovery/misreading_drive_test.py` fail at c7a19e5d. `MisreadJournal.NoCommitAndNoSealRestsOnARead` covers the seals too. The first script passes, also with `--device` and `--pool`.

## Cost

That of X1.
