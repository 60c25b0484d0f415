# N1592: A guest's end on a hung drive freezes the daemon

Found by an independent tester (a model) of the pager.

## How it showed

The host's drive stalled, and a paged guest that waited for it was killed. The daemon then answered nothing, even to a VM whose pages were all in the pool.

## Cause

At the hang-up, the shard's loop destroyed the pager. That joins the fault thread and waits for the workers, which were inside reads of the drive.

## Fix

The loop tells the fault thread to end, and goes on with other work. The pager stays whole until that thread has ended and none of its work is running. It is then closed and destroyed in one turn. Stopping a guest for a lost page joined the same thread, and no longer does.

## Test

`hung_drive_test.HungDrive.test_a_stuck_guest_is_killed`. Without the fix the neighbour gets no answer. The stop for a lost page has no test on a hung drive.

## Cost

The VM counts as in use, and keeps the dead guest's resident memory, until the drive answers.

## What failed

On paper: closing the workers' scope first, and waiting afterwards. It drops queued work but still resumes whoever awaited it, so the pager would take a page for discarded that is not.
