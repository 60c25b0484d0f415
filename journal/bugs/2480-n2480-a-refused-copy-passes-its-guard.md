# N2480: A copy that has missed a write still passes its guard

Found by an independent tester (a model), on real processes. It came with the fix for [K102](1402-k102-an-unsaved-copy-waits.md).

## How it showed

A swap disk's mirror was ready, and its target was then cut off for longer than the write timeout. The target refused a mirrored write. A manager that ignored the mirror's error went on, and the guest ran there with the page's former version.

## Cause

A copy only ever gained ranges. Before K102 such a write waited, so none was missed.

## Fix

Until the guest has arrived, a refused change takes its range out of the copy, and the guard goes back to incomplete. Unless the source writes that range again, the disk is then like one that was never copied: its reads fail.

## Test

`NbdExportTest.ACompleteCopyIsIncompleteAgainAfterARefusalUntilItsGuestHasArrived`, which also restarts the export on both sides of the refusal.
The tester's script now gets EIO in place of the stale page. Its manager asks for no migration events, and its guest still resumed at the target, which is [N2481](2481-n2481-a-refused-guard-passes-the-second-time.md).

## Cost

Nothing for a change that succeeds. If another process locks the guard of a guest that has arrived ([N2244](2244-n2244-a-neighbours-lock-makes-writes-fail.md)), the disk's reads now fail too, until the paused guest repeats its refused write.
If the guard cannot be written, the daemon logs that, and fails reads only until the next client connects.

## What failed

On paper: letting the write wait again. That brings K102 back.
