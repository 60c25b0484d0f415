# X16: A restart during a catch-up changes a page that was read

Found by an independent tester (a model) of the ledger.

## How it showed

A daemon was killed while it overwrote a pool page. The host served from an empty disk, where a client read version 1. It then rebooted with its own disk, and was restarted during the wait for the lease. With no write since, the page read as the unanswered version 2, or as zeros after a free.

## Cause

That of [X15](1015-x15-a-restart-skips-the-catch-up.md): the second start skipped the catch-up, which gives up such a change.

The tester also read a second gap in the code. Giving up a write is a change, but the daemon noted that only after the whole catch-up, from memory. A restart in between found nothing left to undo, and never noted it.

## Fix

That of X15. The change is now noted in the commit that undoes the write.

## Test

`InterruptedStart.StillGivesUpAnUnansweredChange` ends the start after each step, for a write and for a free. It checks the page and the disk's last change, and fails without the fix.

## Cost

None beyond X15's.
