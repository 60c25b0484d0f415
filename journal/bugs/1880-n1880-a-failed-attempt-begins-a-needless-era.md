# N1880: A failed attempt to catch up begins a needless era

Found by the audit's `everything_goes_back`.

## How it showed

After `--alone`, the third member's first attempt to join failed. It joined 6 s later, and began another era. A host that had been given `discard-pages` meanwhile began its start again, and asked for the order once more.

## Cause

A member that finds no quorum noted a cold start before it had copied a disk. The note outlived the attempt. A copy took its source's note along just as early.

## Fix

A cold start is noted only right before the disk is installed. A restore is still noted at once, because that evidence must not be lost.

## Test

`failed_attempt_test` fails without the fix.

## Cost

None.
