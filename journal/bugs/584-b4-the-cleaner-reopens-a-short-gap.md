# B4: The cleaner reopens a gap that is too short, and a write is refused

Found by the outside review.

## How it showed

Seed 11028765 refused a write although there was room.

## Cause

The cleaner looked for room for records of the mean length. With little garbage it never had enough of that, so it kept reopening gaps that the longer, waiting record did not fit, and never joined them.

## Fix

While a record waits, the cleaner looks for room for that record.

## Test

`FullTiers.GapsThatAreTooShortForAWaitingRecordAreJoined`, which fails without the fix. The seed itself runs differently after any change of behaviour, so it shows nothing any more.

## Cost

While a long record waits, the cleaner may move records where it would have reused their gaps.

## What failed

Nothing was built and discarded.

## Attack

Read only, and nothing was found. Its test passes.
