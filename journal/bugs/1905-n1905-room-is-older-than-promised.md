# N1905: `room_bytes` is older than ten seconds

Found by an independent tester (a model) of the promises, on real processes.

## How it showed

With no fault, the API's figure was up to 11.6 s old (2 runs of 3, on a busy machine).

## Cause

A host renews it after ten pauses of 0.5 to 1.5 s, so 10 s is the mean and not the bound.

## Fix

It renews after six, which take at most 9 s.

## Test

`ReportedRoom.IsAtMostTenSecondsOld` fails without the fix.

## Cost

An idle host asks each pool node every 6 s instead of every 10: 67 small requests a second for a node with 400 hosts (on paper).

## What failed

Nothing.
