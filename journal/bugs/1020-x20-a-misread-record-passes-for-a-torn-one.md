# X20: A witness that misreads its last record once takes it for a torn one

Found by an independent tester (a model) of the ledger.

## How it showed

As [X19](1019-x19-an-unreadable-record-log-counts-as-empty.md), but the block was intact, and one read returned wrong bytes.

## Cause

The ring was read once, and a wrong checksum in its last batch is also what a power cut leaves.

## Fix

A start reads the ring past the cache until two whole reads agree, and keeps each batch that any read found. If no two of three agree, the log counts as unreadable.

## Test

`LoggedRecord.OutlastsARebootWhicheverReadOfItGoesWrong` spoils or fails the first read, and then the second. It fails without the fix. The find had no script, and was not repeated on real processes.

## Cost

A pool node's start reads up to 32 MiB more, or 64 MiB after a bad read.

## What failed

Two reads can be wrong alike. See [N1512](1512-n1512-two-equal-misreads-hide-a-record.md), whose fix has replaced this one.
