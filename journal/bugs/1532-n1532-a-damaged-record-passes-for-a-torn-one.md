# N1532: After a reboot, a witness takes a damaged last record for a torn one

Found by the developer (a model) of the fix for X19, while looking for the same mistake elsewhere.

## How it showed

In a unit test, a pool node acknowledged a record and lost power, and one bit of that record flipped. The node came back without the record, and with its old disk id. That is the state from which [X19](1019-x19-an-unreadable-record-log-counts-as-empty.md) served a stale page. It was not repeated on real processes.

## Cause

A wrong checksum ended the log. The header's number proved nothing, since numbers began with 1 after each reboot, and the ring keeps earlier boots' batches.

## Fix

A disk's batch numbers now only rise. A header with the next number and a wrong checksum is therefore that batch. If it fits one sector it cannot have been torn, so the node counts it as lost.

That was a fix in part. Damage to a longer last batch, or over its whole header, still passed for a tear or for the log's end. The fix for [N1512](1512-n1512-two-equal-misreads-hide-a-record.md) has replaced it, and covers both.

## Test

`LoggedRecord.IsMissedAfterARebootWhicheverOfItsFieldsIsDamaged` fails without the fix. `IsNotSuspectedInWhatEarlierBootsHaveLeft` shows that plain reboots keep the id. `IsMissedAfterARebootIfItsWholeHeaderIsDamaged` passes only with the later fix.

## Cost

One more pass over the ring's headers at a start. The format is the same.

## What failed

On paper: counting every bad last batch as lost. A power cut can tear one on every witness at once, and all hosts would then wait for an operator. We guessed wrongly that a whole fix needs a second copy of each batch.
