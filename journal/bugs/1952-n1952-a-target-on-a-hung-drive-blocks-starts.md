# N1952: A target on a hung drive blocks every start

Found by an independent tester (a model) of the pager's fixes, on real processes. It is new since 0.2.0.

## How it showed

A QEMU waited for a migration while its host's drive hung. After 16 s no other guest was started or refused (2 runs of 2).

## Cause

The fix for K10 asks the host to check its disk every second. Each request waited for the drive, in one of the 16 places for starts.

## Fix

A target asks again only once it has an answer.

## Test

`target_on_a_hung_drive_test` failed before the fix.

## Cost

None. Sixteen targets at once can still take every place until the drive answers.
