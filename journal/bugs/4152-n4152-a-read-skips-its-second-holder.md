# N4152: A late pool read asks every other node before its second holder

Found by a model, when a change to demotion moved the segments of `OverloadedReads.AskOnlyTheHolderThatIsLeftAfterALoss`.

## How it showed

That test counted six denials where it allows none. One read had gone to the six nodes without a copy, 16 ms after its first holder lost power. No answer was wrong.

My first guess was the test's slow survivor, whose bunched answers might leave 500 ms of silence. A trace showed that the survivor had no part in it.

## Cause

A late read passes over its second holder while that one is at least half as far behind as the first. The rule that spares the other nodes looked only at holders that had been asked. So if the first had answered no read for 500 ms, every idle node was asked, and the second holder was not.

## Fix

`PoolReader::is_worth_asking` asks no other node while a responsive holder has yet to be asked.

## Test

`StormingHost.AsksNoNodeWithoutACopyWhileAHolderHasNotBeenAsked` counts six denials without the fix.

## Cost

If the host's list of holders is out of date, the node that really has a copy is asked only after the second holder.
